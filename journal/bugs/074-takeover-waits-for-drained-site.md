# 74. A takeover waits for ever for a drained site

State: fixed

The journal described it ([salvage](../salvage.md)); a model tester showed it on real processes.

## How it showed

One survivor was drained, and behind the retention of the other one's log. The takeover stayed in `FENCED`, and the lost site's records could not be written.
The simulator had found this in 2 of 20,000 seeds. Its operator was then taught to undrain the site, which hid the bug (the first item of bug 98).

## Cause

A successor's moves to the lost site must be at another survivor (K5). The only undrained survivor therefore waits until the drained one has its stream. That site needed a copy, and a fence forbids
every copy except the finalizer's own. The same wait had a second trigger: the drained site's next mutation follows one of the lost site, which no relay delivers after the fence.

## Fix

A drained site whose streams are stuck copies from the finalizer, if that is the only possible successor and has logged the same fences (`Importer.copyFromAwaitingFinalizer`).
The copy may bring writes of the fenced sites, but only those that the finalizer holds, which it keeps or reissues. If the finalizer is lost too, its fence cancels the copy, and the next finalizer asks again what each site holds.

The first version missed a third trigger, which seed 847 found as soon as the simulated operator stopped undraining: the finalizer had been rebuilt, and the drained site had not yet passed that rebuild, which takes a copy too.

Making the drained site the successor would have put the records on a site that may be switched off. A timeout would have reopened the reuse of versions that the wait prevents.

## Cost

In this case the takeover lasts as long as the drained site's copy, which can exceed 30 s.

## Test

`DrainedSurvivorScenarioTest` has the first two triggers, also with failovers. The simulated operator no longer undrains a site, so any such wait fails its seed again.

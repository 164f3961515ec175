# 324. A site on disk copies from when it was the only one serves until another site answers

State: open

A model tester (sites) suspected it, as a limit of the fix of [bug 102](102-site-on-earlier-disk-copies.md). It was then shown on separate processes.

**How it showed.** The disks of the only site were copied. A second site was added, and a password was changed with `SITES 2`. The first site started on the copies while the second was down.
It answered `LATEST` from the old state, and acknowledged a write under the version of that change. Once the second site ran, the first was `LOST`, as designed.
With the second site up from the start, it answered nothing in one run.

**Cause.** A restarted site waits for the sites that its log lists, and these copies list none.

**Why it has no fix.** The site's disks, and its configuration file if that is from the same time or was never updated, equal those of a cluster of one site that has merely restarted. It receives no message in either case.
So whatever refuses here also stops every cluster of one site after a power loss, until an operator confirms it.
Waiting for a site that only the file lists would cover the case with a current file. But a file lists a new site before `site add`, and a lone site that restarted then would stop serving.

**Test.** `RolledBackSiteTest.copiesFromBeforeTheFirstAdditionServeNoOutdatedRecord` is expected to fail.

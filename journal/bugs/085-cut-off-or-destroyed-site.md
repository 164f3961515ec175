# 85. A cut-off site serves after its takeover, and a destroyed one loses its unsent writes

State: open

Known from [the journal](../retiring-replaced-nodes.md). A model tester (history checks) showed the first part on real processes: `north` ran on behind a cut, was taken over,
answered `LATEST` with the old password, and acknowledged a write that was lost.

## What was removed

Nodes that have all stopped or paused no longer serve afterwards ([bug 68](068-old-nodes-serve-after-a-takeover.md)). So an operator who can stop the site's nodes can make a takeover safe.

## Why the rest stays

**The takeover.** Take two runs in which `north` is cut off at the same instant. In one it is taken over, and in the other it is not. It receives the same messages in both, so it acts alike.
If it writes its records in the second run, as F6 promises, it does so in the first. The only other design is a lease that the other sites renew. Every cut that outlasts the lease would then stop
the site's writes, including the 20-minute cut that the system is built for. Nothing takes a site over by itself, and the command demands that the site's nodes or clients are stopped.

**The destroyed site.** A one-site write is acknowledged once the site's queue has it. If the site is cut off, no other disk can have it, and destroying the site's disks destroys it.
Avoiding that means waiting for another site, which is what `SITES 2` does. As the only mode, it would add a WAN round trip to every write, and stop a cut-off site.

I built neither, because each trades F6 for it.

## Tests

`SiteLossLimitsScenarioTest.cutOffSiteAcknowledgesNoWriteAfterItsTakeover` and `destroyedSiteLosesNoAcknowledgedWrite`, both expected to fail.

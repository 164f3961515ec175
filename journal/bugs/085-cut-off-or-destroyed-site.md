# 85. A cut-off site serves after its takeover, and a destroyed one loses its unsent writes

State: partly fixed

Known from [the journal](../retiring-replaced-nodes.md). A model tester (history checks) showed the first part on real processes: `north` ran on behind a cut, was taken over,
answered `LATEST` with the old password, and acknowledged a write that was lost.

## What was removed

Nodes that have all stopped or paused no longer serve afterwards ([bug 68](068-old-nodes-serve-after-a-takeover.md)). So an operator who can stop the site's nodes can make a takeover safe.

A cut between sites often leaves the operator's host in reach of both sides, as in the tester's script. `site takeover` now connects to the lost site too, as soon as a partition has fenced it, and repeats `retire-site` with the fences' incarnations until it returns.
The site's leaders log their retirement (F10), normally within a second of the fence and so ten before a successor writes. The order names incarnations, so a late one cannot hit a site that has rejoined, and it goes only to a site with the survivors' cluster ID and the right name.
I did not refuse the takeover of a reachable site instead, because the manual allows stopping only its clients.

My first version connected in the command's own thread. The fault check's connector retries for 60 s, so its takeover of a dead site took 61 s, and `CheckSiteChangesTest` failed. It now connects in the background.

**Cost.** Repeating the command after the takeover has ended can take 5 s longer. The reports have a new field, `incarnation`.

## Why the rest stays

**The takeover.** Take two runs in which `north` is cut off at the same instant, from the other sites and from the operator. In one it is taken over, and in the other it is not. It receives the same messages in both, so it acts alike.
If it writes its records in the second run, as F6 promises, it does so in the first. The only other design is a lease that the other sites renew. Every cut that outlasts the lease would then stop
the site's writes, including the 20-minute cut that the system is built for. A witness outside the sites is only one more party that the cut can hide. A client that has seen the successor could carry the news, but other clients of `north` would not have it.
Nothing takes a site over by itself, and the command demands that the site's nodes or clients are stopped.

**The destroyed site.** A one-site write is acknowledged once the site's queue has it. If the site is cut off, no other disk can have it, and destroying the site's disks destroys it.
Avoiding that means waiting for another site, which is what `SITES 2` does. As the only mode, it would add a WAN round trip to every write, and stop a cut-off site.

The brief asks for a write to survive the loss of one node or of a minority of queue nodes, and both hold here.

I built neither, because each trades F6 for it. Every write that any other site has applied does survive ([bug 88](088-imports-by-reference-lose-writes.md)).

## Tests

`SiteCommandFaultTest.checkTakeoverAndRemoval` and `SiteLossLimitsScenarioTest.cutOffSiteThatTheCommandReachesAcknowledgesNoWrite` show the fix.
The rest is `SiteLossLimitsScenarioTest.cutOffSiteAcknowledgesNoWriteAfterItsTakeover` and `destroyedSiteLosesNoAcknowledgedWrite`, both expected to fail.

# 85. A cut-off site serves after its takeover, and a destroyed one loses its unsent writes

State: partly fixed; the rest is a limit

Known from [the journal](../retiring-replaced-nodes.md). A model tester (history checks) showed the first part on real processes: `north` ran on behind a cut, was taken over,
answered `LATEST` with the old password, and acknowledged a write that was lost.

## What was removed

Nodes that have all stopped or paused no longer serve afterwards ([bug 68](068-old-nodes-serve-after-a-takeover.md)). So an operator who can stop the site's nodes can make a takeover safe.

A cut between sites often leaves the operator's host in reach of both sides, as in the tester's script. `site takeover` now connects to the lost site too, as soon as a partition has fenced it, and repeats `retire-site` with the fences' incarnations until it returns.
The site's leaders log their retirement (F10), normally within a second of the fence and so ten before a successor writes. The order names incarnations, so a late one cannot hit a site that has rejoined, and it goes only to a site with the survivors' cluster ID and the right name.
I did not refuse the takeover of a reachable site instead, because the manual allows stopping only its clients.

My first version connected in the command's own thread. The fault check's connector retries for 60 s, so its takeover of a dead site took 61 s, and `CheckSiteChangesTest` failed. It now connects in the background.

**Cost.** Repeating the command after the takeover has ended can take 5 s longer. The reports have a new field, `incarnation`.

## The command no longer trusts a silent site

That left the default unsafe: with `--yes` alone, the command also succeeded where it had not reached the site. It now retires the site **before** it orders any fence, and waits until a leader of every partition reports the committed retirement.
If it cannot, it refuses, and nothing is fenced. `--site-is-stopped` skips that step, so the wrong answers now need a false statement by the operator.

| Option | Verdict |
| --- | --- |
| A site lease, which a takeover waits out | Not built. Reads would depend on a clock, a long cut would stop a site (F6), and a takeover would wait for the lease (P26) |
| Check that the site is reachable, fence it, then retire it | Rejected. An interruption or a cut between the last two steps leaves a serving site, and the takeover goes on by itself |
| Return the site to `UNCONFIRMED`, which can be undone | Not built. It must reach every replica, because one confirmed replica confirms the others, and 0.2.1 has no such order |
| **Retire, then fence** | Chosen. A failure between the steps leaves the site unavailable until the command is repeated, and never wrong |

A retirement is as final as a fence, but no partition checks it against K1. So it starts only after every partition has passed `CheckTakeover`, the named sites are a strict minority, and each has a leader for every partition.
The minority is counted again in the command, because a leader that has missed the check reports no refusal, and the command would then retire a healthy majority.
No fence has given the incarnation yet, so the command reads it from the high bits of the site's own cursor, and no format changed. Nodes of an earlier incarnation than the survivors know do not count as the site.

**Cost.** The takeover of a dead site needs one more option, and without it is refused after 10 s. If the cut heals between the retirement and the fence, the survivors hear the site again, and the operator must stop its nodes to go on.

## Why the rest stays

**The takeover.** Take two runs in which `north` is cut off at the same instant, from the other sites and from the operator. In one it is taken over, and in the other it is not. It receives the same messages in both, so it acts alike.
If it writes its records in the second run, as F6 promises, it does so in the first. The only other design is a lease that the other sites renew. Every cut that outlasts the lease would then stop
the site's writes, including the 20-minute cut that the system is built for. A witness outside the sites is only one more party that the cut can hide. A client that has seen the successor could carry the news, but other clients of `north` would not have it.
Nothing takes a site over by itself, and the command retires it or demands that its nodes are stopped.

**The destroyed site.** A one-site write is acknowledged once the site's queue has it. If the site is cut off, no other disk can have it, and destroying the site's disks destroys it.
Avoiding that means waiting for another site, which is what `SITES 2` does. As the only mode, it would add a WAN round trip to every write, and stop a cut-off site.

The specification asks for a write to survive the loss of one node or of a minority of queue nodes, and both hold here.

I built neither, because each trades F6 for it. Every write that any other site has applied does survive ([bug 88](088-imports-by-reference-lose-writes.md)).

## Tests

`SiteCommandFaultTest.checkTakeoverAndRemoval` and `SiteLossLimitsScenarioTest.cutOffSiteThatTheCommandReachesAcknowledgesNoWrite` show the first fix.
`SiteTakeoverCommandTest` has the refusal and the retirement of a rejoined site, and `siteThatWasRetiredWithoutAFenceIsTakenOverAndRejoins` an interrupted command.
The rest is `SiteLossLimitsScenarioTest.cutOffSiteAcknowledgesNoWriteAfterItsTakeover` and `destroyedSiteLosesNoAcknowledgedWrite`, both expected to fail.

# 92. Long waits and needless copies

State: partly fixed

The journal and the manual list these cases.

| Case | State |
| --- | --- |
| A short loss of the origin starts a whole copy ([pacing](../catch-up-pacing.md)) | Fixed, below. `OriginOutageScenarioTest.twoSecondCutFromTheOriginStartsNoCopy` |
| Four skips of a feed fail a backup | Fixed. Skips count only while the partition neither catches up nor gets further in a snapshot (`SkipCounterTest`). A backup that is slower than the writes still fails, because it would never end |
| Four queue nodes, split two and two, stop some logs ([fault check](../fault-check.md)) | Not a fault, from reading. Neither half is a majority, without which a site promises no commit. A new epoch needs two of the log's nodes and two of ZooKeeper's three voters, which may be in different halves. Any side with a majority of the nodes has both ([bug 204](204-minority-of-large-queue-loses-log.md)) |
| Beyond 1,024 repairs, damage waits until it is read or cleaned ([store review](../store-review.md)) | Fixed as [bug 182](182-damage-beyond-repair-limit-waits.md) |
| Two sites that replace all their storage nodes during a cut never meet again ([placement](../placement.md)) | From reading, [bug 70](070-sites-with-changed-addresses.md) fixed it: they meet once one node runs with a file that has a current address of the other site. Without that, nothing could tell them. Not run with replaced nodes |
| A feed waits for a destroyed origin; the log of one of two sites fills while the other is drained and off ([change feed](../change-feed.md)) | Both are needed, from reading; see below |

## The needless copy

This was only a guess before. In the script, site 2 lacks 200 mutations that are in the log of site 0, but too many for the history of site 1. A cut of 2 s between sites 0 and 2 then starts a copy.
Without the cut, site 2 replays the log (`backlogIsReplayedWithoutACopy`). The sites converge in both cases.

`Importer.needsCopy` now waits until the origin has been unreachable for 6 s. If the origin is really lost, that delays such a catch-up by 4.5 s.
That did not cover a longer cut, so [bug 460](460-staggered-heal-starts-copy.md) changed when the 6 s start.

## Two waits that are needed

**The feed.** A site can have a version by a copy whose predecessor only the destroyed origin had. A feed that went on would deliver versions out of order if that origin was only cut off, and no site can tell the two apart.
The wait ends with the rebuild or the takeover, which declare those mutations lost.
`DestroyedOriginFeedScenarioTest.feedDeliversTheWriteOfItsOwnSite` is expected to fail: for two minutes the feed does not deliver a write that its own site has acknowledged. After a rebuild it does.

**The log.** While the only other site is off, the queue has the only replayable copy of each new write (S4). Trimming it would make the loss of two storage disks lose acknowledged writes, so the site refuses with `QUEUE_FULL` instead.
For a long outage, remove the other site and add it again.
`DrainedPeerScenarioTest.noWriteFailsWhileTheDrainedSiteIsOff` is expected to fail, since M6 promises that no write fails. The same writes succeed while the drained site runs.

# 92. Long waits and needless copies

State: open

The journal and the manual list these cases. One now has a test. No fix was attempted.

| Case | State |
| --- | --- |
| A short loss of the origin starts a whole copy ([pacing](../catch-up-pacing.md)) | Open. `OriginOutageScenarioTest.twoSecondCutFromTheOriginStartsNoCopy` is expected to fail |
| Four skips of a feed fail a backup | Fixed. Skips count only while the partition neither catches up nor gets further in a snapshot (`SkipCounterTest`). A backup that is slower than the writes still fails, because it would never end |
| Four queue nodes, split two and two, stop some logs ([fault check](../fault-check.md)) | Not a fault, from reading. Neither half is a majority, without which a site promises no commit. A new epoch needs two of the log's nodes and two of ZooKeeper's three voters, which may be in different halves. Any side with a majority of the nodes has both ([bug 204](204-minority-of-large-queue-loses-log.md)) |
| Beyond 1,024 repairs, damage waits until it is read or cleaned ([store review](../store-review.md)) | From reading. `RecordRepairer` still has that limit. No test |
| Two sites that replace all their storage nodes during a cut never meet again ([placement](../placement.md)) | No test, and not run here |
| A feed waits for a destroyed origin; the log of one of two sites fills while the other is drained and off ([change feed](../change-feed.md)) | No test, and not run here |

## The needless copy

This was only a guess before. In the script, site 2 lacks 200 mutations that are in the log of site 0, but too many for the history of site 1. A cut of 2 s between sites 0 and 2 then starts a copy.
Without the cut, site 2 replays the log (`backlogIsReplayedWithoutACopy`). The sites converge in both cases.

Waiting a few seconds for the origin should avoid the copy, but would delay the catch-up by as much when the origin is really lost.

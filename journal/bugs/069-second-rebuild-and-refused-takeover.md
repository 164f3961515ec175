# 69. A second rebuild loses logged writes, and a refused takeover fences some partitions

State: fixed

Found by a model tester (sites).

## A rebuild with an intact queue

A rebuilt site acknowledged writes while the others were still copying its records, and then lost its storage disks. `site rebuild` exited with 0, and 23 of 40 writes were gone, although the queue had them.

No site can import a log before it has reached the base of its incarnation. `isLogExported` therefore did not wait in that state, and the rebuild dropped the log.

Now the site merges that log itself. Until another site has checkpointed the base, every mutation is logged in full, so it needs no earlier record. In `EXPORTING`, `LogMerger` logs those mutations again
as copies. The rebuild treats them like any record beyond the surviving cursor, and reissues them.

| Attempt | Result |
| --- | --- |
| Wait in `EXPORTING` | Not built as the fix: the only way out is to empty the queue. It remains for a log with deltas, such as one of 0.2.0 |
| Acknowledge nothing until another site has the base | Not built. The site would be down for a second full copy |
| Apply the deltas after the merge | Not built. The log would have to outlast a copy of all records |
| Log in full, by a change of `Sequencer` alone | **Wrong values** in 4 of 1,000 seeds. An update of an uncached record works on an outline without values, which is only valid for a delta. `Router` now loads the record |
| Start the rebuild once the copies have committed | A failover lost them: a standby without a checkpoint skipped the log again. It now waits until every replica can replay |

Cost: until another site has checkpointed a rebuild, updates are logged whole and read uncached records. The same holds for a once-rebuilt site's new leader until it has heard another site.
The merge needs all of the partition's replicas, and writes the retained mutations to the log once more.

The test is `RepeatedRebuildScenarioTest`.

## A takeover that must be refused

One partition of a survivor was `LOST`. `site takeover` exited with 1, but had fenced the other partition, whose unsent write was then lost.

Each partition decides for itself, and the command checked only two of the reasons in advance. It now also refuses while a survivor has a partition that needs or runs a rebuild. For all other reasons,
it first sends `check-takeover`, which makes each leader report its refusal without proposing. A fault between that check and the order can still fence only some partitions; the command then says so, and can be repeated.

The test is `RefusedTakeoverTest`, in which only one partition has all its survivors drained.

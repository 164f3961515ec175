# A second independent check of 0.3.0

A model tester who wrote none of the code read the changes from [the first check](independent-check.md) to 15650adb, and tried to make it lose a write, answer wrongly or hang.
The machine had a load average of 60 to 150 on 32 cores, so no run judges a latency. The scripts are not in the repository.

## Found

No run lost an acknowledged write or gave a wrong answer.

| Finding | State |
| --- | --- |
| A reset fence check connection leaked its descriptor, because Netty's `shutdown` throws an unchecked exception. From reading, it then also ended the closing of silent connections, and aborted the node's stop | Fixed in b84bbe51, and not seen again |
| Forwarded `SITES 3` writes kept their window while they awaited a slow third site. With 1,000 of them a second, 1,532 of 1,600 plain writes of another client were refused, and none before 172cad23 | Fixed in 041deb98. None was refused in the same run, or with 3,000 a second |
| With two waiters for an unreadable record, the first one's delta can remove the placeholder, so the second finds the key not cached, against the contract of `load`. From reading, a repair then ends early, and starts again at the next access | Fixed later, as [bug 851](bugs/851-delta-removes-awaited-placeholder.md) |
| Simulator seed 5001102 at 6d720355, with expiry in every seed: one of a site's two clocks steps back three days within its first second. The replica confirms that time while the other is suspended, and a time to live starts in the past | Fixed later, as [bug 850](bugs/850-last-voter-confirms-backward-step.md) |
| After a restore in three parts to increment 2 had ended, `restore --part 2/3 --increment 1` exited with 0 and reported 0 records restored to increment 1, which the cluster does not hold. It changed no data | Fixed: such a part fails |

## Tests that were added

`PowerLossTest` had only records of up to 8 fields whose lengths changed with nearly every write. So it hardly reached an update in place, and never a mask of over 62 fields, an expiry time or a tombstone.
It now has those shapes, compares the expiry table of every crash image, and has a variant in which unreadable sectors move every 50 operations. No record was lost with 45 seeds of each shape, or with 40 of each under read errors.
The queue stores a packed entry as opaque bytes under a checksum, so its disk tests need no such case.

No scenario of `lineal check` had enough replicas on a shard for steady ones, so it now takes `--partitions`. None sends the 4,000 frames a second at which a shard works in cycles, either.

## Histories on processes

An outside checker judged Java, HTTP and Redis calls and three feeds against a sequential model, with expiring records and records of up to 700 KB. Unless a row says otherwise, there were three sites, a cache of 8 MiB and 24 MiB of retention.
A power loss shut a site's ext4 down without flushing its journal, which drops buffered writes and metadata, but keeps unsynced direct writes.

| Commit | Target | Faults | Calls |
| --- | --- | --- | --- |
| 6d720355 | Packed changes and deltas: kills, freezes, cuts, empty and old disks | 30 | 303,474 |
| 6d720355 | The same under 7 power losses, and a site whose disks all return errors | 18 | 397,968 |
| 6d720355 | Cycles, which 11,000 further reads a second switched on and off | 29 | 408,911 |
| 1dc99e59 | Two sites of three queue groups, which were drained and added again all the time. One disk of every group was wiped at once | 34 | 195,529 |
| 39c09612 | Replays, relays and the blocking fence checks, with cycles, 16 partitions and power losses | 28 | 391,646 |
| 772cc2bd | Admission: bursts of 6,000 calls, with power losses | 27 | 468,359 |
| 235ed526 | 128 steady partitions, idle for 12 s of every 20, with a cache of 64 MiB | 28 | 66,688 |
| bca1b614 | Latency windows: bursts of 5,000 calls, two queue groups and steady replicas, with slow and cut links | 28 | 599,930 |
| 15650adb | The pooled log space and warm standbys, with bursts, long cuts, empty disks and power losses | 13 | 502,855 |

In the third run one node got a stop signal while it was frozen. The script sends none then, and I did not find the sender.

## Other runs

| Commit | Target | Result |
| --- | --- | --- |
| 0bd54e11 | All disks of the first of three queue groups are wiped, and the site restarts | That group never served. Its partitions refused, and the others answered |
| 772cc2bd | 120 Redis connections with pipelines of up to 600 commands, resets and stalls | 112,000 writes were refused. Of 124,743 audited keys, none had a refused write or lacked an acknowledged one, and the window was free afterwards |
| 1b5e0f50 | A bulk load in three parts with duplicates, 32 kills of loaders, two power losses and a kill of a site's storage nodes | Both sites' exports equalled the files. A feed position and a backup from before the load got every row |
| bca1b614 | The loader and all storage nodes are killed as the end of a load is logged, and one node of each site returns on a disk from its middle | The same. Alone, those nodes refused reads |
| 15650adb | Redis pipelines and commands of several steps beyond an identity's rate limits, with TLS and two queue groups | 4,574 commands were refused by the limit. Of 8,300 audited keys, none was wrong. A partial `DEL` said `UNKNOWN` |
| 8d6bfaaa | A restore in three parts into two sites, with 27 kills of loaders and one of a storage node | Both sites' exports equalled the source's |
| 1b5e0f50 | `site-takeover` with 8 partitions on one shard per node | Passed |
| 976d1e2b | `interrupted-upgrade` from 0.2.1, with the same partitions | Passed, with 34 faults and 1,579,650 operations |
| Several | Simulator: 1,500 seeds with expiry at 6d720355; 2,000 at 0bd54e11, and 2,000 with steady replicas at 235ed526 and 1b5e0f50, in part with takeovers, lost sites, purges and site changes in every seed; 1,200 at 15650adb; 400 at 96d7a5ba | Only the seed above failed |

With the guard `OutboundStream.mayReplay` removed, 500 seeds with takeovers and lost sites still passed. So nothing tests it.

## Changed tests

| Test | Verdict |
| --- | --- |
| `LongPipelineTest`, `AppendPauseTest` | Stricter. The first replaced an expected failure, and the second now checks rates instead of one pause |
| `DrainTest` | It lost its case for one client's name, together with that detection. The rest is stricter |
| `StartHistoryTest` | New |
| The tests of session tokens | Stricter: a token no longer lowers a read's level. A version that was never committed gets 409 instead of 503, as documented |
| `StaggeredHealScenarioTest` | As strict. Relays now replay from their logs, so a cut needs 200 s for them to lack a mutation. The test that expects a copy shows that they do |
| `ForwardLimiterTest`, `LoadLimiterTest`, one case of `PendingRequestsTest` | Deleted with their classes or limits. The link's stall of bug 95 and the limit on waiting writes then had no test, and got new ones in 041deb98 |
| The expected failures of bugs 93 and 95 | They pass with their assertions unchanged |
| `ConnectionLimitsTest.leavesTheBudgetToOthersWhileALongPipelineWaits` | Its assertions are unchanged, but its connection is now a bulk one, whose commands have no common deadline. So it no longer covers an ordinary connection |
| `LivenessChecker.checkPrefixesServeAlone` | It now waits until a restarted site is confirmed before it isolates that site, as F11 allows. The wait has its own timeout |

## Not run

Queue groups with full disks. The fix of bug 470 under a closed loop on processes. A bulk load with three sites, or whose site is lost. The digests on damaged files. Hedged reads of the queue, and the benchmark's audit by digests, were only read.
The product changes after 15650adb were not read and got no history run: deltas in runs, leaders on slow machines, hedged `ANY` reads, compressed backups and the restore of one key. Only the runs above at 8d6bfaaa and 96d7a5ba include some of them.

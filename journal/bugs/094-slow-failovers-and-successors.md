# 94. Slow successors and slow failovers

State: a measured limit

The simulator and fault checks found these cases. Only the first is still open.

| Case | State |
| --- | --- |
| A slow successor leads for 10 minutes ([health](../health.md)) | Open. `SlowSuccessorScenarioTest.successorWithEquallySlowDiskYieldsToTheRecoveredPredecessor` is expected to fail |
| A resumed queue node is ready before it notices its lost quorum ([placement](../placement.md)) | Fixed as [bug 201](201-resumed-queue-node-is-ready.md) |
| Writes after a takeover get `OVERLOADED` | Not reproduced since [the leader admits bursts](../bursts-and-cold-sites.md). In `BurstScenarioTest.noWriteIsRefusedJustAfterATakeover`, 1,000 writes to uncached inherited records succeed during the successor's scan, with reads of 200 ms. With the earlier limit of 256 misses they get `OVERLOADED` |
| HTTP calls took 5 to 11 s (`prefix-inserts`, seed 21009) | Unexplained, and not reproduced. That seed passed twice with its original options, with a cache of 4 MiB and with the default, on 32 cores at load averages of 70 to 125. The scenario [no longer waits](098-checks-loosened-after-failures.md) for such calls |
| A failover can take 2.2 s | Within its goal of 3 s. It was [measured](../failure-runs.md) with the ZooKeeper leader frozen too. The simulator has no ZooKeeper, so `ElectionScenarioTest` silences the log for 0.5 to 2 s instead, and the write gap is at most 0.4 s longer than that. It does not test the election's own length |

## The slow successor

A leader hands over because its disk is slow. That disk recovers, and the successor's becomes equally slow. After 60 s the successor still leads and reports "its disk reads too slowly", while its standby is healthy.

By H2, the second slow leader in a row takes the load for the cause. A fix must tell this case from an overload that follows the leader, where `HealthScenarioTest.overloadThatFollowsTheLeaderMovesItOnce` allows only one handover.

No policy can pass both tests. In each, the successor's disk is slow by the same fault, and the predecessor's is healthy and passes its probe. They differ only in what a second handover would find, and one test requires
that handover within 60 s while the other forbids it for 120 s. Both models are real: a disk with burst credits passes a probe and is slow under a leader. The leader goes on serving meanwhile, and nothing is lost.

When that scenario ran once for 605 s instead of 60, the recovered predecessor led again. That run took 68 s on a loaded machine, so it is not among the tests.

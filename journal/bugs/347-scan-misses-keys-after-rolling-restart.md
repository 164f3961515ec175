# 347. After a rolling restart, a cluster client's SCAN missed half of the keys

State: partly fixed

Found by a model tester of the clients. It is a remainder of [bug 37](037-cluster-scan-misses-keys.md).

**How it showed.** redis-py read the topology while the first of two nodes was down, so it listed only the second. After the restart of that one too, its scans returned 100 of 200 keys, with no error.

**Cause.** A node remembers only in memory for which partitions a client can have seen it listed. Bug 37 assumed that a client reads the topology again after a lost connection, but redis-py replaces an idle one silently.

**Fix.** A node that starts on a data directory that has been used covers every partition of which it has a replica, since it can have led any of them.

Rejected on paper: storing the record on the disk. That is a new format, and after one rolling restart it would list the same partitions.

**What remains.** A restarted node does not cover a partition that it was listed for without having its replica now: one that has moved away, or, with more nodes than replicas, one that had no known leader when the client asked.
A node that has got an empty disk counts as new until its next restart. No fix of these was attempted. `ScanCoverageTest.coversAPartitionThatANodeHasLedBeforeItLostItsDisk` is expected to fail; the other cases have no test.

**Cost.** Once the nodes have restarted, a scan of all masters can return each key once for each replica; a model tester's cluster returned no repeats. A restart had already left repeats at the node that led meanwhile. The standalone port is unchanged.

**Test.** `ScanCoverageTest.coversEveryReplicaOfANodeThatHasRestarted`. On real processes, the tester's scans now return all 200 keys.

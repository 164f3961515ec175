# 347. After a rolling restart, a cluster client's SCAN missed half of the keys

State: fixed

Found by a model tester of the clients. It is a remainder of [bug 37](037-cluster-scan-misses-keys.md).

**How it showed.** redis-py read the topology while the first of two nodes was down, so it listed only the second. After the restart of that one too, its scans returned 100 of 200 keys, with no error.

**Cause.** A node remembers only in memory for which partitions a client can have seen it listed. Bug 37 assumed that a client reads the topology again after a lost connection, but redis-py replaces an idle one silently.

**Fix.** A node that has run before covers every partition. It can have been listed for any: also for one that has moved away, or that had no known leader when a client asked.
The first fix covered only its replicas, and took a node with an empty disk for new. `StartHistory` now keeps a mark for each node in the site's queue, at the current format level.

Rejected on paper: storing the partitions that a node has led, which after one rolling restart are all. And taking a node for restarted if the site has a placement or records at its start, which also holds for the slower nodes of a new cluster.

A site that is rebuilt has a new queue, and so counts as new.

**Cost.** Once the nodes have restarted, a scan of all masters returns each key once for each node. Redis allows repeats. The standalone port is unchanged.

**Test.** `ScanCoverageTest.coversEveryPartitionAtANodeThatHasRestarted`, and `StartHistoryTest`, which replaces an expected failure that had no queue. On real processes, the tester's scans now return all 200 keys.

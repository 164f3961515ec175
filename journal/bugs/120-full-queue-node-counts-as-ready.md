# 120. A queue node whose journal is full counts as ready

State: fixed

A model tester (queue) suspected it from reading. It was shown in a test with embedded nodes, not on separate processes.

**How it showed.** A node that refused every entry for lack of space still answered the readiness probe with success. `preflight` relies on that probe, so it would let an
operator stop a second node, which stops the site's writes.

**Cause.** Readiness asked only whether the node's ZooKeeper peer was in a quorum.

**Fix.** A node is not ready from a write that found no space until a segment is available again.

**Test.** `DiskSpaceTest.commitsWhileOneDiskIsFullAndRepairsItAfterwards`. With `isFull` removed from the probe, it times out in its wait for the node to be not ready.

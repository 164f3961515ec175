# 201. A resumed queue node is ready without a quorum

State: fixed

This was a case of [bug 94](094-slow-failovers-and-successors.md), seen once in a test of frozen nodes.

**How it showed.** ZooKeeper's leader was frozen, and resumed while both other nodes were frozen. It answered the readiness probe with success.

**Cause.** ZooKeeper counts its timeout in ticks of its own thread, so a pause does not count, and it reports its quorum for up to 0.8 s more.

**Fix.** A thread notes the time every 100 ms (`PauseDetector`). After a gap of over 0.8 s, by which the peers have dropped the node, it is not ready for 1.6 s, in which ZooKeeper notices.

**Cost.** A node that rejoins sooner is ready up to 1.6 s late. It stores entries meanwhile. A cut is still noticed only after the 0.8 s, as by any timeout.

**Test.** `PausedNodeTest`.

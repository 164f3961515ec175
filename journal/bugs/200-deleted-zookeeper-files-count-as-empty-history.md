# 200. A running queue node takes its deleted ZooKeeper files for an empty history

State: fixed

A model tester (queue) suspected it from reading. It was shown in a test on the files of a real node, not on separate processes.

**How it showed.** After all files in `zookeeper/version-2` were deleted, their verification passed. An idle node would then not have repaired them, and would have given a starting peer an empty history, as a node that counts as reliable.

**Cause.** An empty directory is also the valid state of a new node.

**Fix.** A node that has stored an epoch in this run treats an empty history as damage. The existing repair then writes the files again from memory. It costs nothing.

**Test.** `MetadataFaultTest.runningNodeNeverReportsDeletedFilesAsAnEmptyHistory`.

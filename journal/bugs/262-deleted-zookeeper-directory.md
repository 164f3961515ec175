# 262. A running queue node exits if its ZooKeeper directory is deleted

State: fixed

A model tester (queue) saw it once. A test on the files of a real node confirmed it.

**Cause.** The node rewrites [deleted files](200-deleted-zookeeper-files-count-as-empty-history.md) from memory, but its next write failed if their directory was gone too, and a failed write stops the node.
One node recovers by a restart. A cleanup that reached all of them would have lost the only copies, which were in their memory.

**Fix.** Each write first creates the directory if it is missing, and marks the files for their repair. That costs one `stat`. A deletion during a write still stops the node.

**Test.** `MetadataFaultTest.runningPeerWritesItsDeletedDirectoryAgain`.

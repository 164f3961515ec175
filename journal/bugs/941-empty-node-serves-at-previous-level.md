# 941. A node with an empty disk serves at the previous format level

State: open

Found by a model tester: 78 SDK writes of a history were refused with `upgrade_not_finalized`, in a cluster that was never upgraded.

**How it shows.** A storage node starts on an empty disk. Until one of its replicas has applied an entry:

- A keyed write gets `upgrade_not_finalized`, which the SDKs do not retry. Their `connect` fails with it too.
- `HSET` changes a string, as in [bug 394](394-hset-changes-a-string.md).

That took 0.7 to 0.9 s at one site, and 11 s while the queue was frozen. A restart on the node's own disk showed neither.

**Cause.** `NodeFormatLevel` starts at the previous level, and has no state for an unknown one. The front ends serve before a replica has raised it.

**Test.** `EmptyDiskStartTest.keyedWriteGetsNoFinalRefusal` is expected to fail.

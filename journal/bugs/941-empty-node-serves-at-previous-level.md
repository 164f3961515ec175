# 941. A node with an empty disk served at the previous format level

State: fixed

Found by a model tester: 78 SDK writes of a history were refused with `upgrade_not_finalized`, in a cluster that was never upgraded.

**How it showed.** A storage node starts on an empty disk. Until one of its replicas has applied an entry:

- A keyed write gets `upgrade_not_finalized`, which the SDKs do not retry. Their `connect` fails with it too.
- `HSET` changes a string, as in [bug 394](394-hset-changes-a-string.md).

That took 0.7 to 0.9 s at one site, and 11 s while the queue was frozen. A restart on the node's own disk showed neither.

**Cause.** `NodeFormatLevel` started at the previous level, and had no state for an unknown one. The front ends serve before a replica has raised it. A node without a replica never learned it.

**Fix.** What a node writes still follows the level that its replicas have reached, because the previous one is always safe to write. What it does with a request has a third state, and uses the site's mark in ZooKeeper (U3):

| The node | Idempotency keys, the type test of `HSET`, `/v1/nodes` | Alias writes |
| --- | --- | --- |
| Has reached the current level | Current | Run |
| Has a marked directory, which it now copies from its site | Current. All nodes run this release, and a leader at the previous level refuses a key itself | `NOT_LEADER`, which the client retries |
| Has an unmarked directory that joined its queue before, or has seen its site serve without a mark | Previous | `NOT_FINALIZED` |
| Otherwise | A transient refusal, and the node is not ready | `NOT_LEADER` |

Raising the level from the site's mark was rejected: an interrupted `finalize` can leave other directories unmarked. Treating every unmarked directory as unknown at its start would refuse `HSET` during each rolling restart of an upgrade.

**Cost.** Until an upgrade is finalized, each storage node reads its site's record five times a second. While `finalize` is interrupted between its two steps, an alias write waits for its timeout before it is refused.

**Limits.** Both are from reading. A node on a copy of its disk from before `finalize` takes the level for the previous one until it has joined its queue.
So can a node without a replica for about 0.4 s after a new cluster first serves, until its site has the mark.

**Tests.** `EmptyDiskStartTest`, and `IdempotencyKeyTest.refusesOnlyTheWritesThatDependOnAnUnknownFormatLevel` of the front end.

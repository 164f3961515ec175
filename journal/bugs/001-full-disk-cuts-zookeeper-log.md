# 1. One full queue disk cuts ZooKeeper's log, and a later restart loses writes

State: fixed

A model tester found it, by looking for publicly reported ZooKeeper faults in this system. This file also describes the defences that
bugs 2 to 5 and 11 to 13 share.

## How it showed

One queue node's disk was full for a few seconds. The node did not exit, and all nodes became ready again. After the death of
ZooKeeper's leader and then of the site, 32 of 40 acknowledged password changes were undone.

## Cause

A write ended in the middle of a transaction. ZooKeeper restarted its peer within the process, and flushed the same buffer again behind
the fragment. Its reader takes a fragment for the end of the file, so nothing that the node logged later could be loaded. Its
`currentEpoch` still rose, so catch-up preferred its short history. A ledger chain went back, and a storage node opened an old epoch again.

## Fix

Each of these defences works without the others.

| Defence | Where |
| --- | --- |
| The first failed write stops the node, and every later write of that run fails | `ZooKeeperStorage` |
| A history is replayed in memory before it is loaded, served or compared. Zxids must be consecutive, and the tree's digest must match where an epoch changes. The reader continues behind a fragment, so files that 0.2.0 cut in this way load whole | `ZooKeeperVerifier`, `ZooKeeperLog` |
| ZooKeeper loads only a normalized copy: one snapshot, and logs of exactly the later transactions | `ZooKeeperFiles.normalize` |
| A checksummed file has both epochs, and a zxid that the files must reach. It is written with each epoch and about every 2 s | `ZooKeeperCheckpoint` |
| Catch-up does not end while a journal has an entry or a fence of an epoch that the latest history lacks | `CatchUp.findUnknownLedger` |
| A writer does not open an epoch if a majority's answers show an entry or a fence of it, or of a later one | `PartitionLedgers.checkNextEpochIsUnused` |

The last defence alone only stops the log. The one before it is what allows a repair: a quorum on the short history would have
replaced the complete one of a node that was down.

Reading ZooKeeper 3.9.5 showed three more faults of the kind, which are fixed too. None was seen in a running system.

- After a failed write, its snapshot stream still renames the part that it wrote, also over an intact snapshot of the same zxid.
- It syncs no directory for a new log or snapshot.
- Its truncation keeps uncommitted transactions that a snapshot includes, and the first of a log that starts after the given zxid. The
  digest check would have reported both as corruption.

## Rejected

- Comparing the digest of every transaction. Consecutive zxids need no further proof, and a false alarm would come on all nodes at once.
- A checksum on a second line of ZooKeeper's epoch files. 0.2.0 would fail to parse it, and then delete the node's files (bug 2).
- Choosing an earlier history that has all ledgers over a later one that has not. The node waits instead.

## Cost

- A node whose disk is full exits at ZooKeeper's next write, and again at each start until there is space.
- Opening a log takes one more round trip to the queue nodes. An election takes four more syncs on each node, and a node syncs twice
  more every 2 s while ZooKeeper has changes. None of this was measured.
- The new file `zookeeper/version-2/checkpoint`. No protocol changes.

## Tests

`MetadataFaultTest`: `stopsWhenZooKeeperCannotWriteAndResumesAfterARestart`, `waitsForTheHistoryOfTheLedgersInItsJournal`,
`neverOpensAnEpochWithEntriesAgain` and `neverOpensAFencedEpochAgain`. `ZooKeeperVerifierTest`: `logsNothingMoreAfterAFailedWrite`,
`readsTheTransactionsBehindAFragment` and `truncationDiscardsTransactionsThatASnapshotIncludes`.

# 4. One flipped bit in `currentEpoch` undoes writes

State: fixed

A model tester of the queue found it.

## How it showed

One bit raised a digit in one node's `currentEpoch`. After restarts of one node at a time, 20 of 20 acknowledged writes were undone.

## Cause

The file has no checksum, and the epoch decides which history is the latest. The node with the high epoch could not join its quorum,
fell behind, and won the next election. `openNextEpoch` then reused a ledger.

## Fix

The epochs are taken from a checksummed checkpoint ([bug 1](001-full-disk-cuts-zookeeper-log.md)), and ZooKeeper's two files are written
again from it before ZooKeeper reads them. If the checkpoint is damaged or absent, as after an upgrade, those files are used, unless
`currentEpoch` exceeds `acceptedEpoch`. No epoch of a log is opened twice any more.

## Cost

See bug 1.

## Tests

`ZooKeeperVerifierTest.damageAtAnyOffsetIsRefusedOrChangesNothing` and `refusesDamageInFilesWithoutACheckpoint`;
`MetadataFaultTest.losesNothingWhenAnyOneFileIsDamaged` and `neverOpensAnEpochWithEntriesAgain`.

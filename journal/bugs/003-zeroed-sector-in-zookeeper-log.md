# 3. One zeroed sector in a ZooKeeper log spreads to the peers, and undoes writes

State: fixed

A model tester of durability found it.

## How it showed

One sector of one node's older log was zeroed while the site was stopped. After the restart, 20 of 20 acknowledged writes were undone.

## Cause

ZooKeeper takes zeros for the end of a file, and goes on with the next. It notices the gap only within one epoch, and only logs a wrong
digest. The history with the gap had the latest zxid, so a peer replaced its own by it.

## Fix

The defences of [bug 1](001-full-disk-cuts-zookeeper-log.md). The digest reveals a gap between epochs, and the checkpoint a log whose end is
truncated, zeroed or deleted. A damaged snapshot is replaced by an older one only if the logs reach its zxid without a gap.

Damage to the transactions of about the last 2 s before a crash can still look like a torn write. If they opened an epoch that has an
entry or a fence, the journals reveal it. Otherwise the node relies on the peers that it catches up from.

The tester also saw once that no log opened for 80 s, and suspected `MetadataStore.preferredIndex`. That was not reproduced, and that code is unchanged.

## Failed attempt

The first check of a snapshot accepted a file that was cut at an inner checksum. The test below found that.

## Cost

See bug 1.

## Tests

`ZooKeeperVerifierTest.damageAtAnyOffsetIsRefusedOrChangesNothing` flips a bit, zeroes 512 bytes and truncates at every offset of every
file. `refusesDamageInFilesWithoutACheckpoint` covers files of 0.2.0. `MetadataFaultTest.losesNothingWhenAnyOneFileIsDamaged` restarts a site with a lagging peer.

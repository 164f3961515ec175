# 2. A restart on full disks deletes every queue node's ZooKeeper files

State: fixed

A model tester of durability found it.

## How it showed

Ordinary writes filled the three queue disks. After a restart of each node, none had a ZooKeeper file, and none of 308 acknowledged
records was readable once space was free.

## Cause

To verify its files, a node copied them to a scratch directory and had ZooKeeper load the copy. It took any `IOException` for
corruption, and deleted the originals. A guard that loaded an empty copy first needed less space, and passed.

## Fix

Verification runs in memory and writes nothing ([bug 1](001-full-disk-cuts-zookeeper-log.md)). If it fails, or a file cannot be
read, the node counts as `INCOMPLETE` in memory only, changes no file, and tries again in each round of its catch-up. That also covers a
transient EIO or EMFILE. The files move to `zookeeper/damaged-N` only once a verified replacement is on disk, and are never deleted.

`QueueDirectory` had the same mistake: `Files.exists` is false after any error, and the node then deleted its stamp.

## Cost

An operator deletes `damaged-N`. A node exits if it cannot write its new files.

## Test

`InterruptedStartTest` fails each file operation of a start in turn with "No space left on device". `MetadataFaultTest.losesNothingWhenAnyOneFileIsDamaged`
checks that damaged files are kept.

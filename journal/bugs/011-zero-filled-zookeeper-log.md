# 11. A zero-filled newest ZooKeeper log on two nodes ends the site

State: fixed

A model tester found it, by looking for publicly reported ZooKeeper faults in this system. The file was constructed, not left by a power loss.

## How it showed

Two nodes had a newest log of 256 KiB of zeros. Both deleted all their ZooKeeper files, and the site never served again.

## Cause

ZooKeeper refuses a log without its magic number, and `CatchUp` deleted whatever ZooKeeper refused.

## Fix

A log counts by its transactions, not by its header, and one without any is left out of the files that ZooKeeper loads. If it had held
synced transactions, the checkpoint shows that ([bug 1](001-full-disk-cuts-zookeeper-log.md)). No damaged file is deleted
([bug 2](002-restart-on-full-disks-destroys-queue.md)).

## Cost

None of its own.

## Test

`MetadataFaultTest.majorityResumesWithZeroFilledNewestLogs`.

# 37. A cluster client's SCAN misses keys after a leader change

State: fixed

Found by a model tester of the Redis interface. The journal had described the case of a handover.

## How it showed

A client that had read the topology while a node was down found 100 of 200 keys after that node's return. A client that scanned two masters around a handover found 98 of 200. No command failed.

## Cause

A port covered only the partitions that it led at that moment. `SCAN` gets no redirect, so a client with an old list of masters never noticed.

## Fix

`ScanCoverage` keeps, for each port, every partition for which a client can have seen it listed: those in a topology that the node has served, and those that it has led, which other nodes
tell their clients. A port also covers the partitions of which its node is the preferred leader, which holds across a restart. Leads during a site's first minute count only once the
partition has been at its preferred leader, or if this node lists them, so that a new cluster returns each key once.

Rejected on paper: every port covers everything. No key is ever missed, but each is returned once for each master, with no fault at all.

The record is in memory. [Bug 347](347-scan-misses-keys-after-rolling-restart.md) is about a node's restart.

## Cost

After a failover or a handover, a scan of all masters returns some keys twice, until the temporary leader restarts. Redis allows repeats.

## Test

`RedisCommandsTest.scanCoversAPartitionThatACachedTopologyListsForThisPort` and `scanCoversAPartitionThatWasHandedToAMasterThatIsAlreadyScanned`.

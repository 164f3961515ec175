# 72. One boot of a node's old host takes over its address

State: fixed

Found by a model tester (operations).

## How it showed

A storage node ran on a new host. Its old host booted once and was shut down. Requests for the node's partitions then failed until the new host was restarted, while both nodes were ready.

## Cause

A starting process stored its addresses unconditionally, and a running one never compared them again.

## Fix

`PlacementService.claimOwnAddresses` runs at the start and in every round. If the placement has other addresses for the node, it dials them (`NodeProbe`). If another process answers as
this node, with this site's queue, this one exits and names that address. Otherwise it stores its own. The greeting has a random process ID, so a process that is reached under a second name does not exit.
This also undoes a `node add` with an outdated file.

Storing the addresses again in every round, without the probe, would make two live processes overwrite each other twice a second. They still alternate, every few seconds,
if both reach ZooKeeper and neither reaches the other.

## Cost

A node that starts with new addresses waits about 3 s if its old host drops packets. A running old process must be stopped first.

## Test

`NodeAddressTest.runningNodeKeepsItsAddresses`.

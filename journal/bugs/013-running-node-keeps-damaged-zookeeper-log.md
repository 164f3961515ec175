# 13. A running node's damaged ZooKeeper log is never repaired

State: fixed

A model tester of the queue found it.

## How it showed

A bit was flipped in a running node's log, and another node's disk was replaced. The replacement never caught up, and a restart of
the damaged node stopped the site for good.

## Cause

Nothing read the files of a running node, except a peer that could not load them and ZooKeeper before an election. ZooKeeper then
dropped its intact tree, and failed to load the files in a loop.

## Fix

`ZooKeeperDatabase` keeps the logged transactions that it has not applied, so its whole history is in memory, and an election reads no
file. The files are verified every minute, whenever a peer asks for them, and before the peer stops or restarts. Damaged ones are
written again from memory, and the old ones are kept in `damaged-N`. If ZooKeeper must load files that fail verification, the node exits.

## Rejected

Exiting when damage is found. The node would restart as `INCOMPLETE`, which beside one lost disk is a lost majority.

## Cost

ZooKeeper's writes on a node wait while its files are read. A leader sends a snapshot to a follower that is more than 500 transactions behind, and never its logs.

## Tests

`MetadataFaultTest.runningNodeRepairsItsFilesForAReplacedPeer`, and `ZooKeeperVerifierTest.repairKeepsTransactionsThatAreLoggedButNotApplied`.

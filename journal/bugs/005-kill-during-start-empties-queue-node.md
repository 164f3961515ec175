# 5. A kill during a start empties an intact queue node

State: fixed

A model tester of durability found it.

## How it showed

A node was killed between the two renames that replace its ZooKeeper directory, and another node lost its disk. The site never served again.

## Cause

The next start found no directory, counted the node as empty, and deleted both the old and the new files.

## Fix

The new files are synced before the first rename, so a start that finds only them does the second rename
(`ZooKeeperFiles.finishInstall`). The paths are those of 0.2.0, so a directory that it left in this state is recovered too, unless it
was started again. SIGTERM met the same window, and is covered likewise.

## Cost

Two more directory syncs at a start.

## Test

`InterruptedStartTest` fails each file operation of a start and a stop in turn, and all later ones, which leaves the files that a kill
would. After each, the node must catch up from one peer alone. It does not drop unsynced data, as a power loss would.

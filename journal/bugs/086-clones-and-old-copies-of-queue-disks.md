# 86. Clones, old copies and swapped queue disks

State: partly fixed

The journal described these three cases, from reading. None was shown on separate processes.

## Swapped disks of 0.1.0: fixed

A directory of 0.1.0 names no node. On another node it counted as that node's original, although it lacked what that node had
acknowledged. It now counts as `COPIED` at its first start, so the node copies from all its peers before it votes. The cost is that an
upgrade from 0.1.0 needs every queue node running. `MetadataFaultTest.swappedDisksWithoutAnIdentityCountAsCopies` tests it. Giving a
majority of one ensemble the disks of another ensemble is still not detected.

## Two block-level clones: open

Clones of a disk have the same stamp and disk ID. If both start before a peer has seen either write, both vote as one node.

No complete fix exists while a majority must serve. Let clone A reach only B, and clone A' only C. Each pair sees exactly what it would
see if the third node were dead and there were no clone, and it must then commit. A new disk ID at every start would separate the
clones wherever B and C are connected. It was not built, because each registration restarts all ZooKeeper peers of the site, so every
restart of a queue node would delay failovers. `DiskReplacementTest.twoClonesOfADiskGetDifferentIds` is marked as expected to fail.

## Old copies on a majority: open

Copied files count as `COPIED`, and wait for the remaining node. File system snapshots leave no local evidence. If a majority is rolled
back in that way while the other nodes are down, the queue sees exactly the state that it had at the time of the snapshots, from which
it must resume. Only a witness outside that majority can tell: a replica that has applied later entries stops with `the queue has lost
committed entries`, and a queue node that is up has seen the later writes.

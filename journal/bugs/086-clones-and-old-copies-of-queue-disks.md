# 86. Clones, old copies and swapped queue disks

State: partly fixed; the rest is a limit

The journal described these three cases, from reading. A model tester of the operator's tools then showed the clones on separate processes.

## Swapped disks of 0.1.0: fixed

A directory of 0.1.0 names no node. On another node it counted as that node's original, although it lacked what that node had
acknowledged. It now counts as `COPIED` at its first start, so the node copies from all its peers before it votes. The cost is that an
upgrade from 0.1.0 needs every queue node running. `MetadataFaultTest.swappedDisksWithoutAnIdentityCountAsCopies` tests it. Giving a
majority of one ensemble the disks of another ensemble is still not detected.

## Two block-level clones: fixed where the device has an ID, or their peers are connected

A queue node's disk image was copied, and the site started in two groups that could not reach each other, each with one of the images.
Both acknowledged version 2 of a record, with different passwords. The stamp's inode numbers and change times survive a block copy.

The stamp now also names the disks that it is on, by the WWID, serial number or backing file that Linux reports (`BlockDevices`). A clone
is on another, so it counts as `COPIED` and needs both peers. So should a cloud volume that was created from a snapshot. Only loop devices were
run; `DiskStampTest` covers the other kinds with a constructed sysfs. The cost: a disk whose ID changes needs all its peers at its next
start. The device number was rejected, because a reboot can change it, and a cloned virtual machine keeps it.

Where there is no such ID (Btrfs, ZFS, NFS, virtual disks without a serial number) or the clone keeps it, a starting node asks its own address last, and exits if another process already serves there
(`DiskReplacementTest.cloneExitsWhileItsOriginalServes`). That costs a start up to a second if a node cannot reach its own address.

That missed a clone that started first, or did not reach its original. A new disk ID at every start would separate them, but each registration restarts all ZooKeeper peers of the site.
So each start of an `ORIGINAL` disk gets a random **start ID** instead, which restarts nothing. The node keeps its last 64 in the file `starts`, and sends them to its peers before it serves.

- A peer accepts the start only if the last one that it has accepted of that disk is in the list. Otherwise the disk counts as `COPIED`: it needs both peers, and its new disk ID supersedes the other clone.
- The peer forwards the request to the members that the starting node has not reached, so two clones that reach different nodes still meet at one.
- The peer also asks the node's address, and the starting node exits if another process serves there.
- A running node exits if a peer has accepted a later start of its disk. That covers the clone of a running disk whose name has been moved, within a round of 500 ms. Until then the clone is a [snapshot](010-rolled-back-journal-votes.md).

The cost is one synced file at the starting node and at each peer, and a second more at a start while a member is frozen. `queue_repair_protocol` is 3; its health request is unchanged, and is answered in version 2 too. `StartRegistryTest` and four cases of `DiskReplacementTest` test it;
`twoClonesOfADiskGetDifferentIds` was expected to fail before.

The bug stays open if the two clones' peers are not connected either. No fix exists while a majority must serve. Let clone A reach only B, and clone A' only C, and let B and C not reach each other. Each pair sees exactly what it would
see if the third node were dead and there were no clone, and it must then commit. `DiskReplacementTest.cloneDoesNotVoteWithAPeerThatHasMissedItsOriginal` is marked as expected to fail.

## Old copies on a majority: fixed where a witness is reachable

Copied files count as `COPIED`, and wait for the remaining node. File system snapshots leave no local evidence. If a majority is rolled
back in that way while the other nodes are down, the queue sees exactly the state that it had at the time of the snapshots, from which
it must resume. Only a witness outside that majority can tell: a queue node that is up has seen the later writes, and a storage node now
remembers across restarts how far each log has reached ([bug 10](010-rolled-back-journal-votes.md)). Before that, snapshots on two of three nodes lost 20 of 20 writes on separate processes.

The case stays open if every storage node that is up was rolled back too, or never saw the entries. Every node that is up is then in a state in which the site really was, and from which it had to resume.
`DiskFaultTest.keepsEntriesWhenAMajorityReturnsToSnapshots` is expected to fail.

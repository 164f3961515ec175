# Queue nodes with empty or old disks

## Problem

An earlier experiment lost 100 of 100 acknowledged entries on stock BookKeeper: A and B acknowledged
them, A's directory was rolled back, B was frozen, and A and C told recovery that the ledger was
empty. ZooKeeper has the same flaw: A and C elect a leader that lacks what A and B committed.

## Options

| Option | Verdict |
| --- | --- |
| BookKeeper's integrity check at every start | Worked in the earlier experiment, but fences every open ledger, so a restart of one queue node would fail every writer. Does nothing for ZooKeeper. Not built. |
| Counters in ZooKeeper | ZooKeeper's own disk is rolled back with the bookie's. Not built. |
| Distrust every start, and always copy from both peers | Safe and simple. But if a site loses power and one node stays down, the site stays down too. Not built alone. |
| Copy at every start; evidence decides how many peers are needed | Chosen. |
| For ZooKeeper, hold back a peer until the others have a quorum | Deadlocks when the whole site restarts. Not built. |
| For ZooKeeper, install the files of the most advanced peer | Chosen: it is the order that its election uses, with the highest promised epoch of all. |

Entries never change, and fences and trim points only grow. So catch-up and the repair of a running
node are the same operation, a union, and it fences nobody. Because every start runs it, it is not a
rare path. It took a restart to 1.2 s in all, and 3.2 s for an empty disk with 630 MB to copy.

## Evidence

A node cannot prove that its disk is current, so there are two independent signs that it is not:

- A stamp holds the inode numbers and change times of two marker files. No copy keeps those, so this
  catches a restored directory even when every peer has restarted.
- Peers poll each other's write position twice a second, and remember it in memory. This catches a
  file system snapshot, which keeps inodes.

A false alarm only makes the node wait for one more peer. The remaining gap needs three things at
once: a snapshot rollback, the other holder of an entry down, and no running peer that saw the writes.

## Cases that shaped the rule

- The first start looks like two lost disks from the point of view of the last node. The two differ
  in whether any node has history, which needs a quorum of initialized nodes to create.
- With two of three disks lost, the third node could restore the others, and would usually be
  complete. It might lack the last acknowledged entries, so the nodes refuse.
- After all disks are lost, an idle writer would append to the new, empty bookies without meeting a
  fence. The ledger password and the ZooKeeper path therefore contain the incarnation.
- A corrupt or trimmed entry is an error, never "absent", because recovery counts "absent" as a vote.
- ZooKeeper does not fsync its first snapshot, and refuses a log without one. We force the flush.

`DiskFaultTest` replays the experiment above with an empty, an old and a corrupt disk, and then stops
B. Real power loss has not been tested for this entry; SIGKILL of all nodes has.

## A peer that stopped voting

`DiskFaultTest.catchesUpAnEmptyDisk` once failed with a `NullPointerException` on ZooKeeper's `WorkerSender`
thread, which sends a peer's votes and is never restarted. `QuorumCnxManager.connectOne` looks a connection up
twice, and it had closed in between. That branch belongs to the multiple-address feature. ZooKeeper's launcher
turns it off, but a `QuorumPeer` that is built in code has it on. It is now off, so the branch cannot run.

# One queue node with two disks

## Problem

A queue node's identity is its configured host and port. Node A is replaced by A' with an empty disk, and the old host still runs or
returns. A leader with an old connection commits on A and B. A recovery that reaches A' and C is a majority too, and misses that entry.
This was found by reading; the simulation now reproduces it as the planted bug `DISK_NOT_REGISTERED`.

## Options

| Option | Verdict |
| --- | --- |
| Register each disk in ZooKeeper | Not built. ZooKeeper's own quorum has the same fault, and an append never reads it |
| Make the replacement a new member | Not built. An emptied disk would need an operator's command and a change of every ensemble |
| Register with the peers that catch-up copies from | Chosen (Q5) |

F5 makes a new disk copy from enough peers to meet every majority of the old one. It now registers with each first. A peer's earlier
votes are then in the copy, and its later ones travel on connections that announce the new disk. An append carries no extra byte.
A disk of 0.1.0 has ID 0, so an upgrade registers nothing.

## What the first version had wrong

All three were found by reading.

- It only closed ZooKeeper's sockets to the old disk. A leader keeps the acknowledgements that it has, and with five voters it may not be
  among the registered peers. Peers now connect only if all their disk IDs are equal, and restart when one changes. That costs an election per new disk.
- A running node that missed a registration never learned it, and could later join an ensemble with the old disk. Repair now spreads the IDs.
- A superseded process exited, was restarted, and superseded its replacement. It now exits again if its own name leads to a later disk.

## Evidence

`LedgerSimulationTest` runs its 2,000 seeds again with disks replaced at random, while old processes stay reachable.
`DiskReplacementTest` runs two real nodes with one identity, in a site of three. The case of five ZooKeeper voters has no test.

## Left

Block-level clones share an ID, and look original until a peer has seen later writes. A new ID at every start would not separate them:
an original disk needs one peer of two, and each clone could take another.

# Memory that a shard's partitions share

## Problem

A node's memory was divided evenly among its replicas. With 256 on a node and a heap of 2 GiB, each had 1 MiB of history, and a window of 170 KB for each of four other sites. By arithmetic, that limits a hot partition to about 1 MB/s.
The stores' write buffers were not divided at all: up to 5 MiB each, or 1.3 GiB of heap while the disk stalls. The check at start counted only the cache and the heap.

## Design

| Memory | Pool | What a partition keeps for itself |
| --- | --- | --- |
| History | The shard's, in chunks of 32 KiB. The oldest chunk of any partition is reused | A quarter of its share |
| Windows of pushes and streams | The shares of all windows from one shard to one node | A quarter of its share |
| The stores' unwritten buffers | 32 MiB per shard, and 8 spare arrays | One write |

- **Taking from the largest history** would be fair, but idle partitions fill their shares with old entries, and a hot one would then get no more than its own.
- **One pool of windows per sending shard** would not bound the receiver, whose heap the windows protect: every sender could spend its whole pool on one stalled node. With a pool per receiver, the bound is 1.25 times the earlier one.
- **Write IDs** needed nothing: their table grows with use.
- **The record cache is not pooled,** beyond the standbys' loans. Keys are hashed, so partitions are equally large.

`HistoryTest` and `SendWindowTest` check the borrowing. The rate of one hot partition among many was not measured.

## The check at start

It [now counts](../docs/deployment.md) the JVM, the clients' buffers and each replica's overhead. A node with 256 partitions, a cache of 128 MiB and values of 32 bytes to 16 KB had 2,212 MiB resident, with a heap of 2 GiB of which 1.5 is touched at the start.
That leaves up to 550 MiB for the rest, for which the check counts 584 MiB and 512 for clients. With 4 partitions the rest was about 300 MiB, some of it network buffers.
The limit of the links' unsent bytes is not counted, because it is reached only for each peer that stops reading.

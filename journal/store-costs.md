# The store's CPU time and fixed costs

## Problem

In a profile of the main job, the cache's lookups took 9% of a storage node and array copies 10%. With 256 partitions a node had 5,446 MiB resident, where its check at start counted 2,176.

All times are CPU times on a virtual machine with a load average of 60 to 120, with the nodes' options against uncommon traps. [The benchmark](delta-write-back.md#method) is the same as for deltas.

## The floor of a lookup

A loop over random addresses in huge pages, in ns per record:

| 256 bytes, in 5 GiB; batch of | 1 | 4 | 16 | 64 |
| --- | --- | --- | --- | --- |
| No prefetch | 320 | 325 | 317 | 326 |
| One byte | 330 | 206 | 189 | 193 |
| Four cache lines, in a loop | 182 | 80 | 73 | 82 |
| **Four cache lines, unrolled** | 195 | 75 | 60 | 64 |
| The same through `Unsafe` | 204 | 77 | 50 | 48 |

| A copy of 2,304 bytes, in batches of 16 | From memory | From the CPU cache |
| --- | --- | --- |
| No prefetch | 371 | 53 |
| All its lines prefetched, in a loop; unrolled | 455; 381 | 127; 91 |

So a cold read costs about 370 ns for its copy whatever is prefetched: one core's bandwidth is the limit, and the copy already overlaps its own misses. **I had expected** a prefetch of whole records and of index leaves to be the main gain.
I built both, measured nothing, and removed them. What is left is the batch size, since a lookup alone waits 190 ns for its bucket and again for its cell. The caches were already in huge pages.

## Changes

| Change | Gain |
| --- | --- |
| A dirty group is a plain array of words. `BitSet.clear` searches for the highest set bit, which took the whole set whenever a group had one ID | 4.5% of the benchmark's samples, now 0.4 |
| Field names are compared as words, once each | 3.6%, now 0.7 |
| Flushes, recovery, the cleaner and uncached updates prefetch cells and the index's directory in batches; the index compares words | Measured only with the two above: the store's tasks take 9 to 12% less in the cached case, and 4 to 6% less beyond memory |
| The heap remembers the last cell's address, and the prefetch is unrolled | An update of a record in the CPU cache: 704 and 735 ns, against 792 and 833 |
| A segment marks its dead entries, in 4 KiB of heap, so that a walk does not look them up | In one pair, 6% of the tasks in the cached case, and 3% beyond memory. I had expected 9%, and a faster warm-up, which did not show |
| A lookup compares the key in the cell, and a read copies straight to its buffer | Not measured alone |

Deltas added bookkeeping that took most of those gains back. Before the marks of dead entries, a write in the cached case cost what it did in 0.2.1: 0.86 us to apply and 2.4 us in tasks. Of the tasks, a third was LZ4 and a fifth the index.
Next to try: keep the index entry's position in the cell, so that a write-back needs no search.

## Steps

A flush step took 0.8 to 1.0 ms in a cluster, although its comment said 0.2, and reads wait behind it. It now writes 16 records, and 64 only if a deadline needs over 20,000 a second. The cleaner takes 64 entries a step, not 192.

## Many partitions

| Per replica | Before | Now |
| --- | --- | --- |
| A partly filled page for each size class | 256 KiB each | 1/512 of the replica's share, from 8 KiB |
| Write buffers | Three of 252 KiB, kept for ever | They grow with the segment, and are dropped when it is sealed |
| The index's arrays by slot | 400 KB | For the replica's own slots |
| Dead bytes before cleaning starts | 16 MiB more than the factor allows | An eighth of the live bytes, from 1 to 16 MiB |
| Timers while idle | 12 to 50 a second | 3 |

Together they brought the node with 256 partitions to 2,183 MiB. Each replica still makes about six syncs per checkpoint, and keeps a cache of at least 1 MiB.

## Reads in flight

A shard kept 24 disk reads in flight, a number chosen for eight shards on one disk. A model tester's failover with two shards refused reads for 20 s, and with 64 for only 2 s. A node now divides 96 among its shards, within 24 to 64 each.
The limit [now also follows the loop's passes](warm-standbys.md#the-other-changes).

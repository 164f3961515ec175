# The CPU and the bytes of a write

## Problem

A write is applied at ten replicas and stored by 15 queue nodes. Every site compressed it again for its own log, and streams and pushes carried it uncompressed. The goals were
half the server CPU per write, and 6.5 KB of disk writes instead of 8.

## Where a write's CPU went

0.2.1 at three sites, with two partitions and one shard per node, at 110,000 operations/s of `full-write-rate.toml` on 120,000 records. A sampling profiler ran for 20 s. The machine was
oversubscribed, so the shares are better than the times. The second column is a build with packed changes, in another run.

| Shard CPU per write, us | Before | Packed |
| --- | --- | --- |
| The store's write-back and cleaner | 13.0 | 13.2 |
| Six applies | 10.9 | 10.8 |
| Socket writes, reads and polls | 11.9 | 11.8 |
| **Seal, compress, send to the queue, push, decode and import** | **11.2** | **9.5** |
| Order, acknowledge and decode the request | 9.2 | 8.7 |
| 2.3 reads, and forwards | 8.2 | 8.1 |
| Ticks, and the rest | 10.9 | 10.8 |
| Fence checks, which that build had not batched yet | | 6.6 |

I expected the 130 copies of a change to be the largest part. They are not: all array copies together had 8%, and most of those bytes were records on their way into the cache or to a reader.
No part of the write path has over 15%, so **no change here can halve it**.

## Packed changes

The master encodes its mutations of an entry as one block. The queue, the standby and the other sites get those bytes, and an importer logs them as they are. To make one run of them,
the site's own mutations go before the imports of their entry. In memory a change keeps its fixed layout, so no reader of `Change` had to change, and every limit still counts unpacked bytes.

The benchmark's changes, 8% of them whole records, with 17 per origin and entry; one thread's CPU, best of 12:

| Encoding | Bytes per change | CPU per change |
| --- | --- | --- |
| None, as in streams and pushes before | 520 | |
| LZ4 of the whole entry, as in the queue before | 266 | 1.13 us at each of 5 sites |
| LZ4 of each origin's run | 270 | |
| **Each origin's run, with its headers XORed and apart from the LZ4 block** | **257** | 1.35 us once, and 0.35 us at each of 9 replicas |
| The random bytes in those changes | about 227 | |

| Gain of this change alone | Before | After |
| --- | --- | --- |
| WAN bytes per write, three sites | 1,112 | 585 |
| Queue bytes per change, from the table | 266 | 257 |
| Shard CPU, three sites, from the profiles | | 2% less |

An entry's header at five sites has 243 bytes, 147 with LZ4, and 122 without its zero bytes, as it is now stored. At first I left it plain, which is 1% of a full entry.
But with many partitions an entry has one change, and would have been a third larger than before.

I had expected 10% of the queue's bytes, and got 3%. LZ4 already removed most of a fixed header. The 15 copies cannot go below 3.4 KB with any encoding, and are at 3.9 KB before padding.
With this and the store's deltas, `peak.toml` at five sites and 600,000/s wrote 6,694 bytes per write to disk and 1,169 to the WAN, in one run of 215 s on an idle machine. 0.2.1 wrote 7,776 and 2,185 in a shorter one.
So **5 KB in all needs fewer copies, not a better format.**

## The master reads only the directory

An update copied its record out of the cache, merged it into a new array, and kept that in the overlay, although the mutation has only the changed fields. It now reads the record's directory,
and the overlay keeps the delta until a second write of the key needs the result. The copy and the merge had 1.3% of the shards' samples, and 7% of their allocation. It was not timed by itself.

## Updates of records that expire

Each logged the whole record, so 100 increments a second of a 500 KB record throttled its partition. An update that keeps the expiry time is now a delta, which repeats that time.
On real processes, the median write to the partition's other keys took 167 times as long as beside a record without an expiry time, and now takes 3.7 ms against 3.4.

The feed has such an update as it is logged. The Java client of 0.2.1 gets its fields right, but `applyTo` returns a record whose `getExpiryTime` throws. A flag in the pull could
refuse that client instead, but nodes of 0.2.1 would reject or misread the flag, and consumers that never use `applyTo` would stop too. So it is an upgrade step.

A write that changes the time still logs the whole record. I had built it as a delta too. But a feed's consumer, or a restore that is resumed with a later increment, may have dropped the
record at the old time, and the delta would then revive only some of its fields.

## Not built

| Option | At most | Why not |
| --- | --- | --- |
| Omit the membership from most entries | 1% of the queue's bytes with 4 partitions | Any entry can become the first of its log |
| LZ4 HC at level 3, now that a change is compressed once | 7 bytes per change | It takes 3.7 us instead of 0.9. Level 2 saves 1 byte |
| A directory of fields with one-byte lengths, before the values | 4 bytes per change | A second encoding of fields, for 60 bytes per write |
| Reference-counted slices from the socket to the history | 2% of the CPU | Packing halves the bytes of those copies. Buffer ownership would cross the core's interfaces |
| No validation at standbys | 0.5% | A malformed push would stop the replica |
| No `Key` and `Change` per apply | Under 1% | An apply is cache misses: the index, the record's directory and the patched values |
| Streams every second entry | 1.5%, by arithmetic | A forwarded write waits for its import |

## Deleting the writer of imports by reference

70% of the simulator's seeds wrote logs that no node could write. Now the simulated log converts entries to those of 0.2.0, in 10% of the seeds, and the core has one mode. That at once found two faults in
code that only real nodes had run: a fenced leader read past its log's end, and [bug 400](bugs/400-standby-passes-imports-by-reference.md).

## Scenarios that passed by their seed

Each change of batching moved some scripted scenario over its limit. With other seeds, those had often failed before it too.

| Scenario | Seeds that passed | Cause | Then |
| --- | --- | --- | --- |
| A standby that has left the history needs one copy | 0 of 6 | It first applied the entries that it had buffered, which the copy repeats. It now drops them | 6 of 6 |
| Imports slow to the standby's rate | 2 of 6 | Apply tasks of 512 changes delayed its statuses, which ended the throttle. They have 128 | 4 of 6 |
| Loads stay parallel beyond the cache | 2 of 10 | The prefetch window grew by entries, not by changes, and halved at each miss | 9 of 12 |
| Local writes do not wait for a backlog | 6 of 10 | A whole batch could double an import turn | 11 of 12 |

The last three still fail for some seeds, mostly by a small margin.

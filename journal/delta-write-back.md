# Writing back deltas

## Problem

One shared disk stops the main job at 1,000,000 operations/s. With 2 million records, ten stores wrote 3.7 KB for each write, because a checkpoint wrote a whole record for a change of 2 fields
in 16. With data six times the cache, a store wrote 1,400 bytes per applied write. The goals were about 200 bytes and 600 bytes, with restarts no slower.

## Method

`WriteBackBenchmark` runs the real store on a simulated clock, with files in memory, so its byte counts are exact and repeatable. It has the record shape, skew and hot-set shifts of `peak.toml`,
and replaces a whole record in one write of 14. Figures are from the third round or later, when cleaning is steady. Both cases have 250,000 records:

| Case | Stands for | Settings |
| --- | --- | --- |
| Cached | 2 million records at 70,000 writes/s, with 3 GiB of retention | 8,750 writes/s, a checkpoint every 18 s, segments of 8 MiB |
| Sixfold | `dense-site.toml` at 190,000 operations/s, with a larger cache | 90 MiB, 592 writes/s, a checkpoint every 40 s, segments of 2 MiB |

For the write-back of 0.2.1 it gives 114 bytes at 500,000 cached records, where a cluster measured 127, and 1,400 beyond memory, where clusters measured 1,200 to 1,800. CPU times are from runs side by side on a machine with a load average of 60 to 120, and are good only for such pairs.

## The floor

A field compresses to 66 bytes, and a record with its summary item to 1,230. A write is therefore 0.93 x 132 + 0.07 x 1,230 = 210 bytes before any header. In the cached case a write-back covers 3.4 writes,
some to the same field, which brings that down to about 165.

That floor ignores cleaning. Deltas take space until their record is rewritten, so a bound on space or memory fixes how many updates share one rewrite. **This, not the delta's size, is the larger cost.**

**My wrong guess** was that whole records cost several times as much as deltas. In the cached case they cost only twice the floor, because checkpoints [already wait as long as the log allows](overlapping-checkpoints.md).

## Options

Bytes written per applied write, and the peak size of the files per record.

| Cached case | Written | Files |
| --- | --- | --- |
| Whole records, as in 0.2.1 | 366 | 1,890 |
| A delta of all changes since the stored record, up to 35% of the record | 297 | 2,050 |
| Up to 50% | 281 | 2,160 |
| Up to 65% | 291 | 2,240 |
| Up to 50%, with cleaning at 1.8 times the live bytes instead of 1.45 | 252 | 2,690 |
| Up to 50%, but whole if the record's age says that the cleaner is near | 272 | 2,110 |
| **Up to 50%, but whole if its segment's live fraction says so** | **271** | 2,160 |
| A prototype of chains: each delta has only the changes since the previous one | 276 | 2,320 |
| The same up to 70%, with cleaning at 1.25 times | 307 | 2,180 |
| A checkpoint every 30 s: whole records; the chosen design | 244; 209 | 1,900; 2,100 |
| 500,000 records instead of 2 million: whole records; the chosen design | 114; 115 | 2,170; 2,220 |

| Beyond memory | Written | Files | Memory of deltas per record |
| --- | --- | --- | --- |
| Sixfold, 0.2.1 | 1,400 | 1,440 | 151 |
| **Sixfold, deltas compressed in memory, and limited by their bytes, not to 35% of the records** | **780** | 1,800 | 189 |
| The same with the prototype of chains | 742 | 1,710 | 188 |
| Fourfold: 0.2.1; the chosen design | 1,306; 667 | 1,470; 2,140 | 151; 214 |
| Elevenfold, the density of `dense-site.toml`: 0.2.1; the chosen design | 2,205; 1,382 | 1,340; 1,440 | 100; 99 |

The elevenfold row has equal memory, so it shows the gain of compression and smaller cells alone.

**Chains** were my favourite on paper, at 225 and 680 bytes. Their links stay live until the record is rewritten, so the files reach their bound sooner, and the cleaner takes back most of the gain. The prototype had no
recovery and no tuning of its own, and was not kept. Chains also need a new format, and a restart that combines several entries for a key.

**The estimate by age** would write every cold record whole in a store whose victims are young. The one by live fraction gives the same bytes, and has no such case. It caused bursts, and was [replaced by a rank](smooth-cleaning.md).

**Choosing victims by their live bytes alone**, without counting a record that has a delta as dead, changed nothing in the cached case. Beyond memory the deltas overflowed, and up to 3.7% of the updates read their record.

**A pace that follows the square of the cleaner's backlog** was meant to smooth the writes. The worst second of a round went from 473 and 442 bytes per write to 547 and 414, so it was dropped.

**LZ4's acceleration** of 4 saves a third of the compression time, for 1% more bytes on the benchmark's records. On English text it adds 14%, and on JSON 9%. It would tune the store to the benchmark, and is not used.

## Design

The files keep their format, since 0.2.1 already had deltas for records that are not cached. Its store opened 20,000 records that this one had updated 180,000 times, and returned each unchanged.

- A cell has a mask of the fields that differ from the stored record. An update in place costs one more store for it.
- A cached record's delta keeps only its location in memory. Keeping the bodies would have taken about 10% more memory, which the main job's nodes do not have.
- An eviction derives the body again. If the record is dirty, its delta joins the same flush.
- A delta is compressed when it arrives only once deltas have 40% of their memory. A replay into an empty cache therefore compresses nothing.

Making the cache the only holder of a delta's fields turned a harmless shortcut into a hazard: the timeout of a placeholder dropped whatever clean record had its key by then. It now drops only a placeholder.

## What it costs

| 0.2.1; now | Cached | Sixfold |
| --- | --- | --- |
| CPU per write, applying and in the store's tasks, us | 3.25; 3.29 | 11.9; 9.7 |
| Worst second, bytes per write | 473; 533 | |
| Bytes truncated or deleted per write | 26; 36 | 114; 78 |
| Bytes that the cleaner reads per write | 10; 10 | 1,260; 580 |
| Disk reads for a miss | | 1; 1 |
| Reads that miss, without a standby's loan | | 31.4%; 32.6% |
| Memory per record | 2,436; 2,486 | The limit |
| A restart's CPU time to open, s | 0.46; 1.05 | 0.60; 0.93 |
| With the replay and the warm-up, s | 3.6; 3.9 | 2.0; 1.9 |
| Read before the store serves, MB | 13; 284 | 42; 129 |

**A restart is slower in the cached case**, by 8 to 14% of its CPU time in three pairs (22% in one with an interval of 30 s), and by a read of half of the files. A flush mixes deltas and whole records, so the deltas' 34 MB are spread over them.
Beyond memory, evictions and short flush steps had scattered deltas in the same way, and a restart read 197 MB. Longer runs, and letting an evicted record's delta wait for its flush, brought that to 127.

One site of two storage nodes ran `dense-site.toml` at 20,000 operations/s on 100,000 records, once all cached and once with a cache of 40 MiB, while a node was killed and restarted three times.
In each run every answer was right, and `verify` found no difference among 102,000 keys. With the load of 256 partitions of the main job, the benchmark writes 264 bytes per write, where whole records took 333.

## What stands in the way

**200 bytes in the cached case.** The three designs above end between 250 and 300. Time is the stronger lever: an interval of 30 s gives 209. `queue.retention_size` counts a change at its 560 bytes before compression, about twice what the
queue stores. Counting stored bytes would nearly double the interval, but also the log that a restart replays and the queue's files.

**600 bytes in the sixfold case.** By estimate, 85 bytes are replaced records, 230 deltas and 470 the cleaner's, which rewrites a record for every 2.6 updates. That ratio is set by the deltas' memory. Even the fourfold case writes 667, where space sets the limit instead.
By arithmetic, a standby that keeps its deltas only on disk would write 440, and its leader 560 with the freed memory. But after a failover each miss would cost three to five reads, when the disk's reads are already [the limit](hot-set-shift.md). It was not built.

**Restarts.** Two open segments, one for deltas, would let a restart read only those. Each delta would have to name its record's address, which is a new format.

**Discards.** Each checkpoint truncates a reused file to its partial segment. Whether that delays the queue's syncs on a file system with `discard` was not measured, because the disk was shared with other work.

## A second attempt at restarts and at 600 bytes

Same benchmark, one run each. CPU times varied by 20% between runs of one build, so only the byte counts compare.

| Cached case | Read before the store serves | Written per write |
| --- | --- | --- |
| Before | 263 MB in 2,390 reads | 277 |
| Recovery looks a key up in the index only for its last delta. Those for all deltas were 22% of its samples | 264 MB | 277 |
| **Also: of each 1,024 dirty records, a flush writes the deltas first** | **93 MB in 762 reads** | 278 |

The runs need no second open segment, and no new format. 0.2.1 read 13 MB, so a restart still reads more. The CPU time to open did not fall measurably: 0.9 to 1.0 s in all three.

| Sixfold case | Written per write | Memory of deltas per record | Reads that miss |
| --- | --- | --- | --- |
| **As it is** | 783 | 189 | 37.4% |
| The cleaner lets deltas reach 86% of their limit instead of 79% | 740 | 205 | 37.7% |
| Also a limit of 90% of the memory instead of 70% | 673 | 240 | |

So even a store with nearly no record cache misses 600. The second row was not kept: it leaves less room for postponing the cleaner when the hot set shifts.
By arithmetic, merging each record at its third update, instead of by segment, needs as much memory and adds a random read for each merge.

**A cleaner that falls behind.** It had one read in flight, which takes two passes of a busy shard, while a replay applies 128 changes in each. Deltas then reach their limit, and updates read their records.
An urgent cleaner now has four reads in flight, and is urgent from 92% of the deltas' limit. With 100,000 writes/s into 66,000 records and 22 MiB, the second round's updates that needed a read fell from 2.5% to 0. The simulated owner is never busy, so that shows only the second change.
The warm-up uses the same four reads, in steps of 64 entries instead of 192.

## Planted bugs

One at a time, against `PowerLossTest` with three seeds, `DiskFaultTest`, `WriteBackTest` and `KeyIndexTest`. They caught 10 of 15, and now catch all.

| Bug | Caught by |
| --- | --- |
| An eviction drops a clean record's delta; a mask omits the delta that was loaded; a removal counts as a change; an evicted record's delta leaves its flush | `PowerLossTest`, `WriteBackTest` |
| A put keeps the mask | All three store tests |
| The cleaner merges from the disk although the record was cached meanwhile; a dirty delta loses its body; the index misses a delta; an added field does not shift the mask | `PowerLossTest` |
| A placeholder's timeout drops a repaired record | `DiskFaultTest` |
| A resized delta loses its location; the cleaner skips a cached record's delta; evictions ignore the deltas' limit; the cleaner moves a record past the warmer; the index takes a foreign slot for its own | None. Tests were added |

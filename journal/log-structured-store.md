# A log-structured store

## Problem

With ten times more data than cache, a site saturated at 87,000 operations/s and 6,900 per core. A miss cost 70 us of CPU,
most of it a thread's sleep and wake-up and RocksDB's lookup, and a write cost 16 KB of disk traffic
([beyond-memory.md](beyond-memory.md)). RocksDB also deadlocked on a full disk, and one bad block cost a whole replica, because a block
that fails its checksum does not say which keys it had.

## The roofline of `dense-site.toml`

At 190,000 operations/s: 152,000 reads of 185,000 records, and 38,000 writes, each applied at two replicas. The caches hold
about a tenth of the records. One disk does 115,000 to 150,000 asynchronous reads/s, at 7 us of CPU each.

| Work | Per second | Each, us | Cores | Disk reads/s |
| --- | --- | --- | --- | --- |
| Records served | 185,000 | 3 | 0.55 | |
| Read misses, at 20% | 37,000 | 10 | 0.37 | 37,000 |
| Updates: the master's miss, at 85% | 32,000 | 10 | 0.32 | 32,000 |
| Updates: the standby's miss | 32,000 | 10 | 0.32 | 32,000 |
| Ordering and applying | 76,000 | 4 | 0.30 | |
| Records written back or cleaned | 125,000 | 3 | 0.38 | 1,000, large |
| The queue, sockets and wake-ups | | | 2 | |
| Sum | | | 4.2 | 102,000 |

The disk's reads are the first limit, at 70 to 90%. The hot set is redrawn every minute, and for a moment most reads then miss.

## Decisions

**Whole keys in a sorted index, not hashes.** Aerospike keeps 20-byte digests. But scans, copies and feed snapshots resume after a key in
(slot, key) order, and that position is part of stored and wire formats. With hashes, a page of a slot needs the keys of all its 24,000
records from disk, and a hash tag can put millions in one slot. Front-coded keys in small leaves cost about as much for keys like
`user:123456789`, answer absent keys exactly, and let a catch-up filter by sequence with no disk read. The price: memory grows with the key's length.

**RocksDB as the durable index** was not built. Each write-back and each cleaned record would be a RocksDB write (measured at 14 us in
[checkpoints.md](checkpoints.md)), against about 1 us for the index in memory and 25 bytes of summary.

**Only sealed segments count.** The first sketch recovered an open segment by scanning it to the first bad checksum. That cannot tell a torn
write from a flipped byte, and a small cluster has all its data in that segment. Instead a checkpoint seals the segment, and the manifest lists
only sealed ones, so recovery never sees a torn write. Small segments are merged later.

**Two manifests, overwritten in turn.** A rename needs free space and a journal commit. Two files that alternate would silently roll back after a flipped byte
in the newer, to a list of segments that have been reused. Writing both each time gives one answer in either case.

**One open segment.** Keeping the cleaner's output apart from new writes would lower write amplification under skew, but recovery could no longer order
entries by their position. Writes have an exponent of only 0.5 here. Not built.

**Compression on the shard's thread.** On another thread, a record would have to stay pinned until its location is known. It costs about 2.5 us a record, in steps of 0.2 ms.

**`RWF_NOWAIT`.** `io_submit` otherwise blocks on the inode's lock while the open segment grows, and on a full device queue. A refused read is repeated on a thread.

**Space against writes.** For uniform updates and greedy cleaning, by arithmetic:

| Files over live data | 1.25 | 1.45 | 1.6 |
| --- | --- | --- | --- |
| Records written per record changed | 2.7 | 1.8 | 1.6 |

1.45 leaves room for summaries and spare files within 1.6.

**Damage is repaired by the record.** The index knows a damaged record's version, so a stand-in can take its place, follow the key's deltas, and be replaced by exactly
that version from any replica. Two simpler rules were rejected on paper. Taking any newer version puts the leader ahead of its site's log, and a `MONOTONIC` read could go backwards after a failover.
Blocking the applier until the version arrives never ends for a key that its master keeps writing, since peers have only later versions.

## Updates without a read

The standby's misses are a third of the disk's reads, and with five sites nine of ten applies are at a standby or an importing leader.

| Design | Why not |
| --- | --- |
| Deltas in memory only, merged by each checkpoint | Saves no read, except by sweeping all files every 2 minutes: 290 MB/s here, and worse at full size |
| Deltas on disk only | A miss costs two reads, and so does the second update of a key, which is about every other one |
| **Deltas in the log and in memory, merged by the cleaner** | Chosen. About 410 bytes of memory each, for at most 35% of the records and 70% of the cache |

When deltas fill their memory, updates read their record as before.

**The master needs no read either.** It must return the number of fields added or removed, and check the size limit and the condition. The index got the
rest of the header and a bit mask of field names, 3 bytes more a key. From that **outline** the core builds a record with empty values, and orders the write with its usual code.

## Measurements, step by step

A quarter of `dense-site.toml`: 4 million records, 8 partitions, 4 shard threads a node, and 850 or 900 MiB of cache. One run each, of 60 to 90 s, so differences
below 5% mean little. The first three rows are from 8-core machines, which the generator shared; the others from one with 32 cores. 190,000 operations/s were offered.

| Step | Server cores | Disk reads/s | Disk writes, MB/s | Read p99 of a typical 5 s, ms |
| --- | --- | --- | --- | --- |
| The log and the index | Saturated at 165,000 | 87,000 | | |
| Deltas at standbys | Saturated at 165,000 to 188,000 | 68,000 | | |
| Outlines at the master, with `storage.batch_interval = "500us"` as above | 5.1 to 5.6 | 50,000 | 201 | 10 to 18 |
| One index lookup for each read and move; no batch interval; a heap of 1 GiB | 5.43 | 48,000 | 240 | 5.6 |
| The same with a heap of 640 MiB | 6.48 | 47,500 | 223 | 6.9 |
| The same with 2 shard threads | Overloaded | | | |
| A batch interval of 500 us | 5.09 | 47,700 | 228 | 5.5 |
| Standbys lend 40% of their memory; paced cleaning; leaf prefixes | 5.21 | 42,600 | 235 | 3.9 |
| The same with the JIT's speculation on | 5.05 | 42,800 | 232 | 4.2 |
| The same with no I/O scheduler | 5.05 | 42,700 | 228 | 4.0 |
| 70% for deltas, and loans of 23%; 2.7% of the CPU stolen | 5.36 | 46,300 | 181 | 4.4 |
| No cleaning during a burst of reads | 4.87 | 45,700 | 181 | 3.3 |

**Wrong guesses.**

- More cache for leaders looked like the main gain. Doubling it saved 11% of the reads and no measurable CPU, since the miss ratio of a Zipf
  distribution falls with the logarithm of the cache. The same memory in deltas saved 23% of the disk's writes.
- A fourth of the profile was once `KeyIndex.find`. Most of that was repeated lookups of one key; the leaf prefixes that followed (`a3e9083`) gained nothing at this size, [but do at the full one](index-directory.md).
- 64 reads in flight per shard overflowed the device's queue of 256, and the refused reads went to threads. It is 24.
- A small heap does not pay. Its live data is about 480 MB, and at 640 MiB the collector took a fifth of the CPU.

**The collapse after a bulk load.** The first cleaner merged deltas when they had 90% of their memory and some segment was 35% outdated. After a load all segments
are equally outdated, by 21% when the memory is full. So nothing was cleaned, every update read its record, and for 35 to 80 s up to 5% of the requests were refused.

Now each new delta pays for rewriting *k u / F* records, where *F* is the fraction of the records whose deltas fit, and *u* the part of that in use. From a uniform start,
*u* follows Dawson's function and peaks at 0.541 sqrt(2 / *k*), so *k* must exceed 0.59. It is 0.72; at 0.65, with 6% of the cleaning postponed, one
shift of the hot set still refused 3,400 requests.

**Bursts.** When the hot set is redrawn, reads double for a few seconds, and the p99 of those 5 s was 12 to 20 ms. A threshold on the queue depth would
depend on the disk, and would be exceeded always under a high load. The rate against its own 30 s average cannot be.

## At the full size

[The run](earlier-performance.md#the-whole-density) cost 5.63 cores, where a quarter of the size had cost 4.87. The small runs, on another machine, had misled me.

Between shifts of the hot set, the read p99 of 5 s was mostly 4.3 to 8 ms. In the first 5 s after each of the ten shifts it was 23 ms or more, and all refusals followed a shift.
In one sampled shift, reads rose from 45,000 to 92,000 a second with 130 to 180 in flight, and their latency tripled, while one node's shards were 60 to 85% busy. So the
disk is probably the limit, below the roofline's 115,000. The cleaner paused for only half a second, not the intended five: reads soon fell to the burst threshold of 1.5 times the average.

Next to try: a lower threshold, more record cache for leaders, and 5 or 6 shard threads.

A kill of each node at 133,000 operations/s stopped writes for 528 and 490 ms. The read p99 stayed above 5 ms until the next kill, and for about 55 s after that one.
The command reached my timeout during its audit, so it gave no verdict and no restart times.

## The cached main job, through checkpoints

`peak.toml` at 1,000,000 operations/s, by reference, with 45 s of warm-up and 270 s measured, alternating. All six runs failed some limit. None had a violation or a failover, or over 0.25% stolen.

| Build | Per server core | Errors | Read p99, ms | Write p99, ms | Disk bytes per stored record |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 68,900; 75,500; 73,300 | 0.015%; 0; 0 | 51; 4.5; 5.1 | 179; 61; 78 | 1,210 |
| `29cbb87` | 81,100; **56,800**; 80,000 | 0; **8.5%**; 0.004% | 5.3; refused; 5.3 | 101; refused; 114 | 1,860 |

The medians differ by 9%, but the second run collapsed for an unknown reason, and the tails of the other two are worse than 0.1.0's quiet runs.

## The stalls of the cached main job

Three more pairs, with 150 s measured and the machine's counters sampled every 5 s, had under 0.4% stolen. The collapse did not recur, so its cause stays unknown.

| The main job: 1,000,000 operations/s for 150 s, imports by reference | 0.1.0 | `be05631` |
| --- | --- | --- |
| Operations/s per server core | 73,900; 71,600; 74,600 | 78,100; 80,900; 68,900 |
| Refused requests | 0; 0; 0.005% | **0.06%**; 0; **0.06%** |
| Local read p99, ms | **6.2; 6.1; 5.9** | **43**; 4.7; **75** |
| Write p99, ms | **103; 130; 160** | **209; 108; 225** |
| 10 s windows within every limit, of 15 | **10; 10; 11** | **9; 11; 8** |

Both builds stalled in the same two periods: once or twice between 15 and 50 s of the measured period, and once between 65 and 90 s. In the last minute of every run the write p99 of each 5 s was
11 to 16 ms, although the disk's writes rose again from 105 to about 290 MiB/s. So a checkpoint alone, my guess, does not explain them.

| 5 s intervals | Write p99, ms | Mean flush time of the disk, ms | Cores of the shard threads | Cores of the queue's network threads |
| --- | --- | --- | --- | --- |
| 0.1.0, the worst of each run | 297 to 420 | 0.1 to 0.6 | 10.4 to 10.6 | 0.6 to 1.1 |
| 0.1.0, the best | 12 | 0.1 | 9.0 to 9.8 | 1.0 to 1.1 |
| `be05631`, the worst with a finite p99 | 285 to 457 | 0.7 to 3.9 | 10.9 to 13.7 | 0.4 to 0.5 |
| `be05631`, the best | 11 to 12 | 0.1 | 9.5 to 11.4 | 1.0 |

The worst intervals had under 1% of the CPU time stolen and no memory reclaim stall, and the newer build's nodes logged no warning about them. Slower flushes with less work in the queue suggest
that appends waited for the shared disk, but some stalls had a normal mean flush time. **The cause is not established.** The stalls may belong to the first minutes after a bulk load.

One run with imports by value failed throughout: 567,000 good operations/s, 19 failovers and no violation. The disk wrote 230 to 860 MiB/s with a mean flush of 19 ms in the two intervals that I kept,
and the cluster's files reached 70 GiB on a volume with about 80 GB free. The host stole 7% of the CPU time, so the run does not separate the two causes.

## A third alternation

Three pairs of 0.1.0 and `5077242` on 32 vCPUs. Each run had two loads, each on a new cluster of five sites. No report had a violation or a failover.

The first was `peak.toml` at 1,000,000 operations/s, by reference, with 45 s of warm-up and 60 s measured. [Another entry](speed-measurements.md#the-new-store-against-010) has its other figures.
All six runs failed. They end before the second period of stalls above, so their tails do not compare with those of the longer runs.

| | 0.1.0 | `5077242` |
| --- | --- | --- |
| Storage cores | 13.4; 12.6; 12.9 | 13.5; 11.9; 11.5 |
| Queue cores | 1.5; 1.4; 1.5 | 1.7; 1.6; 1.6 |
| Local read p99.9, ms | 31; 17; 218 | refused; 469; 15 |
| Write p99 of the worst 5 s, ms | 111; 154; 393 | refused; 442; 157 |
| Disk bytes per write | 5,050; 5,450; 5,400 | 6,420; 6,090; 5,520 |

The newer build's first run, with 6.4% stolen, answered 979,000 operations/s. Its second refused 7,629 requests with 0.04% stolen, so the host does not explain every stall.

The second load was `--connections 1000 --rate 100000 --records 200000 --warmup 30 --duration 25`, with default settings and `LINEAL_NO_PINNING=1`. At most 0.3% was stolen.
The default imports differ: by reference in 0.1.0, and by value in `5077242`.

| | 0.1.0 | `5077242` |
| --- | --- | --- |
| Verdict | none; passed; passed | passed; passed; passed |
| Server cores | about 10; 9.8; 10.3 | 8.3; 7.9; 7.7 |
| Generator cores | 6.0; 4.9; 4.6 | 4.1; 4.4; 4.0 |
| Local read p99, ms | 2.2 to 2.4; 1.8; 2.2 | 2.1; 1.8; 1.8 |
| Write p99, ms | 12; 12; 12 | 11; 10; 10 |
| Disk bytes per write | none; 8,440; 8,850 | 12,800; 12,120; 12,060 |

The first run of 0.1.0 reached my timeout before its report, and its figures are from three progress lines. The generator's cores are a sum over its threads in `/proc`, and are uncertain:
the same sum gave an implausible 0.1 to 0.3 cores under the first load.

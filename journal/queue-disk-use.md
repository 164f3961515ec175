# The queue's use of the disk

## Problem

On one machine, 15 queue nodes share one disk and about 5 cores, and the append p99 should stay under
8 ms. Earlier measurements of stock BookKeeper, on a quiet machine, gave a p99 of 60 ms, and 1.4 ms
with its files on tmpfs. They traced the tail to rolling and deleting journal files and to bursts of
entry-log flushes, and found 2.1 bytes written per byte.

## Options

| Option | Verdict |
| --- | --- |
| A `FileChannelProvider` that recycles journal files | Leaves the second copy, its flush bursts, and RocksDB. Not built. |
| A `LedgerStorage` that fsyncs, with the journal off | Its add call is synchronous, so group commit would need a thread per waiting add. Not built. |
| One file per partition | No compaction, but one fsync per append, and 256 sets of spare files. Not built. |
| Our own `Bookie` over one recycled journal, which also serves reads | Chosen. |

The journal is written in whole 4 KiB blocks, into files that were filled in advance, so an fdatasync
changes no file system metadata. Partitions share it, so an idle one can keep a segment in use; the
reclaimer rewrites such entries once more than half of the space is unused.

## Measurements

`QueueBenchmark`: 5 sites, 15 nodes, 5,000 appends/s of 15 KB in all (225 MB/s over all copies), open
loop, 6 s of log retained. The stock row is `BookieImpl` with `DbLedgerStorage` and the earlier tuning,
behind the same client; it deleted no ledgers. Each figure is one 10 s interval, in order, without the
first, which is JIT warm-up (p99 17 to 235 ms, 8 to 12 cores). **Other jobs loaded the CPUs and the
disk throughout**, so only large differences mean anything.

| Storage | Load average | p50 ms | p99 ms | Cores | Written, MB/s | Resident MB |
| --- | --- | --- | --- | --- | --- | --- |
| Stock | 88 | 4.3, 5.1 | 32, 32 | 6.5, 6.1 | | 247 |
| Stock | 69 | 4.1, 3.6 | 37, 35 | 6.8, 6.7 | 470 | 301 |
| Own journal, buffered | 63 | 3.7, 5.0 | 17, 21 | 5.7, 4.3 | see below | 244 |
| Own journal, direct | 39 | 1.9, 2.2 | 11, 13 | 4.6, 3.5 | 246 | 175 |
| Own journal, direct | 36 | 1.5, 6.5, 1.6 | 6.8, 150, 33 | 5.1, 3.7, 3.5 | 247 | 185 |
| Own journal, direct | 25 | 1.5, 1.5, 1.5, 1.6, 1.4 | 11, 4.7, 5.4, 32, 5.4 | 5.4, 5.2, 4.9, 5.1, 4.9 | 248 | 196 |

The halving of written bytes is certain. The latency rows are confounded, because the stock runs met
a busier machine. The p99 met 8 ms in four of the ten direct intervals. I take the bad intervals for
other jobs' writes, but did not show that.

## Wrong guesses and failures

- I started with buffered writes, as the portable choice. The kernel then charged the nodes 10 GB/s of
  `write_bytes` for 225 MB/s of data. The likely cause is that filling files in 1 MiB writes made
  large folios, which each 16 KB batch dirtied whole. Direct I/O brought it to 1.1 bytes per byte.
  File systems that refuse direct I/O still get buffered writes.
- Spares were first filled with an fsync per MiB, to keep flushes small. With the disk busy, 1 MiB
  appends then ran at 25 MB/s. With direct I/O and one fsync per file they ran at 223 MB/s, on a less
  busy machine.
- `-XX:TieredStopAtLevel=1` used 1.9 to 2.3 cores, but the p50 was 18 to 26 ms. The flag also applied
  to the client, and the disk was shared, so the cause is unknown. It was not adopted.

## The zeros of new segments

The main job wrote 5.3 to 8.1 KB per write at the queue nodes, where the entries need 3.9, and its write p99 had stalls of 200 to 400 ms. While a log grows, each segment was written
twice. All 15 nodes log the same bytes, so they filled their 32 MiB at the same moment.

A model in C had 15 journals that each synced 36 KB 300 times a second, for 9 s. The first two columns are one run on a machine without other jobs, whose host stole CPU time. The third is two runs at a load average of 60 to 75 on 32 cores.

| New segments | Median, ms | p99, ms | Busy machine: median; p99 | Written per byte |
| --- | --- | --- | --- | --- |
| None: one file is reused | 1.5 | 10 | 0.6, 1.2; 7, 9 | 1.0 |
| Filled at once, as before | 1.9 | 187 | 0.6, 2.3; 51, 68 | 2.0 |
| Filled in paced chunks of 256 KiB | 1.1 | 8 | 1.4, 2.9; 26, 19 | 2.0 |
| `fallocate` | 1.4 | 11 | 8, 34; 51, 161 | 1.0 |

Each write to an allocated block converts an extent. I take the busy machine's delay for the kernel thread that does so, but did not trace it. This ext4 has no journal; with one, each such sync also commits it, which I did not measure.
So a journal that writes less than 8 MB/s keeps the zeros, now paced, and a faster one only allocates. Either way a segment's later uses are the same.

`peak.toml` at five sites and 1,000,000 operations/s, one run each on an idle machine:

| Build | Records | Queue nodes, MB/s | Their KB per write | All disk bytes per write |
| --- | --- | --- | --- | --- |
| Before | 500,000 | 453 | 6.5 | |
| Paced zeros | 2 million | 369 | 5.3 | 7,425 |
| And `fallocate` | 1 million | 268 | 3.8 | 5,723 |

The runs differ in how long their logs grew, so the first two rows do not show a gain of the pacing. Stalls of 120 to 300 ms remained in the last run, about every 33 s.

**Wrong guess: padding, hints and inodes.** I expected them to be a large part of the excess. Without the zeros nothing measurable is left above the entries: padding is 2 KiB per sync, or about 0.1 KB per write.
The progress file reaches the disk once in 30 s. Only an ext4 without a journal writes the inode in each `fdatasync`, and those bytes are not in a process's count. A smaller pool was not tried, because the files are the retained log.

## Zeros in the steady state

A spare beyond two was deleted once no segment had been needed for 10 s. A journal that writes less than 3.2 MB/s needs one more rarely than that. So it deleted every trimmed segment, and filled a new one with zeros, for as long as it ran.

One site with one queue node and the default retention took 8,000 writes/s of 2 KB records for 570 s. These are the queue node's writes after its log had stopped growing, in one run each:

| A journal is idle after | MB/s | Segment files |
| --- | --- | --- |
| 10 s | 4.9 | 21 to 22 |
| 60 s | 2.4 | 22 |
| **Three times its last segment's time, within 10 s to 10 minutes** | **2.4** | 22 |

A fixed 60 s would still double the writes below 0.5 MB/s, and would free the disk later after a burst. The main job's journals are faster than 3.2 MB/s, so they gain nothing.

## What is left

A node spends 230 to 360 us of CPU per entry at this load; it was not profiled. Each append wakes the
I/O thread, the journal thread twice (write, then flush), and the I/O thread again. Fewer and fuller
entries, or a minimum interval between batches, are the next things to try.

## The queue alone, before 0.3.0

These figures come from a busy 32-core virtual machine with one disk, and are indicative only.

| Measure | Result |
| --- | --- |
| Append to 3 nodes, with 4 logs of 250 entries/s of 15 KB | Per 10 s: p50 1.4 to 3.3 ms; p99 12 to 40 ms |
| Cost of that load | 0.4 to 0.7 cores for the 3 nodes; 0.12 to 0.17 for the client |
| Longest write gap when a node with 20 IOPS becomes needed (`lineal check --scenario slow-queue-node`) | 0.9 to 1.9 s |

The first two rows come from [`QueueBenchmark`](../docs/queue.md#measuring), with the arguments `1 70 1500`.

# Where the main job's time goes after the write path

All runs are `lineal bench` with five sites and 4 partitions on an otherwise idle virtual machine of 32 vCPUs (AMD EPYC) with one disk, pinned and without TLS. None had a wrong answer.
Each series ran on another host, and hosts differ by 15%, so only alternating runs compare totals. **None is of the full size, and none met every limit.**
A host that stole over 6% during a probe of 4 s was not used. Before that probe existed, three runs were lost to busy hosts.

## At 1,000,000 operations/s

The medians of three alternating runs of 40 s on 1 million records, in cores, from `schedstat`. Per core, `8485320a` served 58,400, 48,300 and 59,400 operations/s, and `d98b2e75` 61,300, 61,300 and 62,500. At most 0.9% was stolen.

| | `8485320a` | `d98b2e75` |
| --- | --- | --- |
| All servers | 16.8 | 16.3 |
| Shards: computing; waiting for their CPU; idle (of 20) | 13.5; 2.1; 4.4 | 11.9; 2.1; 6.0 |
| Queue nodes: fence checks | | 1.0 |
| appends and syncs | 1.2 | 1.2 |
| The optimizing compiler, which takes 0.24 over ten minutes | 1.0 | 1.1 |
| Disk writes of storage nodes; of queue nodes, MB/s | 140; 437 | 83; 267 |
| TCP segments/s, thousands | 240 | 327 |

In a profile of `772cc2bd`, the shards' 11.2 cores had 3.7 in the kernel, of which 2.7 sent and 0.8 of those woke the receivers. Array copies took 0.8, cache misses in the cache's index and cells 1.0, and LZ4 0.5. No other method had 0.2.

The site with 30% of the requests took 2.6 cores in its shards, and the one with 10% took 2.1. So a local operation costs about 2.7 us, and **four fifths of the shards' time is the same at every site**: applying all writes, and the messages of each cycle.

**The limit.** By the [earlier count](where-the-time-goes.md#how-the-limits-were-counted) an operation needs 3 us of CPU, and it takes 16. Every node applies every write, so no node finishes last; the tail is that of single requests.

## The steps

Single runs at 1,000,000/s. Each build also has other changes.

| Build | Adds | Records | Server cores | Disk bytes per write | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| `6d720355` | | 500,000 | 16.0 | 8,222 | 590 |
| `39c09612` | Paced zero-filling, blocking threads for fence checks | 2 million | 15.8 | 7,425 | 326 |
| `772cc2bd` | Segments without zero-filling, [admission](admission.md) (1.4% stolen) | 1 million | 15.1 | 5,723 | 139 |
| `bca1b614` | Write-back pauses for a slow disk, [bulk load](bulk-load.md) | 2 million | 15.8 | 5,435 | 49 |

These runs end before the cleaner reaches its steady state. Over ten minutes at 700,000/s the stores wrote 2.7 KB per write instead of 1.2, and the total was 6,823 bytes, **above the limit of 6,500**.

## Why the slowest were slow: the disk stalls by itself

Write latency rose about every 33 s, at 400 MB/s as at 520. I took it for our own checkpoints or zero-filling. So a C program replaced Lineal: 15 threads each wrote sequentially into an allocated file of 3 GiB,
with one direct write and `fdatasync` every 4 ms, in an open loop. The figures are the p99 of each 10 s, in ms.

| MB/s | Windows |
| --- | --- |
| 400 | 2.2; 2.5; **202**; 2.2; 2.2; **101**; **62**; 2.6; **36** |
| 300, on another host, which stole some CPU time | 2.0; 2.2; **170**; **229**; **167**; **101**; 12; **576**; **999** |
| 150, on that host | 2.3; 7.6; 4.7; 3.9; 7.9; 4.3; 6.6; 7.1; 2.0 |

The period fits the host's flush of its page cache, which I cannot observe. A write has 20 ms in 95% of the windows, so **a store that needs 300 MB/s cannot pass on these two hosts**.
150 MB/s would carry about 310,000 operations/s, which was not tried.
Ten minutes at 700,000/s wrote 335 MB/s: reads met their limits, and 27 of 60 windows failed. The first 18 of those all had a write p99 of 20 ms or more.

## What did not help

Each site's storage nodes ran another variant in one run at 900,000/s on tmpfs. The figures are their shards' CPU time, against the same site in a control run, corrected by an unchanged site.

| Variant | Shard CPU | Pauses, median and maximum, ms |
| --- | --- | --- |
| Uncommon traps, which restore some intrinsics | 0.95 | |
| And G1, with huge pages and compact headers | 0.92 | 9; 80 |
| And the serial collector, likewise | 0.91 | 7; 10 |
| And generational Shenandoah, likewise | 1.00 | 0.06; 1.3 |

The pauses exceed the read limit, and traps [stall a failover](tail-latency.md), so nothing changed.

I expected bursts of applies to make the long cycles, and let the tasks after a cycle's replies yield when the next cycle is due. A trace (3% stolen) showed that cycles above 2 ms have nearly the composition of all others,
with under a tenth in those tasks. The two sites with the change had as many long cycles as the three without. It was dropped.

The trace did show that the tasks at a cycle's start, which send the fence round, take 11% of a shard's wall time. That includes the answers on the same CPU, and is 2.2 cores in all.

## Other loads, one run each

| Load | Result |
| --- | --- |
| `full-write-rate.toml` at 250,000/s on 1 million records; `8485320a`, then `e8036adf`; 1.3% and 1.6% stolen | 12.7 and **14.4** cores, where the goal is half. Its reads now need fence checks, and the shards' time is unchanged. Disk per write fell from 7,334 to 4,801 bytes |
| `peak.toml` at 400,000/s with [256 partitions](many-partitions.md), `e8036adf` | **18.5** cores, and a read p99 of **40** ms |
| A cold failover on `d98b2e75`, with 42 s of waits for the host in 109 | The `ANY` p99 was 7.4 ms before, **196** from 2 to 12 s after the kill, and **283** during the return. **234,000** requests were refused |

## What stands in the way

1. **The disk's stalls** fail the write limits. Only fewer bytes help, and the 15 queue copies are 3.8 KB of the 5.2.
2. **Fence rounds** take about a sixth of the CPU. A round needs a majority, so it cannot have fewer than four messages, and a longer cycle raises a read p99 that is at its limit.
3. **Ten applies per write,** which are mostly cache misses, and a flat profile after that. The goal of 1.6 times per core needs 10.7 cores. Even free fence rounds would leave about 13.7.

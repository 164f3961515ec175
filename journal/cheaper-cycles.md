# Attempts at a cheaper main job

## Problem

1,000,000 operations/s take 15 to 16 server cores, and the goal is 10.7. [Earlier profiles](time-after-the-write-path.md) were flat, so I counted the messages and removed each kind in turn.

## The messages

`3d16865a` at 1,000,000/s on an idle 32-core machine, from the kernel's counters of each socket, in thousands a second:

| From a storage node | Segments with data | Bare acknowledgements | Mean bytes |
| --- | --- | --- | --- |
| To clients | 60 | 1.7 | 40,000 |
| Fence checks; as many return | 41 | 0.3 | 25 |
| Requests, replies and statuses to other sites | 28 | 20, with the streams' | 360 |
| Streams | 10 | | 7,000 |
| Appends; as many acknowledgements return | 7.5 | 0.3 | 35,000 |
| To standbys | 3.5 | 2 | 25,000 |

Of the shards' 11.4 cores, 3.8 were in the kernel: 2.7 in writes, of which about 0.8 woke the receiver, and 0.5 in reads. In user space the cache's prefetch had 0.84, array copies 0.79, LZ4 0.36, and no other method 0.2.

## Method

Whole runs cannot resolve 2%, because hosts differ by 15% and checkpoints make the load drift. So every node switched between the variants every 256 ms, by the wall clock and in a changing order.
A slot's figure is the CPU time of the shards and the queue's threads, less the median of the ten slots around it. A first attempt with slots of 1.3 s drifted by a core, and another was lost to a host that stole 34%.

Each variant had 38 slots in one run. **The host stole 4.9% and its disk stalled,** so shards were often saturated, which understates a gain. The control took 13.9 cores, and the standard errors are 0.05 to 0.09.
The earlier attempt, with 0.2% stolen, is the last column; its two controls differed by 0.19.

| Variant | Cores | TCP segments/s, thousands | Long slots, cores |
| --- | --- | --- | --- |
| The prefetch computes all addresses first, and then only loads | -0.04 | | -0.1 |
| And loads through `Unsafe` | -0.08 | | -0.1 |
| And applies take groups of 48 instead of 16 | -0.10 | | -0.2 |
| Reno instead of BBR, which paces with timers | +0.20 | -4 | -0.1 |
| Requests to other sites every 4 ms instead of 2 | +0.06 | -19 | -0.2 |
| Streams every 16 ms instead of 8 | -0.07 | -8 | |
| `TCP_QUICKACK` off | +0.02 | -1 | |
| No second write after a cycle's applies | +0.09 | -3 | |
| A queue node sleeps 0.8 ms before a sync: a fifth fewer disk operations | 0.00 | | -0.2 |
| Cycles of 1.2 ms instead of 0.8 | -0.52 | -21 | -1.0 |
| As a bound, unsafe: a fence round asks one node | -0.45 | -34 | |
| As a bound, unsafe: no fence rounds | -1.34 | -53 | |

In the same run, one node of each site had other JVM options. Its shards' time over the other node's was 0.97 with more inlining, 1.03 with less, 0.97 with `UseAVX=2`, 1.01 without loop unrolling and with compact headers, and 0.98 without a change.

**None was kept.** The longer cycle is a setting already, and costs read latency.

## Wrong guesses

- **A message costs 25 us wherever it is saved.** Dividing the kernel's time by the messages says so, but 19,000 fewer segments saved nothing measurable. My explanation is that the first system call of a cycle pays for the cold caches.
- **The prefetch does not overlap its misses.** It takes about 400 ns per key, where a loop in C on this machine takes 43 ns for one line and 120 for six, in batches of 16. I expected half a core from loops that only load, and got a tenth.
- **Fence rounds take a sixth of the CPU,** as the profiles say. Without them the job took a tenth less.

## What stands in the way

Removing all fence rounds, which no correct design can, and taking every other gain above would leave about 13 cores. Sharing a round between a node's two shards is bounded by the row with one node, 3%, and adds a wake-up.
With eight shards on a node it would save seven eighths of the fence packets, which matters [on a slow network](slow-networks.md). It is not built, and neither is one connection for both directions between two shards, which would save most bare acknowledgements.

## Where the time goes now

Cores from `schedstat`, on different hosts. [The earlier figures](earlier-performance.md) have these runs' latencies. None is of the full size.

| Operations/s | 300,000 | 500,000 | 1,000,000 | The same with 0.2.1 |
| --- | --- | --- | --- | --- |
| Build; seconds | `3d16865a`; 600 | `6316befc`; 600 | `ae90656c`; 40 | `8485320a`; 40 |
| All servers | 8.8 | 9.9 | 15.8 | 15.7 |
| [The limit](where-the-time-goes.md#how-the-limits-were-counted), at 3 us per operation | 0.9 | 1.5 | 3 | 3 |
| Shards: computing; waiting for their CPU; idle (of 20) | 6.3; 1.5; 12.2 | 7.2; 1.6; 11.2 | 11.5; 2.0; 6.5 | 12.7; 1.4; 5.9 |
| Queue nodes: fence checks | 0.9 | 0.85 | 1.0 | |
| appends and syncs | 0.9 | 0.9 | 1.2 | 1.3 |
| The optimizing compiler | 0.2 | 0.2 | 1.0 | 0.7 |
| Disk writes of storage nodes; of queue nodes, MB/s | 64; 116 | 88; 141 | 82; 267 | 147; 431 |
| TCP segments/s, thousands | 240 | 262 | 330 | 270 |

Every node applies every write, so the tail is that of single requests. At 1,000,000/s the slowest writes were in the last window, in which the disk's mean write took up to 111 ms. At 500,000/s it never took over 1 ms.

Two things in the long runs are open:

- At 500,000/s the disk's rate rose from 240 to 400 MB/s for 40 s after five minutes, with 2.5 GB of discards. I did not record whether the stores or the queue wrote that. It is about 0.3 of the 6.8 KB per write, which is all that exceeds the goal.
- At 300,000/s the queue wrote 5.5 KB per write instead of 4.0. By its threshold, a journal that slow [fills its new segments with zeros](queue-disk-use.md#the-zeros-of-new-segments) while the log grows.

In the two disturbed runs of `ae90656c` the shards were saturated and sent a tenth to a quarter of the usual fence checks. 0.2.1 failed on that host too. Whether [longer cycles](slow-networks.md) help or harm a shard that lacks CPU time was not measured.

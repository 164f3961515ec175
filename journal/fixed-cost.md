# The CPU that a lightly loaded cluster uses

All figures are from 8-core virtual machines that also ran the generator, with `peak.toml` on 100,000 records.
"Cores" are those of the storage and queue processes.

## Problem

Five sites used 5 to 6 cores at any rate ([peers](peers.md)). I expected timers and idle threads. CPU time and
wake-ups per thread, from `/proc/PID/task/*/schedstat`, showed otherwise. One run each, 25 JVMs and 10 logs:

| Cores | Idle | 20,000/s | 100,000/s |
| --- | --- | --- | --- |
| Bookies' I/O threads | 0 | 1.64 | 0.82 |
| BookKeeper's client | 0 | 1.01 | 0.49 |
| Shards | 0.23 | 1.45 | 1.98 |
| JIT compilers, still busy after minutes | 0.16 | 0.40 | 0.66 |
| The rest: ZooKeeper, collectors, timers | 0.49 | 0.56 | 0.57 |
| **Total** | **0.88** | **5.06** | **4.53** |
| Disk flushes per second | 0 | 6,300 | 2,800 |

A fifth of the traffic cost more, because it made twice as many log entries, at about 1.3 ms of CPU each. The pause
between entries grows only once items arrive faster than 1.5 per millisecond and log. Below that, nearly every item
is an entry, and 70% of the items are imports, for which no client waits.

An idle JVM takes 0.035 cores, and no timer is over 7% of the idle total. I left the timers alone: several of them set
the failover time.

## Postponed imports

An entry with only imports is now filled for 25 ms. An import is not postponed if a request waits for any record to
change (a forwarded write, a session read), if it moves a record here, if its writer waits for several sites, during
a handover, at an incomplete replica, or beyond 32 KiB.

To choose the rule, I switched it every 15 s within one run at 20,000/s:

| Rule | Flushes/s | Cores |
| --- | --- | --- |
| Before, at the start and at the end | 9,000; 7,100 | 5.6; 5.2 |
| Imports wait 8 ms | 5,600 | 5.0 |
| **25 ms** | 5,400 | 4.2 |
| 25 ms, and imports do not lengthen the pause | 6,000 | 4.4 |
| 40 ms | 5,300 | 4.4 |
| Only a longer pause: 1.5 ms per item instead of 0.67 | 6,400 | 4.6 |
| 25 ms and the longer pause | 3,500 | 3.7 |

The longer pause also saves a quarter at 50,000/s, where postponing gains nothing. But it delays clients: at 5,000/s
the p99 at the master went from 4.3 to 5.2 ms up to 7.2 to 7.9. Not kept.

Then three alternating runs of each version, each on a new cluster, with the p99 in ms:

| | Cores | Local read | At the master | Lag beyond one way |
| --- | --- | --- | --- | --- |
| 5,000/s, before | 4.1, 3.1, 4.0 | 6.6, 1.6, 2.7 | 13.9, 9.9, 13.3 | 16, 11, 15 |
| 5,000/s, after | 2.4, 2.6, 3.0 | 1.3, 1.4, 1.8 | 4.2, 4.5, 5.2 | 28, 28, 29 |
| 20,000/s, before | 5.0, 5.1, 5.0 | 13.5, 5.2, 5.0 | 22.9, 13.1, 12.7 | 25, 15, 15 |
| 20,000/s, after | 4.8, 4.6, 4.6 | 5.8, 3.8, 5.5 | 12.9, 10.2, 11.7 | 26, 26, 26 |

The gain at 20,000/s is 9%, half of what switching had suggested. The price is 11 to 14 ms of lag, whose limit is 100.
The failover gap was not measured again; no timeout changed.

My first version set a 25 ms timer for an entry's first import, and a second one for its first write. At peak load
that would have added a wake-up to most entries, so the longer wait now starts only after the usual one.

Two simulator scenarios failed after this change. They depended on the simulated client's random retries, and failed
on the old code too, for 8 and 7 of 30 seeds. With the same limits and no random retries they pass for all 30.

## Appending together

From 100,000/s up, every log appends at its full interval, and a queue node syncs once per entry. If a site's busy
leaders round their due time to a common multiple of the interval, it syncs once for several. The clock is the
monotonic one, so only leaders on one machine agree.

Two sites with four partitions at 100,000/s, switched every 15 s, four times each:

| | Flushes/s | Bookies' I/O threads | Cores | At the master, p99 | Remote write, p99 |
| --- | --- | --- | --- | --- | --- |
| Unaligned | 2,390 to 2,480 | 0.57 to 0.70 | 2.8, 2.9, 2.7, 3.0 | 10.2 to 10.6 | +20 to +21 |
| Aligned | 1,030 to 1,340 | 0.37 to 0.41 | 2.6, 2.5, 2.4, 2.5 | 10.6 to 11.0 | +18 to +19 |

Five sites at 150,000/s saturated the machine. There, disk requests fell by 22 to 30%, and the CPU did not change.

## Open

- On ext4 without a journal, each `fdatasync` of a queue node also writes the inode: 3.4 disk requests per flush, and 7%
  of the node's CPU. I suspect the modification time.
- A response of BookKeeper passes two threads before the shard, which costs 0.5 to 1 core in the first table.

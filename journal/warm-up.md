# A cold JVM as a leader

## Problem

Growing a site from 3 to 6 storage nodes [refused requests](placement.md#measurements), always in the seconds in
which the new nodes first led. A standby applies pushed entries, but never serves a client, orders a write or
forwards one. So its first requests load classes, link lambdas and run interpreted, until the client sees a backlog
and refuses calls. A restarted node has the same problem. Repeating the queue client's warm-up had not been enough.

## Options

| Option | Verdict |
| --- | --- |
| JDK 25's ahead-of-time cache | [Built later](#the-ahead-of-time-cache), and not kept |
| Send some `ANY` reads to the new standby | Not built. It changes the client's read path, and warms no write |
| Hold requests during a handover | Nothing to build: clients already retry through it. The refusals came afterwards |
| One first handover at a time | Not built. Each pause stays as long, and a multi-read waits for every one of them |
| Scratch replicas with logs in the real queue | Not built. Every start would leave logs to delete |
| A scratch cluster in the process, with logs in memory | Built |

The scratch cluster has two sites, so that forwarding, moves and imports run. It uses the real sockets, TLS, stores
and client, because the compiler discards code that meets a class it has not seen. That is why `NodeRouter` was
split from `NodeServices`. All of it runs on one thread, in turn with its client. The standby reports the warm-up in
its status, so it overlaps the copy and the 5 s that a leader waits anyway. It never delays a failover.

A node that leads anything skips it. That covers most nodes of a new cluster, and a promoted standby whose
node has other leaders. A node that leads nothing warms up once, so its later promotion is covered too.

## Measurements

One site with 3 storage nodes, 6 partitions and 400,000 records, at 30,000 operations/s of the peak mix, on
three 8-core virtual machines. Each cell lists the three machines, which ran the variants in different orders.
The figures are from the 5 s with the new nodes' first handovers, in which multi-reads were slowest.

| Scratch load | Its requests | Read p99, ms | Multi-read p99, ms |
| --- | --- | --- | --- |
| None, and no repeated queue warm-up | | 26, 34, 55 | 196, 196, 220 |
| 4 s | 23,000 to 33,000 | 8.3, 8.1, 7.8 | 89, 75, 59 |
| 10 s | 53,000 to 110,000 | 22, 13, 12 | 168, 106, 98 |

I expected more compilation to help, but 10 s was worse, probably because the handovers then come at once after three
warm-ups on one machine, while their compilers are still busy. A watchdog that sampled any shard which was late by 30 ms
found no stall on a new leader in the two timelines that I read. What remains is the fence: 45 to 70 ms on a new
node, against 25 to 40 ms on an old one. [The list of runs](failure-runs.md#changing-nodes) has the results for the whole change.

That table has every run of the last build. An earlier build, on hosts that other work shared, failed no request either,
but missed bounds in three of six runs, each with 4 to 34% of the CPU time taken by the host at times: a resize
(reads 10.0 ms, multi-reads 22.8) and two queue replacements (multi-reads 25 and 48 ms).

A restart now costs the warm-up's CPU, which could have lengthened the gap at a rejoin on a full machine. With five sites on
8 cores, 15 of 16 rejoins after a kill had a gap of at most 451 ms, and one of 824 ms. The build before had 636 ms on
one machine and 1,141 ms on a slower one; those were other machines, so this shows no loss rather than a gain.

## The ahead-of-time cache

The branch `aot-cache` (`cfc27c0`) starts storage nodes from JDK 25's cache. Its `bin/train-aot-cache` records a node that restarts as a standby
and then leads, at two sites under the main job. That takes 110 s and writes 51 MB. `AOTMode=on` ensured that the nodes used it.

The set-up above, with 100,000 records, on one machine, in three rounds with different orders. The figures are from the 10 s window with the
first handovers, so they are lower than those of 5 s. No request failed.

| New nodes | Multi-read p99, ms | Read p99, ms | Slowest read of the run, ms | CPU time stolen |
| --- | --- | --- | --- | --- |
| Cold | 57, 187, 203 | 3.7, 21, 16 | 106, 272, 270 | 0.3%, 4%, 4% |
| The cache | 63, 90, 297 | 5.7, 8.4, 42 | 123, 125, 346 | 0.8%, 0.7%, 11% |
| **The scratch cluster** | 8.8, 38, 99 | 3.8, 12, 12 | 47, 75, 135 | 0%, 5%, 9% |
| Both | 14, 42, 59 (113 in the next window) | 4.3, 11, 17 | 46, 80, 191 | 0.6%, 6%, 13% |

Seven of the twelve runs were disturbed. Among the other five, the cache is no better than a cold node, and adds nothing to the scratch cluster.
It holds linked classes and profiles, but no compiled methods, so I conclude that interpretation, not class loading, makes a new leader slow.

The cache does shorten a restart. On an idle machine, alternately, a node listened after 2.6, 2.7 and 2.7 s instead of 3.2 s three times, and was
ready after 3.7 to 3.8 s instead of 4.4 to 4.5. Its standby serves meanwhile, so that does not pay for a training cluster with each build and JDK.
The scratch cluster stays. [Commands](command-start-time.md) use such a cache.

## Mistakes

- **Two sites on one 8-core machine** had a run queue of 20 to 39, and a read p99 of 5 to 9 ms before any change. Moving
  one site to another machine cost as much in its network tunnel. Node faults now run with one site.
- **A one-site cluster pinned its nodes to four of the eight CPUs.** I took a third of the machine idle for headroom. In those
  runs the old build's worst 5 s had a read p99 of 172, 113 and 299 ms, and one run refused 130 requests. With the warm-up,
  the whole change had a multi-read p99 of 55, 28 and 63 ms instead of 142, 123 and 258, and no refusal.
- **Queue rounds inside the load's loop** blocked it, so a node sent as few as 5,000 requests. They now have their own thread.
- **Every audit after a resize idled for 75 s.** A removed node pushes a last view in which no replica is readable, and the
  client kept that as its topology after the connection had closed. Routing was not affected.

## Not done

- The scratch sites have no standby, so a node's first copy to another still loads classes: 30 and 45 ms on a busy machine.
- Reads pause while a log moves to other queue nodes, although the leader stays the same and its lease would cover
  them. That pause, 12 to 63 ms, decides the multi-read p99 of a queue replacement.
- A duration, unlike a request count, gives a starved node less warm-up. It bounds the cost on small machines.

# Overload, and data larger than memory

All figures come from 8-core virtual machines, whose speed differs by up to a factor of two and varies
between runs. Unless a table says otherwise, each figure is one run.

## Problem

At three times capacity, goodput must stay above 80% of its peak. The first run showed the opposite:
one site on the peak mix served 50,000 operations/s, but only 18,000 of an offered 100,000, with the
servers at half a core. Five-site runs fell into the same state for 15 s after any stall. There were
four separate causes. In each, a queue was bounded by size but not by time.

## 1. The client sent faster than it received

A profile of the generator was flat, so I first blamed its speed. But it read only about 30,000 replies
a second, too few to need a core. The client sets its own Netty receive allocator, and such an allocator
reads once per event loop pass unless told otherwise: 128 KB, or 55 replies, against up to 1,024 new
requests. Replies aged in the socket until their calls had timed out, and were then decoded for nothing.

| Offered to one generator thread | Good, one read per pass | Good, up to 64 reads |
| --- | --- | --- |
| 100,000/s | 17,900 | 84,700 |
| 150,000/s | 13,400 | 93,800 |

My own mistake sets the level of both columns: under `taskset` the launcher saw six cores and chose the
small machine's compiler. The collapse also happened without it.

## 2. One connection could hold a shard for too long

The test from here on: one site, both storage nodes confined to one core and the queue nodes to another,
five generator processes with 40,000 records each. One offers 20,000/s throughout, and four add a burst.
The storage core is full at 120,000/s, and larger batches then carry it to about 220,000/s.

A pass read up to 256 KB per connection, which is over 5,000 requests. Standbys took the leader for dead,
and clients took it for silent. A connection now yields after 256 frames.

| 420,000/s offered, two machines | Good/s | Failovers | Timeouts of the 20,000/s client |
| --- | --- | --- | --- |
| Before | 102,000 and 133,000 | 2 and 2 | 150,000 and 120,000 |
| 256 frames per turn | 220,000 and 216,000 | 0 and 0 | 0 and 0 |

The first machine also had the rule of section 3 in both rows. The build of the second row also
pre-touches its heaps and fills log entries for longer, so the whole gain is not this change's.

## 3. Requests queued in sockets until their deadline

The only bound was the client's 65,536 calls in flight, which at a small share of a server is more than a
timeout's worth. Options:

- The server drops old requests. It must still read and decode each one, and it knows only the deadline,
  so the survivors would all be nearly expired. Not built.
- A fixed window per connection. It refuses a harmless burst, and counts calls that wait for the WAN. Not built.
- The client measures the queue. Pings travel in order with requests, so with one every 50 ms the
  number without a pong is the age of the queue's head. A call is refused at once if that age exceeds an
  eighth of its timeout. The server pays nothing. Chosen.

A silent server adds no pings, so a failover still delays calls instead of refusing them. My first version
had no minimum, and an existing test with a 100 ms timeout was refused on a busy machine; hence 150 ms.

700,000/s offered for 30 s, three runs on each of two machines. The bursts started up to 8 s apart, so the
sums of their rates are a little high.

| | Good/s | Timeouts and unknown outcomes | The steady client is within the limits again after |
| --- | --- | --- | --- |
| Without this rule | 242,000, 224,000, 245,000 | 205,000, 632,000, 300,000 | 15, 15, 10 s |
| With it | 268,000, 244,000, 239,000 | 0, 0, 8,300 | 10, 10, 10 s |

Goodput never fell below that of any lower rate, and no process died or failed over. I expected this rule to
rescue goodput, but section 2 had done that; what it gains is that nearly every failure is an immediate,
definite refusal. Recovery is measured in 5 s steps, and probably overstated: each burst ends with an audit,
which scans every replica on the same core. Accepted requests do not keep the 5 ms limit during the overload.
The steady client's p99 was 20 to 65 ms in the first run. Five sites were not tested at three times capacity.

## 4. Misses queued for the disk until their deadline

One site, 2.5 million records (5.7 GB per storage node), `near-uniform.toml`, a 384 MiB cache and a 384 MiB
heap. Each node had 1.15 GiB resident, flat to within 10 MiB after loading, and 14 MiB in the page cache, because
reads are direct. That is 4.7 times more data than memory. The limit was measured, not enforced by a cgroup.

At 50,000/s the disk did up to 43,000 reads/s, yet goodput was 16,000: tens of thousands of calls waited for
it, most of them already expired, and collecting them took 31% of the node's CPU. A leader now refuses a miss
if the last one waited over 100 ms and 256 are waiting.

| Both storage nodes on one machine and one disk | Good/s | Errors | Read p99 | Disk reads per key accessed |
| --- | --- | --- | --- | --- |
| 20,000/s, before | 20,000 | 0 | 99 ms | 0.93 |
| 50,000/s, before | 16,100 | 68%; 4 failovers | | |
| 30,000/s, after | 30,000 | 0 | 16 ms | 0.92 |
| 50,000/s, after | 49,600 | 0.8% | 120 ms | 0.94 |

The later runs followed a restart and more compaction, which also helped. The cache holds 7% of the data, so a
miss costs one read, compaction included. The status counter `miss_count` counts lookups, two per miss.

A miss costs about 80 us of CPU in all.
With each storage node on its own machine and 2.6 million records, the first run after loading gave
38,600/s, rising to 48,000, and an offered 150,000/s gave 44,700, so overload no longer costs goodput. Each
disk did about 29,000 reads/s. Suspecting the 32 read threads, I tried 96, after a restart: 48,300 of an
offered 50,000/s, and 59,200 of 70,000/s. The default is now 96, on that one
comparison. So the rate of 50,000/s is reached, but not within the limits on errors and latency: 3% were refused.

## Every workload

Five sites on one machine, 30 s after 45 s of warm-up, with records scaled to fit. No run had a violation, an
error, a failover or a dead process. The servers alone take 5 to 6 of the 8 cores, so only `read-only` met the
latency limits.

| Workload | Rate | Local read p99 in ms |
| --- | --- | --- |
| `peak`, `many-misses`, `near-uniform` | 40,000 | 23, 17, 13 |
| `hot-key` | 30,000 | 11 |
| `many-inserts`, `many-moves` | 20,000 | 31, 10 |
| `large-records` | 500 | 7 |
| `read-only` | 200,000 | 1.7 |
| `peak`, 1,000 connections with one request each | 20,000 | 1,229 |

Two things are open. The last row has a tail of over a second that I did not explain; it includes the wait for an
idle connection (explained since, in [many-connections.md](many-connections.md)). And before the measured period, cold JVMs on so few cores make leaders miss heartbeats and be
fenced several times, which costs time but lost nothing.

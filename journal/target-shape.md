# The run in the target's shape

## Questions

One machine cannot answer these, because its disk and its loopback network are shared by all nodes.

1. At which rate do five sites of eight storage nodes saturate, and on what?
2. At 150,000 writes/s, what do a storage node's and a queue node's power loss cost?
3. Does a site that was cut off for 20 minutes catch up within 300 s?
4. Why did [the first run](first-multihost-run.md) refuse requests without a fault?

A **quarter** of that shape has the same load and data on each node: two storage nodes and three queue nodes a site, a quarter of the partitions, records and rate.
It costs a quarter as much, so it comes first, and answers what it can.

## A quarter of the shape

33 virtual machines with 112 cores, for 22 minutes: storage nodes of 5 cores with a cache of 6 GiB, 12 partitions, 10 million records and eight generators. The round trips were the benchmark's.

| Run | Result |
| --- | --- |
| `peak.toml` at 537,500/s, `5440e196`, default intervals | **15% failed**, nearly all as overloaded, with 60 failovers. No wrong answer, and a clean audit |
| The same on `c307f583`, which names each refusal's cause, with `batch_interval` 3 ms and `append_interval` 20 ms | 4 to 8% failed in the first 65 s. `client_throttle` had 93% of those, nearly all at one generator whose host stole 39%. The rest was `disk_read_queue`, at a node whose disk was 87% busy with 7,800 reads/s |
| `full-write-rate.toml` at 125,000/s with those intervals, and a cut of 178 s | 5.9 million messages behind; no copy; current **44 s** after the heal. Each node applied 183,000/s, half of them as the leader |

The verdicts of the last two were lost: I collected all machines at once, which exceeded a size limit, and released them before I noticed.

- **The machines differ more than the nodes' work does.** Hosts stole from 0 to 60%, and a machine mostly kept its share for the whole 22 minutes. A probe of 7 s finds most of the bad ones, so the larger run starts a quarter more machines and keeps the best.
- **The slow-node rule gave all leaders of three sites to one node each,** twice rightly. In the first run the rule for slow disks then moved them back to the slow machine, again and again, which made the failovers.
- One node answered 171,000 requests/s and sent 400 MB/s, on 1.9 cores of its own. The tunnel took 1.4 more, at about 80 us a packet.
- Longer intervals took only an eighth off a storage node's 17,000 packets/s, so the larger run uses the defaults.
- My wrong guess was that the [latency windows](admission.md) had refused the first run's requests. They refused almost none.

## The whole shape

116 virtual machines with 384 cores, for 58 minutes and 420 core-hours in all, the added generators included. Each site had eight storage nodes of 5 cores and four groups of three queue nodes of 2 cores, with the benchmark's round trips.
There were 16 generators of 4 cores, and 48 for the ramps. The build was `3f34f964`, without TLS. All settings were the defaults, except these:

```toml
partitions = 48
storage.threads = 3
storage.cache_size = "6GiB"
queue.retention_size = "80GiB"
queue.max_size = "110GiB"
```

The kernels had CUBIC, `tcp_slow_start_after_idle=0` and `tcp_rto_min_us=20000`. **40 million records** were as many as fit: each node ended with 21.5 GB of its 25.
I dropped the worst 11 of 51 storage machines and 5 of 21 generators after the probe. That helped less than in the quarter: hosts still stole **15% from the median storage machine and 45% from the worst**, over the whole run.
The bare exchange took 9.8 ms at the median and 118 ms at p99, so no latency here says much about Lineal.

### Where the time went

| Phase | Limit, s | Half; 90%; last, s | Storage machines: computing; sending; on disk; waiting; stolen | Why the last was last |
| --- | --- | --- | --- | --- |
| Bulk load, 281,000 rows/s | 30: 12 GB into a node at 400 MB/s | 142; 142; 143 | 18; 29; 1; 39; 11% | No tail: all shares end together |
| Scan by digests | 2.4: a node reads 1.2 GB | 18; 36; 42 | 6; 14; 0; 65; 11% | Its nodes had lost 33 to 54% |
| `full-write-rate.toml`, 150,000 writes/s and 350,000 reads/s | 1,780: the schedule | 1,786 | 20; 30; 0; 32; 15% | No tail |
| Audit by digests | 44: a node reads 22 GB at 500 MB/s | 138; 147; 150 | 17; 14; 0; 49; 13% | It includes the end of the catch-up. Later audits took 79; 100; 102 |
| Scan without saved state, record by record | | 73; 129; **300** | 5; 17; 0; 56; 20% | One page in flight for each partition, from a node that had lost 46% |

**No answer was wrong, and all ten replicas had the expected digests**, after 256 million commits and all the faults below. The limits on latency and errors were missed in every window.
A record failed to follow four consecutive writes from one site 1,325 times; I did not check that all were during the faults.

| At 150,000 writes/s, the median machine | Lineal's cores | Disk writes | Packets sent |
| --- | --- | --- | --- |
| Storage node, with 18,000 requests and 37,500 applies a second | 1.4 | 0.5 KB per apply, with the cleaner in its steady state | 18,000/s |
| Queue node, with 12 logs | 0.3 | 345 bytes per write | 4,300/s |

### The failures

| Fault at the busiest site | Result |
| --- | --- |
| A storage node is cut off and loses power, for 20 s. Three of its 12 replicas were on a volume that drops unsynced writes | No request failed in the next 5 s. The slowest write or `LATEST` read took **1.5 s**, against the goal of 1 s; 0.5 to 0.7 s also occurred without a fault. The node was ready 54 s after its start. One generator, whose own host stole 44%, had 98% of the 289,000 errors of the next 50 s |
| One queue node of each group loses power, for 20 s | 0.2% failed in the next 50 s, against 0.0 to 0.3% in other periods. Each commit then needs the slower of the remaining two |
| All 12 queue nodes lose power, for about 20 s | 19% of all requests failed until 11 s after the last had started. Nothing was lost |

### The cut

The smallest site was cut off for 1,202 s. It fell **158 million** messages behind, which is less than 180 million because it masters a tenth of the writes itself, and writes across the cut were refused.
The other sites' logs grew to 49 GB a copy. No partition took a copy.

**Half of its nodes were current after 350 s, and all after 374 s. The goal is 300 s.** The traffic ended after 285 s, so it would have taken longer still. The links' limit is 16 s, and the queue disks' 25 s.

| Since the heal | Applies a second, per node | Its shards | What limited it |
| --- | --- | --- | --- |
| 0 to 130 s | 100,000 to 130,000 | 53 to 65% busy | It also replayed its own 16 million writes to each of four sites. Its queue machines were then 45 to 68% busy, with 7 to 50% stolen. I did not isolate the wait |
| After that | 150,000 to 185,000 | 73 to 83% busy | The store, at about 14 us an apply: the delta table 20%, the key index 14%, LZ4 14%, the cleaner 10%, eviction 9% |

From the quarter's cut of 178 s I had expected 297 s. That cut was too short for the cleaner to start, and the site's own backlog ended within 22 s.

### Saturation

`peak.toml` rose to 3,200,000 operations/s within 105 s, and stayed there for 40 s. The second run followed a crash of all nodes, and had [longer cycles on a slow network](slow-networks.md),
[the later rules for handovers](jitter.md), and `append_interval` at 16 ms. Those three were not measured apart, and the hosts stole 14% and 11%. Both audits were clean.

| Offered, operations/s | Failed: first run | Second | Local read p99, ms: first | Second | Bare exchange p99: first | Second |
| --- | --- | --- | --- | --- | --- | --- |
| 590,000 | 0.16% | 0.005% | 209 | 106 | 110 | 74 |
| 880,000 | 0.28% | 0 | 253 | 114 | 139 | 68 |
| 1,230,000 | 4.1% | 0.8% | 959 | 231 | 192 | 89 |
| 1,640,000 | 9.3% | 3.3% | | 610 | 238 | 141 |
| 2,100,000 | 11% | 8.9% | | | 237 | 162 |
| **Good operations/s at the top** | **2,030,000** | **2,250,000** | | | | |
| Failovers in the run | 179 | 7 | | | | |

**The network's packet rate saturates first.** The tunnel's busiest thread took 77 to 92% of a core on the storage machines that I sampled, at 26,000 to 31,000 packets/s, while their shards were 53 to 72% busy and their disks 35 to 45%.
A machine that loses a third of its CPU time reaches that limit at half the rate, so errors begin long before the top. At least 95% of them were the client's throttle, which sees the queue in the connection.

I had expected the second build to send fewer packets at the top. It sent as many, and spent them on requests. The generators' counts imply that about 60% go to and from clients:
multi-reads reach every shard, so each of 48 generators has an active connection to each of 120 shard threads, with up to 200 packets a second each way.

## The quarter again, with six threads

The question was whether more shard threads meet the catch-up's goal, as the profile implied. 29 machines had 110 cores, for 33 minutes; the returning site's two storage nodes had 8 cores, and the others 6.
The build was `ae90656c`, which also has [applies that are 5 to 15% cheaper](uncached-apply.md). The settings were the whole shape's, with a quarter of the log and `storage.threads = 6`.
Hosts stole 8% from the median storage machine, and the bare exchange took 4.3 and 46 ms. So **three things changed together**, and each node had the whole shape's 10 million records and 37,500 writes a second.

| | Result |
| --- | --- |
| A storage node of the busiest site is cut off and killed, for 20 s. Its data was not on a volume that drops unsynced writes | No request failed, also at its return. The slowest took 713 ms at the master, and 930 ms beyond the round trip from another site |
| A cut of 1,208 s; 39.7 million messages behind | No copy. The two nodes were current after **136 and 180 s**, under traffic throughout |
| In its first 80 s | 281,000 applies a second on each node, on 4.4 and 5.1 cores. The machines were 80 to 86% busy, and the tunnel's thread 82 to 88% |
| Checks | No wrong answer, and a clean audit after 60 million commits |

**It found a new fault.** From 25 to 67 s after the heal, 80,760 writes were refused with `QUEUE_FULL`, which is half of the returning site's rate. No queue disk then held more than 16 GB, and `queue.max_size` was 28 GiB.
I suspect that the replay filled some partitions' shares of the log before a checkpoint could trim them. The probable cause was another: [bug 995](bugs/995-catch-up-refuses-local-writes.md).

## The whole shape again, with six threads

The quarter left three questions. Does the whole shape catch up 180 million messages within 300 s with six threads? Are the `QUEUE_FULL` refusals gone with the fix of bug 995? Is the write gap of a storage node's power loss under 1 s?

116 machines had 440 cores, for 39 minutes and 291 core-hours. The storage nodes had 6 cores, and those of the returning site 8. The build was `c6bc20d4`, with `storage.threads = 6`, an `append_interval` of 16 ms and 36 million records.
The other settings were the first run's. `full-write-rate.toml` ran at 575,000 operations/s, which is 172,000 writes/s, so that the other four sites would write 180 million during the cut.
I dropped 11 of 51 storage machines and 4 of 20 generators after the probe. Hosts stole 3% from the median storage machine and 26% from the worst, and the bare exchange took 3.6 and 32 ms.

**No answer was wrong, and all ten replicas had the expected digests**, after 286 million commits.

| A storage node is cut off and killed, for 20 s | Failed in the next 5 s | Slowest write at the master, ms | From another site, beyond the round trip | Ready after its start, s |
| --- | --- | --- | --- | --- |
| At the busiest site | 0 | 799 | 852 | 27 |
| At the second | 0 | 815 | 963 | 33 |
| At the third | 0 | 807 | **1,098** | 47 |

Their data was not on a volume that drops unsynced writes. In three periods of 5 s without a new fault, the slowest remote write took 216 to 631 ms beyond the round trip.
Around the third return 180,000 requests failed, all at one generator whose own host stole 24%.

**The cut measured a copy, not a replay, by my mistake.** The site was 181 million messages behind. I had kept `queue.retention_size` at 80 GiB, but it counts bytes before compression:
500 a write, against 280 on disk. So the cut needed 85 GiB, the logs were trimmed from about its 1,000th second on, and all 48 partitions took a copy. The sizing page had the same mistake.

| | Result |
| --- | --- |
| Until half of the returning nodes were current; all | 226 s; **338 s**, against the goal of 300. The traffic ended after 315 s. The links' limit is 22 s |
| The copies | Those whose end I saw took 135 to 305 s. Five partitions of one node were a minute later than all others; its machine was 57% busy, and I did not find the wait |
| The returning nodes meanwhile | 2.3 to 2.7 of their 8 cores, and 35,000 to 40,000 packets/s, which is beyond where the tunnel saturated before |
| Failed during the catch-up, from 15 s after the heal | 0.03%, nearly all of them the next row |
| `QUEUE_FULL` | **45,570 writes** within about 35 s. They began when one node handed its six partitions over for slow disk reads, and hit six generators. That fits a limit of [the fix](bugs/995-catch-up-refuses-local-writes.md): a new leader counted its predecessor's imports. There was none without a handover |

## What stands in the way

1. **Errors at 2,150,000/s.** In this shape the tunnel saturates. With [150 small nodes](full-size-five-sites.md) it did not, and slow machines caused most of the errors that remained.
2. **Slow machines hand over late,** and take their partitions back after 15 to 30 s. In the second ramp, one partition's lag still reached 57 s.
3. **The catch-up** needs 190,000 applies a second on each node. Six threads reached that in the quarter, and three did not in the whole shape. The whole shape has not replayed with six.

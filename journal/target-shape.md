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

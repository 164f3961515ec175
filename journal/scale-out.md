# What grows faster than the cluster

All runs are on virtual machines whose traffic passes through a tunnel in user space, on the machine's own
cores. Processors differ by up to a factor of two, and hosts took up to 58% of a machine's CPU time. Each
figure is one run. All used the RocksDB store of 0.1.0, and the [final results](#three-cluster-sizes) come last. [Sizing](../docs/sizing.md) is for today's store.

## One site, 40 storage nodes, 256 partitions

Five machines with four cores ran eight storage nodes each, and a sixth ran three queue nodes. That starves
cold JVMs, which makes it a good test for feedback loops and a bad one for latency. I expected trouble from
ZooKeeper and from the announcements, which are 15,600 messages a second.

The idle site never settled. After two minutes there had been 3,058 promotions, and three nodes had exited.
Two thirds of the CPU time was in a thread that I had not thought of: the client that each node embeds for
its HTTP and Redis interfaces. Any change of a replica made all 40 nodes push a topology of 10 KB to all 40
clients, and each push recomputed 256 routes from 40 views. The load delayed heartbeats, and each failover
was another change.

| Build | Idle, about 100 s after the start | Under load |
| --- | --- | --- |
| As it was | 3,058 promotions and rising; 2.1 to 2.4 cores a machine in the embedded clients | Not tried |
| Recompute only the partitions that a push changes | 683 promotions and settled; 0.05 to 0.08 cores; five nodes had exited | |
| The same, and at most one view per 1 ms per node | 1,148 promotions and settled; no exit | Not tried |
| The first fix, with the new placement code | About 900 promotions | 200,000 records did not load in 2 minutes; 50 promotions a second |
| The first fix, and paced pushes | About 700 promotions | Loaded in 27 s; 20,000 operations/s with no error or violation; 13 promotions a second |

- The exits were the embedded client's connect timeout of 5 s, to its own process. It is now 2 minutes.
- Limiting the rate of views showed no gain and would have delayed failovers, so it was dropped.
- Paced pushes rest on the client's rule that the highest epoch in any view wins. Only the node whose own
  replica changed pushes at once. The others wait 10 ms per node of the site, so a client gets about 100 of
  their pushes a second at any size. Sending differences instead would have shrunk the messages but not
  their number, and was not built.

The last row is not healthy: its read p99 was 266 ms, with 538 failovers during the run. I blame the eight
nodes per machine, because 105 nodes on their own machines had no failover in 80 s of overload, but 40 nodes
and 256 partitions were not run on 40 machines.

Still quadratic, and affordable at this size: announcements took about 0.03 cores a node, and a node has
about 170 connections. The queue nodes' maintenance thread rose from 0.1 to 0.5 cores, for three nodes, while
epochs accumulated; I did not find out why. The simulator already ran five sites, but it has one partition
and no placement, so it cannot show any of this.

## Pings

A client with any call in flight pinged all its connections every 50 ms. A thousand clients of 200 shards
would send 4 million pings a second, more than all requests. Now only a connection that awaits a reply is
pinged that often. The price is that a frozen node is noticed 150 ms after the first request to it, or
within a second, instead of in advance. I found this by counting packets, and did not time it by itself.

## The network sets the limit

Between idle machines, a bare TCP exchange of 64 and 2,300 bytes had a median of 1.3 to 2.5 ms and a p99 of
2.3 to 5.6 ms, against a limit of 5 ms for a whole read. Under load I ran that exchange beside the benchmark:

| Load | Bare exchange, median | p99 |
| --- | --- | --- |
| 25 storage nodes; two pairs of machines | 3 to 8 ms | 10 to 29 ms |
| 105 storage nodes; ten pairs | 2 to 71 ms | 7 to 169 ms |

A storage machine spent 0.6 cores in Lineal and 1.3 outside it. The tunnel's cost follows packets more than
bytes, so `storage.batch_interval = 3ms` and `replication.append_interval = 10ms` helped. Together with the
change to pings, on 25 nodes:

| | Packets sent per storage node per second | Refused |
| --- | --- | --- |
| Defaults | 9,400 | 3.2% |
| Longer intervals | 7,200 | 1.2% |

Stalls of 100 to 500 ms on the node with 24 million records looked like the product's fault. They were not
the collector (safepoints of at most 3.4 ms on five other nodes, no allocation stall on this one) or the disk
(a direct read's p99.9 was 1.9 ms). The node's receive queues were empty while up to 3.4 MB of replies waited
in a socket, 4.7% of that socket's bytes were retransmitted, and the bare exchange stalled for 270 ms too.

## What does not shrink with the cluster

- **The hottest key** takes about 5% of all reads at any size. At 2.15 million operations/s the two
  shares that had it in turn had half of all errors. [Below](#the-limit-was-between-pairs-of-machines) is why.
- **Multi-reads** lose their batching. With 10 partitions a generator sent 11,000 packets a second, and with
  42 it sent 15,500, for slightly fewer operations.
- **Appends** follow the partitions, not the writes: about 80 a second per log at a 10 ms interval, and 150
  at 6 ms. So a site should have no more partitions than shard threads.
- **A failed node's load** goes to one neighbour, because the first placement puts all its standbys there.
  After the power loss that neighbour carried twice its load, and 5 to 14% of the two partitions' requests were
  refused until the run ended. Standbys have [since been spread](placement.md#spreading-standbys).

## The limit was between pairs of machines

The first run on 120 nodes answered 1.76 million operations/s of 2.15 million. I had blamed the packet
rate. To find the cause I ran 25 storage nodes, 10 generators and a million records at 537,500
operations/s, for 20 to 30 s each and once each. Every row adds to the one above.

| Change | Refused | Packets per storage node per second, in and out | My guess |
| --- | --- | --- | --- |
| As before: 10 partitions, 2 threads, intervals of 3 and 10 ms | 3.8% | 13,500 | |
| CUBIC instead of BBR, and a minimum retransmission timeout of 20 ms | 3.6% | 14,800 | BBR's probes stall the connections. Wrong |
| 1 thread, intervals of 5 and 20 ms, the generator sends every 3 ms | 1.9% | 8,800 | Packets. A part of it |
| The generator gets the optimizing compiler and ZGC | 2.5% | 9,000 | Its pauses. Wrong, although its send delay p99 fell from up to 250 ms to 6 ms |
| The generator sends every 0.8 ms again | 2.9% | 10,600 | |
| Hot reads spread over generators, 20 partitions, `ANY` reads to standbys, a batch interval of 3 ms | 0.003% | 14,900 | |
| The generator sends every 3 ms | 0.03% | 11,900 | |

The first row lacked the delays of two sites for its first 5 s. The last but one combines four changes, and
I did not separate them.

The refusals were always in the same two or three shares, each of which stopped at about 65,000
operations/s. That looked like a limit of the generator's machine. But at 800,000 operations/s the same
generators answered 82,000. Only one connection of each could be full, and solving for it gave 26,000 replies a
second, or 60 MB/s. `ss` then showed one server socket with 3 to 4 MB unsent and a round trip of 35 to 50 ms,
beside others with 7 ms, and the tunnel between that pair of machines waiting for its receive window 61% of
the time. Later, bare streams between 336 pairs gave a median of 61 MB/s, 24 at the 10th percentile and 3 at the
least, over 1 s each and 42 at a time.

So no pair may carry much. The changes:

- **The hottest keys are read by several generators**, as they would be by application servers.
  [The benchmark's entry](distributed-benchmark.md#hot-keys) has the price.
- **Two partitions per generator**, on different nodes, halve each pair's traffic. With one thread per node,
  four partitions need no more connections than one, and a failed node's load goes to four others.
- **`ANY` reads go to a standby whose backlog is shorter** than the leader's. Before, the client refused them
  while the standby was idle. Alternating between the replicas all the time was not built: it would double
  the busy connections, and the standby's cache would have to hold the hot set too. Its gain alone was not measured.
- **The generator sends no more often than the servers poll.** That saved 15 and 20% of the packets.

With these, on top of `1c9ed79`, 120 nodes answered 2.10 million operations/s, with 2.5% refused and no failover. What is left
follows the hottest key, whose machine sent 170 to 212 MB/s, and a few pairs that stay slow. At 1.3 million
operations/s one generator had over half of the refusals, and at 800,000 they were 0.006%. An initial
scan of the same amount took one generator 28 s and another 88 s. More bandwidth per pair cannot be had
on these machines, so I did not try further.

The smaller sizes ran afterwards, side by side, on machines of the large cluster. I left out some that had
lost much CPU time to their hosts, which favours the smaller sizes.

Rejected for these machines: larger batches of multi-reads, since each connection gets only 100 of their
keys a second; and more cores per node, since a node's tunnel is one thread.

## Power loss at 120 nodes

| | Before | Now, at the peak | Now, at 1.3 million operations/s |
| --- | --- | --- | --- |
| Nodes that take the load | 1 | 4 | 4 |
| Fence | | 40 to 91 ms | 55 to 208 ms |
| Slowest local read | 1.5 s | 0.70 to 0.97 s in three partitions | 0.78 to 1.11 s |
| Refused afterwards, by the generators of those partitions | 5 to 14% | Under 1% for two; the other two were overloaded before the loss | 0.03% |

The goal of 1 s is still missed. The fixed part is 300 ms of suspicion and 150 ms of lease; then come the
fence and the requests that piled up. The same four generators had seen reads of 137 to 451 ms in the minute
before, with no fault. A shorter suspicion timeout would meet the goal on paper, but the
bulk load already caused failovers on machines whose host took half of their CPU time, so I kept the default.

At the peak I chose a bad moment: the hot set had moved 16 s earlier, and one of the four generators was already
refusing 80% of its requests, with a replication lag of 6 s. That run shows that nothing is lost, and little about the outage.

## Three cluster sizes

`workloads/peak.toml` at five sites, with round trips of 60 to 150 ms and one run per size. Every node and
generator has a virtual machine of its own: 3 cores and 12 GiB for a node, 4 cores for a generator.
Their network is a tunnel in user space, which took twice the CPU of a storage node's own process. Processors
differ by up to a factor of two, and are shared with other tenants.

```toml
partitions = 84   # four for each storage node of a site
storage.threads = 1
storage.cache_size = "8GiB"
storage.batch_interval = "3ms"
replication.append_interval = "20ms"
replication.imports = "reference"
```

```text
sysctl -w net.ipv4.tcp_congestion_control=cubic net.ipv4.tcp_rto_min_us=20000 net.ipv4.tcp_slow_start_after_idle=0
bin/lineal server --config lineal.toml --node NAME
bin/lineal bench --config lineal.toml --records 25000000 --rate 2150000 --warmup 40 --duration 130 \
  --run large --share I/42 --result I.json
bin/lineal bench merge *.json
```

| Storage + queue nodes | 15 + 15 | 40 + 15 | 105 + 15 |
| --- | --- | --- | --- |
| Partitions; generators | 12; 6 | 32; 16 | 84; 42 |
| Records | 3.6 million | 9.5 million | 25 million |
| Load time, slowest generator | 105 s | 137 s | 191 s |
| Offered operations/s | 307,000 | 819,000 | 2,150,000 |
| Good operations/s | 307,000 | 816,000 | 2,096,000 |
| Refused or timed out | 0 | 0.4% | 2.5% |
| Good per storage node, against the smallest | 100% | 99.6% | 97.5% |
| Local read, median; p99 | 9; 35 ms | 14; 161 ms | 41 ms; refused |
| Bare TCP exchange during the run, median; p99 | 3; 11 ms | 4; 29 ms | 10; 69 ms |
| Cores of storage + queue processes | 9.2 + 2.7 | 24 + 4.3 | 62 + 6.5 |
| Measured period | 60 s | 60 s | the 90 s before a power loss |
| Violations | 0 | 0 | 0 |

Each size was offered the same rate per storage node, so this does not compare their highest rates.
**No size met the latency limits, and only the smallest met the limit on errors.** The network sets both:

- A bare TCP exchange between idle machines had a p99 of 2 to 6 ms, against the read limit of 5 ms.
- A bare TCP stream between two machines carried 61 MB/s at the median, and 24 MB/s or less for a tenth of 336 pairs.
- The machine with the hottest key sent 170 to 212 MB/s, while its storage process used at most 0.85 cores.

The long intervals above save packets, and are too long for those limits themselves. The largest cluster also ran at lower rates:

| Offered operations/s | Period | Refused | Local read p99 | Bare exchange p99 |
| --- | --- | --- | --- | --- |
| 1,300,000 | 60 s | 0.07% | 47 to 79 ms | 33 ms |
| 800,000 | 45 s, without the final audit | 0.006%, within the limit of 0.01% | 39 to 56 ms | 25 ms |

The read p99 there is the median generator's, for each 5 s. [Above](#the-limit-was-between-pairs-of-machines) is the evidence.

### Power loss in these runs

Twice, a storage machine of the largest cluster was cut off and lost power and its unsynced writes. It was
restarted about 10 s later. Its four partitions moved to four different nodes.

| Operations/s | 1,300,000 | 2,150,000 |
| --- | --- | --- |
| Until all four had new leaders, from the start of the cut | At most 1.3 s | At most 1.1 s |
| Slowest local read, per partition | 0.78, 0.94, 1.00, **1.11 s** | 0.70, 0.77, 0.97 s; one was overloaded before |
| Slowest request of any kind, beyond its round trip | **1.24 s** | **1.39 s** in those three; the fourth had timeouts before and after |
| Refused in the 4 s around the loss | 33 of 496,000 requests to those partitions' generators | Not separable from the overload |
| Lost or wrong, in 25 million keys at all ten replicas | Nothing | Nothing |

The goal is 1 s. At the lower rate, the slowest read of a second without a fault took 0.4 s at the median.
Applying the cut took up to 2 s, so its exact time is not known. The node of the second column had copied its
partitions and led them again 64 s after its start.

## One node with 24 million records

Measured on the RocksDB store of 0.1.0, with one site, one replica, six partitions and one queue node. The storage machine had 8 cores,
32 GiB of memory and 24 GB of free disk. That disk cannot hold 24 million half-compressible records, so these
are 80% compressible and take 12 GB. The cache of 24 GiB holds about 40% of them.

```text
bin/lineal server --config lineal.toml --node NAME --set storage.threads=3 --set storage.cache_size=24GiB
bin/lineal bench --config lineal.toml --workload workloads/one-node.toml --rate 30000
```

| Measure | Result |
| --- | --- |
| Load | 656 s |
| Good operations/s, of 21,000 reads/s and 9,000 writes/s | 30,000 with no error. A second run after the restart: 29,500, with 1.5% refused and no violation in its audit |
| Local read p99 of each 5 s | 7 to 213 ms in the first run. The limit of 5 ms was missed; in the second, bare round trips stalled for up to 270 ms |
| Storage process | 2.7 cores, 26 GB resident, 57 MB/s read from disk |
| From `kill -9` until it is ready | 26.6 s, of which 22 s replay 410 MB of log; writes succeeded at 27.3 s |

The restart followed the first run's traffic, ran without load, and ended that run's audit. Replay grows with the write rate, so twice this rate
would probably exceed 30 s. With two replicas, the standby serves meanwhile.

## Costs of 0.1.0

From runs on 120 nodes, by the nodes' counters and `/proc`. They used [imports by reference](../docs/guarantees.md#imports-by-reference).
With the default, by value, each site has the whole `Log` row, and the queue nodes' disk writes grow likewise.

| Cost | Amount |
| --- | --- |
| Storage CPU | 30 cores per million operations/s, at 0.6 cores a node |
| Queue CPU | 0.15 ms per append and queue node |
| Memory | 3.1 KB per stored record, heaps included |
| Disk space | 1.2 KB per stored record that is half compressible |
| Disk writes | 8.3 KB per write on storage nodes and 1.7 KB on queue nodes, over all sites |
| Log | 560 bytes per write before compression, over all sites |
| WAN | 2.3 KB per write, over all links, forwarded reads included |
| Client traffic | 2.6 KB per operation |

With every record cached, these costs put the target at 34 storage nodes of 8 cores and 128 GiB, and 6 queue nodes, for each site: 200 nodes.
A storage node would have held 23.5 million records in 73 GB. That led to [the log-structured store](log-structured-store.md).

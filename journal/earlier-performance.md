# Earlier performance figures

These are the runs of 0.1.0, 0.2.0 and development builds of 0.3.0, as the manual gave them. [The manual](../docs/performance.md) has the current ones.
All nodes, the WAN proxy and the generator shared one virtual machine with one disk. Figures in bold missed their goal of that time.

## Ten minutes with early builds of 0.3.0

At that time, the highest rate that had met every latency and error limit for 10 minutes was **500,000 operations/s**. No rate between that and 700,000 was tried.
These are single runs on different hosts, of five sites with 4 partitions on 32 vCPUs, with default settings, pinned and without TLS:

```text
bin/lineal cluster start --directory D
bin/lineal bench --directory D --workload workloads/peak.toml --rate 500000 --warmup 50
```

| Operations/s | 300,000 | 500,000 | 700,000 |
| --- | --- | --- | --- |
| Build | `3d16865a` | `6316befc` | `b7196acd` |
| 10 s windows within every limit; 57 of 60 must be | 57 | 59 | **33** |
| Server cores | 8.8 | 9.9 | 12.1 |
| Operations/s per server core | **34,000** | **50,800** | **58,000** |
| Local read p99; p99.9, ms | 2.3; 4 | 2.6; 4 | 3.0; 8 |
| Multi-read p99, ms | 2.9 | 3.4 | 4.9 |
| Write at the master: median; p99, ms | 4.3; 11 | 4.6; 11 | 5.4; **156** |
| Remote read; remote write; lag: p99 beyond the network's delay, ms | 13; 26; 15 | 14; 25; 15 | **65; 500; 389** |
| Failed requests | 0 | 0 | 0.004% |
| Disk per write, at all sites together, KB; the goal is 6.5 | **8.9** | **6.8** | **6.8** |
| Wrong answers | 0 | 0 | 0 |
| CPU time stolen, % | 0 | 0 | 0.1 |

From about 300 MB/s on, the disk of these machines stalls about twice a minute, also under a program that only writes files. [The journal](time-after-the-write-path.md) has that measurement, and shows where the time goes.

## An early build of 0.3.0 against 0.2.1

The same cluster with `--records 1000000 --rate 1000000 --warmup 60 --duration 40`, in three alternating runs of `8485320a` and `ae90656c`.
**Only the first pair was undisturbed.** The second run of 0.2.1 was stopped in its warm-up, in which it was already refusing requests.

| | 0.2.1 | 0.3.0 |
| --- | --- | --- |
| CPU time stolen, % | 0.4; 5; 1.8 | 0.7; 3.8; 1.1 |
| Within every limit | **No; stopped; no** | **No; no; no** |
| Failed requests | 0; stopped; **26%** | 0; **19%; 6.1%** |
| Local read p99, ms | **158; stopped; failed** | **6.1; failed; failed** |
| Write p99 at the master, ms | **230; stopped; failed** | **89; failed; failed** |
| Operations/s per server core | **63,900; stopped; 37,500** | **63,400; 39,300; 45,600** |
| Disk per write, at all sites together, KB | 8.4; stopped; 9.8 | 5.2; 5.2; 4.8 |
| WAN per write, KB | 2.2; stopped; 3.2 | 1.1; 2.0; 1.5 |
| Wrong answers | 0; stopped; 0 | 0 |

In the undisturbed pair both serve as much per core, where the goal is 1.6 times. [Three undisturbed pairs](time-after-the-write-path.md#at-1000000-operationss) with an earlier build gave 1.05 times.

From disk, one site with 6 million records of `dense-site.toml`, 4 partitions and caches of 1,181 MiB met every limit at 190,000 operations/s, with 55,200 per core. That is one run of 40 s, of `d24ec6af`.

**The figures below are of 0.2.0 or earlier, except those of overload and of the bulk load.**

## The main job

On 32 vCPUs, pinned, without TLS, and with imports by reference, because the fifteen queue nodes share one disk. Only 0.1.0 and 0.2.0 have that mode; [see its effect](#imports-by-value):

```text
bin/lineal cluster start --directory D --set replication.imports=reference
bin/lineal bench --directory D --workload workloads/peak.toml --rate 1000000 --warmup 50 --duration 30
```

| Three alternating runs at 1,000,000 operations/s; at most 0.3% stolen | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| Operations/s per server core | 69,900; 72,200; 70,900 | **75,900; 75,600; 84,000** |
| Failed requests | 0 | 0 |
| Local read p99, ms | 4.6; 3.3; 4.4 | 4.8; 4.7; 4.2 |
| Write p99, ms | 14; 14; **56** | **21; 43**; 13 |
| 10 s windows within every limit, of 3 | **2**; 3; **2** | **1; 2**; 3 |
| Disk per write, at all sites together, KB | 5.7 to 5.9 | 2.5 to 3.8 |
| Disk per stored record, KB | 0.6 to 0.7 | 1.1 to 1.2 |

By the medians, that is 1.07 times as much per core as 0.1.0, where the goal is 1.5. [No single part](main-job-cpu.md) takes most of the CPU.
**One run in three of each build met the limits.** None had a wrong answer.

### Ten minutes at 1,500,000 operations/s

The same commands with `--rate 1500000`, and the default warm-up and duration. **All three runs were disturbed, and all failed. No rate has passed for 10 minutes with 0.2.0.**

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| CPU time stolen | 7.6% | 51% | 41% |
| Good operations/s | **1,469,000** | **818,000** | **1,022,000** |
| The same per server core | 94,000 | 71,300 | 79,200 |
| Requests that failed or were not sent | **2.1%** | **45%** | **32%** |
| 10 s windows within every limit, of 60 | **1** | **0** | **0** |
| Growth of memory, and of disk use, in the last third | 1.3%, 1.7% | 1.2%, 4.6% | 1.1%, -1.1% |

None had a wrong answer or a failover. In the first, the busiest shards used 91% of their CPUs and the busiest generator threads 85%, which leaves little room for a read p99 of 5 ms.

## Other loads on 32 vCPUs

One run each, unless stated, of builds before the purge and the diagnosis of requests.

| Load | Result |
| --- | --- |
| The main job with `--records 600000` | Within every limit, at 90,800 operations/s per core |
| A burst of 3,000,000/s; 20% stolen | 1.27 to 1.86 million good operations/s |
| Imports by value, the default, at 400,000/s | The cluster kept up |
| The same at 1,000,000/s; 0.2% stolen | **Collapsed**, and did not recover during the run: 809,000 good operations/s, 19% failed, 5 failovers. The five sites need 500 to 660 MiB/s of their one disk |
| `--fault kill-storage` at 700,000/s | No request failed, the write gap was 768 ms, and the next 10 s window met every limit. **Three of four windows failed** while the node rejoined |
| `--connections 1000 --rate 100000 --records 200000 --warmup 30 --duration 25`, not pinned; [three runs](log-structured-store.md#a-third-alternation) alternating with 0.1.0; at most 0.3% stolen | Within every limit, on **7.7 to 8.3** server cores against about 10, and roughly **4.0 to 4.4** in the generator against 4.6 to 6.0. The goal is half of each |
| `contended-keys.toml` at 300,000/s; 1.6% stolen | Within every limit |
| `one-counter.toml` at 1,000/s: five sites each increment one counter 200 times a second | The p99 was the round trip plus 14 ms. The goal is 40 |

## On 8 vCPUs

Nothing is pinned, and settings are a local cluster's defaults unless stated. The 25 JVMs of five sites compete for these cores, so such runs
compare CPU costs, but rarely meet the latency limits at any rate. Rates do not carry over to larger machines.

### Imports by value

`peak.toml` with `--records 100000 --rate 300000 --warmup 130 --duration 20`, alternately:

| | By value | By reference |
| --- | --- | --- |
| Operations/s per server core | 58,300; 57,600; 46,700 | 60,800; 57,400; 57,000 |
| CPU time stolen | 1.2%; 0.2%; 7.5% | 0.7%; 1.5%; 0.2% |
| Disk bytes per write | 5.9 to 8.6 KB | 3.2 to 3.4 KB |

In the two pairs that held the rate, by value served 0.96 and 1.00 times as much per core. The goal is 0.9. The run with 7.5% stolen answered only 251,000 a second.

### Production settings

By value, with `--secure`, on `peak.toml` with `--records 100000 --duration 30`:

| Cluster | Highest rate within every limit |
| --- | --- |
| Five sites | **None.** At 5,000/s, with 0.4% stolen, the limits held over the run but failed in one window of three |
| One site, with `--partitions 4 --set storage.threads=2` and no remote requests | 200,000/s on 2.5 server cores, in **one of two** undisturbed runs. The other had a local read p99 of 11.6 ms. At 300,000/s the generator fell behind |

### Uneven traffic

Three runs each of 20 to 30 s, on clusters that had run for 2 to 6 minutes, with up to 5.7% stolen. Nothing was tuned on these workloads. No request failed,
and **no run met the limits**. The last row is the main job on the same clusters.

| Workload | Rate | Server cores | p99, ms: local read | At the master | Remote write, beyond the round trip |
| --- | --- | --- | --- | --- | --- |
| `shared-accounts.toml` | 30,000 | 4.4 to 4.7 | **11; 37; 20** | 19; **62; 32** | 35; **116; 56** |
| The same with 0.1.0, alternately | 30,000 | 5.4 to 6.0 | **33; 35; 27** | **61; 65; 46** | **116; 108; 76** |
| `viral-posts.toml` | 60,000 | 4.6 to 5.1 | **8.5; 41; 19** | 18; **63; 31** | 34; **101; 56** |
| `peak.toml` | 30,000 | 4.1 to 4.2 | **6.1; 13; 6.8** | 14; **23**; 15 | 26; **40.4**; 28 |

### Overload

One run of `d24ec6af` on 32 vCPUs: one site with two storage nodes of one thread each, and 50,000 records of 2 KB. Each row lasts 3 to 5 s, and omits the first 1 to 3 s of its load, in which requests [wait longer](../docs/protocol.md#overload).
Latencies are p99 in ms, for `ANY` reads, `LATEST` reads and updates. No write of a Java client had an unknown outcome.

| Offered per second: 70%, 23% and 7% | Served, thousands | Latency |
| --- | --- | --- |
| 490,000 | 343; 112; 34 | 2.5; 3.9; 13 |
| 1,050,000 | 599; 196; 59 | 40; 45; 54 |
| 2,100,000 | 626; 205; 62 | 60; 67; 76 |
| 5,600,000, of which the generator sent only a part, and late | 657; 210; 63 | 299; 303; 309 |

Since the client [tolerates jitter](jitter.md), requests wait up to 1 s in the first 3 s of an overload. A later run, of `982ccde9` at 1,000,000 offered, had an `ANY` p99 of 142 ms after that.

| Beside a client with 62,000 operations/s | Served per second | That client's latency alone | Beside it |
| --- | --- | --- | --- |
| 400,000 offered updates/s | 191,000 | 2.9; 3.2; 12 | 9.4; 15; 33 |
| 5,000 offered reads/s of 1 MB | About 1,000 | 3.2; 3.6; 11 | 5.0; 6.3; 40 |

1,000 Redis connections with pipelines of 200 writes got 93,000 writes/s, and 20 such connections 109,000 to 122,000. The [journal](admission.md) has the earlier figures, and runs with a slow disk.

### A catch-up at 1 Gbit/s

One of three sites copies 1.1 GB after a cut. Three alternating runs each, on 8 vCPUs. [Failures](failure-runs.md#sites) has runs on several machines.

```text
bin/lineal cluster start --directory D --sites 3 --storage-nodes 1 --queue-nodes 1 --partitions 4 \
  --set queue.retention_size=128MB --set storage.threads=2 --set storage.cache_size=2GiB
bin/lineal cluster link --directory D us-west eu-west --bandwidth 62500000      # and from us-east
bin/lineal bench --directory D --workload workloads/three-sites.toml --rate 20000 --warmup 20 --duration 95 \
  --fault cut-site --fault-duration 65s
```

| | Goal | 0.1.0 | 0.2.0 |
| --- | --- | --- | --- |
| CPU time that the host stole | | 20%; 16%; 15% | 18%; 17%; 26% |
| Local read p99 at the other sites, ms | 10 | **22; 22; 25** | **18; 29; 40** |
| Write p99 there, ms | 40 | 39; **40.4; 41** | 35; **46; 66** |
| Lag p99 there, the returning site's writes included, ms | | 51; 51; 61 | 360; 340; 631 |
| Use of the links | 80% | 85%; 85%; 84% | **79%; 79%; 72%** |
| From the heal until all replicas are current, s | | 10.4; 10.4; 10.7 | 11.3; 11.4; 12.5 |

After a cut, this version takes about four round trips to find a link's capacity, so that a slow link does not starve requests. The returning site's writes wait for that.
The read and write p99 are [mostly waits for a CPU](catch-up-pacing.md#the-p99-at-the-other-sites), which all three sites share here.

### Import

A [bulk load](../docs/bulk-load.md) by `bench` put 2 million records of 2 KB into five new sites on 32 vCPUs and one disk in 35.2 s: **56,800 rows/s**, where writes gave 20,200. Each is one run, from cold JVMs.

The table has `lineal import` without `--bulk`, of 2 KB JSON rows into a new cluster, start-up included. Each figure is one run, with under 1% stolen.

| Cluster | Rows | Rows/s |
| --- | --- | --- |
| Five sites on 32 vCPUs, pinned, by reference; up to 3% stolen | 2,000,000 | **31,300**; about 55,000 once warm, until the disk stalls at 950 MiB/s |
| The same by value, stopped after 70 s | 1,405,000 | **20,000** |
| Five sites; the machine is full | 400,000 | 7,700; 6,600; 8,000 |
| `--sites 2 --storage-nodes 1 --queue-nodes 1 --partitions 4`, two threads per node, a cache of 2,300 MiB, by reference | 900,000 | 34,300; 35,100; 31,900 |

## From disk

On 32 vCPUs: three alternating runs of each build, with at most 0.05% stolen. Those of 0.2.0 are of `7ea9093a`; a later build, [on 8 vCPUs](speed-measurements.md#after-the-fixes-for-overload-and-takeovers), served 1.8 times as much per core as 0.1.0.

| From disk: [2 million records of `dense-site.toml`](rocksdb-at-its-best.md#measurements), 80,000 operations/s for 40 s | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| Operations/s per server core | 9,000; 9,100; 8,400 | 25,000; 28,400; 26,400 |
| Local read p99, ms | **5.1; 5.1; 8.3** | 2.8; 2.2; 2.4 |
| Write p99, ms | **22; 23; 35** | 11; 11; 11 |
| Disk bytes per write | 12,500 to 12,900 | 3,900 |
| Runs within every limit | **0** | **2**; the first failed one window, and refused 88 requests |

These runs are too short for a steady state of cleaning.

## The whole density

One site with two storage nodes and 16 million records, on 32 vCPUs, pinned and without TLS. Each node may use 4.5 GiB.
Two undisturbed runs of 30 minutes had no violation. **Both missed the limits**, worst in the seconds after each shift of the hot set, when
[the shared disk is saturated](hot-set-shift.md).

```text
JAVA_TOOL_OPTIONS=-Xmx1g bin/lineal cluster start --directory D --sites 1 --partitions 8 --set storage.threads=4 \
  --set storage.cache_size=3150MiB --set storage.batch_interval=500us --set replication.history_size=128MiB
bin/lineal bench --directory D --workload workloads/dense-site.toml --rate 190000 --warmup 45 --duration 1800 --memory-cap 4608MiB
```

| | Target | Run 1 | Run 2 |
| --- | --- | --- | --- |
| CPU time stolen | | 0.25% | 0.75% |
| Good operations/s per server core, at 190,000/s | 40,000 | **39,750** | **36,500** |
| Refused requests | 0.01% | 0 | 0.007% |
| Local read p99, p99.9, ms | 5, 25 | 4.5, **32** | **8.2, 64** |
| Multi-read p99; write p99 | 10; 20 | 7.8; 14.5 | **37; 20.7** |
| 10 s windows within every limit | 171 of 180 | **148** | **109** |
| Disk reads per operation | | 0.27 | 0.28 |
| Disk bytes per write, for both replicas and the queue | 6,000 | 5,315 | 5,433 |
| Index bytes per record | 48 | 35.9 | 36.0 |
| Disk space over live records | 1.6 | 1.13 | 1.13 |
| A node's peak memory, MiB | 4,608 | 4,409 | 4,407 |

Loading took 153 s.

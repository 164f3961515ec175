# Measuring the speed goals

The goals were 1.5 times the operations per core of 0.1.0, a higher rate, and lower costs for uneven traffic, many connections, TLS and imports.
Most are missed. [The manual](../docs/performance.md) has the current figures; this entry has the runs behind them. No run on 8 vCPUs had a wrong answer.

## On 32 vCPUs

Five sites, 2 million records, 1,000,000 operations/s for 150 s, by reference and pinned. The new build was shortly after "Overlap checkpoints, and write the oldest changes first".

| Pair | 0.1.0, per server core | New build | Ratio |
| --- | --- | --- | --- |
| 1 | 68,000; 17% stolen | 77,500; 16% stolen | 1.14 |
| 2, undisturbed | 70,500; 7 of 15 windows | 81,100; passed, with 15 of 15 windows, a read p99 of 3.8 ms and a write p99 of 12 ms | 1.15 |
| 3 | 69,600 | 75,300; 28% stolen, 1.3% refused | 1.08 |

Disk writes per write fell from 4.5 to 2.9 KB, and disk space per record rose from 1.19 to 1.83 KB. [The profile](main-job-cpu.md) says why the ratio is not 1.5.
The single runs of that build are [among the earlier figures](earlier-performance.md#other-loads-on-32-vcpus). By value it collapsed at this rate, on a disk that all five sites share.

## On 8 vCPUs

Each series had a virtual machine (AMD EPYC, 32 GB) to itself, and ran `f9ac18c9`. With a local cluster's defaults, a storage node has one shard thread and a heap of about 530 MB.

### Valkey, and imports by value

`peak.toml` with 100,000 records. Each cycle ran the columns from left to right, each on new servers. Lineal had 130 s of warm-up before its first rate and 20 s before the second; Valkey had 12 s.
Cells are good operations/s per server core over 20 s, with the good rate in thousands where it fell short by over 0.1%, and the stolen share.

| Cycle | Rate | By value | Valkey, at 200,000 and 300,000 | By reference | 0.1.0, by reference |
| --- | --- | --- | --- | --- | --- |
| 1 | 300,000 | 58,300; 1.2% | 49,500 (180); 0.1% | 60,800; 0.7% | 56,500; 3.2% |
| | 400,000 | 74,900; 1.1% | 54,500 (204); 0.2% | 77,000; 0.5% | 73,200 (395); 1.4% |
| 2 | 300,000 | 57,600; 0.2% | 42,100 (151); 1.8% | 57,400; 1.5% | 51,800; 0.1% |
| | 400,000 | 72,700 (386); 0.5% | 46,700 (171); 0.9% | 68,600 (353); 0.9% | 70,900; 0.1% |
| 3 | 300,000 | 46,700 (251); 7.5% | 41,700 (143); 4.5% | 57,000; 0.2% | 54,900; 0.7% |
| | 400,000 | 55,900 (285); 5.0% | 49,500 (178); 0.7% | 74,700 (395); 0.1% | 68,000 (379); 0.2% |

- At the higher rates, the medians over Valkey's are 1.47 by value, 1.51 by reference, and **1.43 for 0.1.0**. So the rise from [0.95](peers.md) is nearly all method, not code:
  that figure was taken at 300,000/s, where the ratio is now 1.16, and Lineal's cost hardly depends on the rate.
- Both systems are saturated there, with a p99 of 0.3 s or more. Valkey's adapter refused 32 to 43% of the requests, so its mix is not exactly the workload's.
- By reference against 0.1.0 at 300,000/s, the ratios are 1.08, 1.11 and 1.04, which agrees with the larger machine.
- I restarted the series after a first attempt with 60 s of warm-up. It gave 43,100 by value and 43,500 by reference at 200,000/s, 60,200 by value at 300,000/s,
  and 31,300, 40,900 and 45,200 for Valkey at 100,000, 150,000 and 200,000/s, with 1 to 4% stolen. The longer warm-up gained nothing: compilers still used 0.2 to 0.7 cores after it.

### Uneven traffic

Each new cluster ran the rows in order, the first after 120 s of warm-up. 0.1.0 has no increments, so it cannot run `viral-posts.toml`. No request failed. The last run of 0.1.0 had three failovers.

| Workload and rate | Stolen, % | Server cores | p99, ms: local read | At the master | Caught in a move |
| --- | --- | --- | --- | --- | --- |
| `shared-accounts.toml`, 30,000 | 0.05; 4.6; 5.3 | 4.4; 4.6; 4.7 | 11; 37; 20 | 19; 62; 32 | 11; 72; 33 |
| `viral-posts.toml`, 30,000 | 0.6; 5.3; 0.04 | 4.5; 4.8; 5.2 | 10; 27; 21 | 19; 44; 33 | 22; 56; 101 |
| `peak.toml`, 30,000 | 0.8; 3.9; 0.04 | 4.1; 4.2; 4.2 | 6.1; 13; 6.8 | 14; 23; 15 | 0 |
| `viral-posts.toml`, 60,000 | 0.1; 5.7; 1.5 | 4.6; 5.0; 5.1 | 8.5; 41; 19 | 18; 63; 31 | 23; 51; 71 |
| 0.1.0: `shared-accounts.toml`, 30,000 | 0.1; 3.8; 0.8 | 6.0; 5.7; 5.4 | 33; 35; 27 | 61; 65; 46 | 214; 208; 224 |

The main job misses the limits on these clusters too, so the runs do not show whether the uneven workloads would pass on a machine with idle cores.
A profile of a shard under `viral-posts.toml` had 37% of its samples in socket calls and `epoll`, and no method of ours over 1%. I changed nothing.

An earlier cluster had 75 s of warm-up. At 30,000/s its read p99 was 24 ms for `viral-posts.toml` and 15 ms for `shared-accounts.toml`. At 100,000/s, with 5 to 7% stolen,
the second had 297 ms and no failed request, and the first answered 78,900 a second, with 16 failovers.

### Overload replaces leaders

Each of those 16 was logged as "does not reach sites that another replica of its site reaches", and so were this build's failovers in [the overloaded imports](import-speed.md#a-window-that-follows-the-latency) whose logs I read.
A site counts as reached for 650 ms after a reply to a ping. By the code, a leader's pings share a thread and a connection with its forwarded requests, and a standby's do not.
So I infer that a leader whose queues are that long looks cut off beside its standby, which takes over, and gets the same load. 254,000 writes of that run had an unknown outcome.

This was [later reproduced and fixed](forwarded-overload.md). The shared connection was the cause, and the shared thread was not.

### Production settings

By value and with TLS, 100,000 records, 30 s each. No run passed but the one marked.

| Cluster | Rate, in order | Stolen, % | Server cores | Local read p99, ms |
| --- | --- | --- | --- | --- |
| Five sites, 75 s of warm-up | 50,000; 100,000 | 4.6; 4.8 | 5.8; 5.7 | 85; 1,008 |
| Five sites, 150 s | 20,000; 10,000; 5,000 | 2.2; 1.6; 0.4 | 5.4; 4.9; 3.8 | 24; 15; 4.6 |
| One site, 70 s | 200,000; 300,000; 400,000; 500,000 | 0.1; 1.7; 1.7; 0.7 | 2.5; 3.0; 3.6; 3.8 | 3.3, passed; 52; 125; 438 |
| One site, 70 s | 200,000; 300,000; 200,000 | 2.3; 0.9; 0.6 | 2.8; 3.1; 2.7 | 11.6; 319; 11.6 |

The first cluster then answered about 147,000 of 200,000 a second, under a profiler. At one site from 300,000/s, nearly all of the latency is the generator's delay in sending:
it has one thread per 180,000 operations/s, and with TLS its process used 90 to 98% of that many cores. So those runs do not show the servers' limit.

### The catch-up

Six alternating runs with two storage nodes and three queue nodes per site, and 0.1 to 5.2% stolen:

| | 0.1.0 | The new build, before the slow start |
| --- | --- | --- |
| Local read p99 at the other sites, ms | 48; 41; 25 | 35; 28; 48 |
| Write p99 there, ms | 74; 72; 50 | 55; 45; 90 |
| Lag p99 there, ms | 99; 105; 64 | 1,556; 1,524; 1,466 |
| Use of the links | 76%; 72%; 84% | 69%; 68%; 64% |
| From the heal until current, s | 11.8; 12.6; 10.6 | 13.2; 13.3; 14.2 |

Before the cut, the new build's read p99 was already 13, 9.5 and 6.7 ms, and that of 0.1.0 15, 2.4 and 1.8 ms.

- I expected the receiver's work on the shared cores to be the cause. So three more runs had 90 s of warm-up, the receiver on three CPUs, and everything else on five.
  They were worse: a read p99 of 31, 64 and 58 ms, from 16, 13 and 27 before the cut, with 0.3 to 1.5% stolen. Five CPUs are too few for the rest, so this neither confirms nor refutes the guess.
- **The lag and the use of the links are worse than in 0.1.0.** I infer that [the congestion window](catch-up-pacing.md#a-window-from-the-round-trip), which starts small after a cut, causes both:
  the lag at the other sites includes the writes of the returning site, which wait behind its own backlog. I did not run without the window.

That was [one of three causes](catch-up-pacing.md#slow-start-and-the-restart-after-a-cut). The machine on which I fixed them lost 13 to 26% to its host, and the cluster above saturated it:
a read p99 of 31 ms before the cut, 40% of the links, and a lag p99 of 1,368 ms. One storage node and one queue node per site gave the earlier figures again, so
[the later runs](earlier-performance.md#a-catch-up-at-1-gbits) use that cluster. I did not run the larger one with the fixes.

| Every run on the smaller cluster with default priorities | Lag p99, ms | Use of the links | Until current, s | Read p99, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 59; 51; 51; 61 | 81%; 85%; 85%; 84% | 11.0; 10.4; 10.4; 10.7 | 22; 22; 22; 25 | 43; 39; 40; 41 |
| Before the fixes | 1,573 | 70% | 13.0 | 17 | 31 |
| The restart at the heal, and slow start; the first run logged its passes | 401; 279; 533 | 77%; 73%; 75% | 11.7; 12.3; 12.0 | 20; 25; 21 | 36; 42; 43 |
| Also the window from served pages | 360; 340; 631 | 79%; 79%; 72% | 11.3; 11.4; 12.5 | 18; 29; 40 | 35; 46; 66 |

The last run had 26% stolen, and also missed the limit for an arriving user, with 275 ms against 220. Two runs of 0.1.0 missed it too, with 331 and 288 ms.

## Earlier runs on 32 vCPUs

### 0.1.0 for 10 minutes

Three runs of 10 minutes at 1,000,000 operations/s, after the default warm-up of 75 s, on 0.1.0 with imports by reference. None had a
failover, a wrong answer or a diverged replica. **One passed, on a quiet host; two failed, on a busy one.**

| | Limit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| Time that the vCPUs waited for the host, s | | 5,915 | 1,020 | 5 |
| Refused requests | 0.01% | **0.013%** | 0 | 0 |
| Local read p99, p99.9, ms | 5, 25 | **101, 307** | **6.9**, 17.5 | 2.7, 6.1 |
| Multi-read p99 | 10 | **169** | 9.7 | 4.7 |
| Write or `LATEST` read at the master, p99, p99.9 | 20, 100 | **156, 377** | **23.6**, 39 | 13.7, 22 |
| Remote read p99, beyond the round trip | 25 | **152** | **29.4** | 16.1 |
| Remote write p99, beyond the round trip | 40 | **220** | **47.4** | 26.2 |
| Replication lag p99, beyond one way | 100 | **116** | 27.1 | 15.6 |
| 10 s windows within every limit | 57 of 60 | **0** | **48** | 57 |
| Cores: storage, queue | | 13.0, 1.6 | 11.7, 1.4 | 11.8, 1.4 |
| Cores: generator, WAN proxy | | 5.2, 0.9 | 4.9, 1.1 | 5.0, 1.1 |
| Operations/s per server core | | 68,200 | 76,100 | 75,900 |

No higher rate has been run for 10 minutes. On a quiet host, 1,100,000 passed one run of 50 s on 600,000 records.

| Resource, worst of the three runs | |
| --- | --- |
| Memory per stored record, the JVMs included | 3.4 KB |
| Disk per stored record | 1.2 KB |
| Peak disk use | 45 GiB |
| Disk bytes written per write, at all sites together | 4.2 KB |
| WAN bytes per write, forwarded reads included | 2.3 KB |
| Growth of memory, and of disk use, in the last third | 1.1%, 1.3% |

### The new store against 0.1.0

Three alternating runs of each build, with 45 s of warm-up and, unless stated, under 0.4% of the CPU time stolen. None had a violation or a failover.

| The main job: 1,000,000 operations/s for 60 s, imports by reference | 0.1.0 | `5077242` |
| --- | --- | --- |
| CPU time stolen | 1.4%; 0.04%; 0.09% | 6.4%; 0.04%; 0.08% |
| Operations/s per server core | 67,000; 71,300; 69,400 | 64,600; 74,300; 76,900 |
| Refused or timed out | 0; 0; 0 | **2.1%; 0.013%**; 0 |
| Local read p99, ms | **6.8**; 4.4; **6.0** | **refused; 62; 5.1** |
| Write p99, ms | **63; 61; 127** | **refused; 205; 114** |
| 10 s windows within every limit, of 6 | **1; 3; 4** | **0; 4; 2** |

No run met the limits. In the two pairs on a quiet host, the newer build did 4% and 11% more per core. Both builds
[stall](log-structured-store.md#the-stalls-of-the-cached-main-job) in every run, and only the newer one refused requests.
**With the default, imports by value, this machine did not hold that rate:** one run, with 7% stolen,
answered 567,000 operations/s while the one disk of all five sites took up to 860 MiB/s.

### Other loads

One run each while the host was busy, unless stated.

| Load | Result |
| --- | --- |
| `--rate 1400000`, 4 minutes | About 1.1 million good operations/s; 1.31 million in a short run on a less busy host. Checkpoints took up to twice as long as planned, and a node's leaders were replaced once |
| `--rate 3000000` | 1.65 million good operations/s, with a latency of 1 s; no process died and no leader changed. The generator could send only 2.2 million |
| `--records 800000 --rate 700000 --fault kill-storage --fault-site us-west --fault-duration 20s`, three runs at `65465c5` | No request failed, and from 2 s after the kill the read p99 was 2.3 to 4.3 ms. It rose to 6.6 ms while the node restarted, which had not rejoined 27 s later |
| `--connections 1000 --rate 100000 --records 200000 --warmup 30 --duration 25`, one request in flight on each, unpinned, [three runs](log-structured-store.md#a-third-alternation) at `5077242` on a quiet host | All passed with no error, on 7.7 to 8.3 server cores. Local read p99 1.8 to 2.1 ms, and 10 to 11 ms at the master |
| `lineal import` of 1.5 million 2 KB records into five new sites | 80 s, and 28,000 records/s in the last 10 s. The goal is 50,000 |

## Before and after the purge

The manual's comparisons are of `7ea9093a`, which lacks only the [ping's token](expiry.md#a-pong-for-an-earlier-process). Each round ran 0.1.0, that build and the baseline `01563d3` in turn.
The host stole most during the new build's runs: 20%, 0.2% and 5.5% of their measured periods. Its one undisturbed run missed the write limit, with a p99 of 37 ms, and I do not know why.
`lineal get` took 0.73 to 0.88 s on those clusters, just after an import.

The tables below are of builds before the purge, expiry and the diagnosis of requests. The first has runs of 150 s, on another day's host. The ratio to 0.1.0 was then 1.08 to 1.15,
and is now 1.01 to 1.19 by pairs, so these runs neither show nor exclude a cost of a few percent. From disk, the median fell from 28,900 to 26,400, while that of 0.1.0 rose from 8,600 to 9,000.

| Three alternating runs at 1,000,000 operations/s | 0.1.0 | This version |
| --- | --- | --- |
| Operations/s per server core | 68,000; 70,500; 69,600 | **77,500; 81,100; 75,300** |
| CPU time stolen | 17%; under 1%; unknown | 16%; under 1%; 28% |
| The undisturbed run: 10 s windows within every limit | **7 of 15** | 15 of 15; p99 of 3.8 ms for local reads and 12 ms for writes |
| Disk bytes per write, at all sites together | 4.5 KB | 2.9 KB |
| Disk per stored record | 1.19 KB | 1.83 KB |

| From disk: [2 million records of `dense-site.toml`](../journal/rocksdb-at-its-best.md#measurements), 80,000 operations/s for 40 s | 0.1.0 | `a610dbb` |
| --- | --- | --- |
| Operations/s per server core | 9,000; 8,300; 8,600 | 25,900; 28,900; 29,300 |
| Local read p99, ms | **5.4; 8.4; 6.2** | 2.4; 2.3; 2.2 |
| Write p99, ms | **25; 34; 27** | 11; 11; 11 |
| Disk bytes per write | 12,400 to 13,500 | 3,700 to 3,900 |
| Runs within every limit | **0** | 3 |

## After the fixes for overload and takeovers

The manual's comparison with 0.1.0 is of `13524c26`, and its 10-minute runs are of `d24696b5`, which adds one condition to a feed's end. The comparison that they replace was of `7ea9093a`, with runs of 60 s:

| Three alternating runs at 1,000,000 operations/s | The first baseline | 0.1.0 | This version |
| --- | --- | --- | --- |
| Operations/s per server core | 61,600; 60,100; 61,500 | 68,700; 63,900; 64,200 | **69,200; 75,800; 69,700** |
| CPU time stolen, from the load to the audit | 8.1%; 1.7%; 0.9% | 0.5%; 1.5%; 0.3% | 14%; 0.1%; 2.4% |
| Failed requests | **0.8%**; 0; **0.06%** | 0; **0.012%**; 0 | **0.25%**; 0; 0 |
| Local read p99, ms | **1,516; 199; 782** | **5.9; 121; 112** | **336**; 4.4; **7.7** |
| Write p99, ms | **807; 228; 782** | **116; 215; 264** | **434; 37; 20.1** |
| 10 s windows within every limit, of 6 | **0; 0; 0** | **1; 0; 2** | **0; 4; 0** |
| Disk per write, at all sites together, KB | 5.5 to 5.7 | 5.1 to 5.4 | 3.1 to 3.4 |
| Disk per stored record, KB | 0.8 to 0.9 | 0.9 | 1.2 |

That gave 1.08 times 0.1.0 and 1.13 times the baseline. The new runs are the first with a quiet host throughout, and give 1.07. Two of three still missed the write limit, as one of 0.1.0 did.
They start 50 s after a load of 18 GB, so I suspect the shared disk, but did not measure its latency.

**1.5 million/s for 10 minutes has no undisturbed run.** The host stole 7.6%, 51% and 41%. In the first run only 2 of the 93 error-free 5 s intervals had a read p99 within 5 ms.
Two short runs of `20e0a050`, with 1.9% and 7.2% stolen, answered every request, at 100,200 and 95,600 per core, with a read p99 of 17 and 55 ms; the second had a profiler attached.
A quiet host has a read p99 of 4.2 to 4.8 ms at two thirds of this rate, so I do not expect one to pass. A burst at three times this rate was stopped in its warm-up, when the host stole 60%.

The other two comparisons of `d24696b5` ran on 8 vCPUs, alternately. No run met the limits, and none had a wrong answer.

| Workload | Build | Operations/s per server core | Refused | Stolen, % |
| --- | --- | --- | --- | --- |
| `dense-site.toml`, 2 million records, 80,000/s | 0.1.0 | 12,300; 12,000; 12,200 | 4.6%; 4.4%; 1.2% | 4.8; 1.9; 0.8 |
| | `d24696b5` | 22,400; 22,100; 22,700 | 0 | 10.9; 2.0; 1.1 |
| `peak.toml`, 100,000 records, 300,000/s, by reference | Baseline | 52,700; 55,000; 56,300 | 0 | 0.3; 3.1; 4.1 |
| | `d24696b5` | 56,300; 55,000; 58,300 | 0.35%; 0.08%; 0 | 1.7; 2.9; 3.7 |

From disk that is 1.8 times 0.1.0, which is saturated there and so at its most efficient. In memory it is 1.02 times the baseline, with both saturated.
Unfinished series of `13524c26` on other machines gave 17,500 and 17,800 against 10,200 to 11,700 from disk, and 59,900 against 58,800 and 58,900 in memory.

## 0.2.1 against 0.2.0

Five sites on 32 vCPUs with default settings, in three alternating runs of `6017b11b` and `d4b05f2a`:

```text
bin/lineal cluster start --directory D
bin/lineal bench --directory D --workload workloads/peak.toml --records 100000 --rate 300000 --warmup 40 --duration 20
```

| | 0.2.0 | 0.2.1 |
| --- | --- | --- |
| Operations/s per server core | 36,900; 43,800; 42,600 | 33,500; 38,000; 36,900 |
| Local read p99, ms | 2.8; 2.0; 2.2 | **11.1; 10.8; 10.7** |
| Multi-read p99, ms | 5.1; 4.4; 4.6 | **14.6; 14.9; 13.9** |
| Failed requests or wrong answers | 0 | 0 |

By the medians, 0.2.1 serves 0.87 times as much per core. It misses the limits of local reads, because each `MONOTONIC` or session read [waits for a commit](bugs/020-lease-outlasts-uncounted-pause.md) at its site.
The host stole 1.1% and 0.5% of the first run of each build, and under 0.1% of the others.

With all 2 million records, one disturbed run of `858e1427` answered 400,000 operations/s for 10 minutes without an error, at a local read p99 of **36 ms**; **no window met the limits**.
Offered 2,150,000, it answered 807,000. [The journal](where-the-time-goes.md) shows where the time goes.


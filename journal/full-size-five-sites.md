# 400 million records at five sites

## Questions

One machine cannot hold the data, and [the run in the target's shape](target-shape.md) had a tenth of it.

1. Do 400 million records load into five sites within 30 minutes?
2. Does `peak.toml` run for 10 minutes at 2,150,000 operations/s with at most 0.01% errors, flat lag and a clean audit?
3. Is the local read p99 within three times that of a bare exchange?

Five copies are 2.4 TB, and a machine has 24 GB. So the smallest cluster has 30 storage nodes a site, with one replica.

## Method

One run, of `764f0600` without TLS, on 240 virtual machines with 750 cores. It took 40 minutes and 512 core-hours. The round trips were the benchmark's, over a tunnel in user space. Processors differ by up to a factor of two.

| Machines | Count | Cores | Memory |
| --- | --- | --- | --- |
| Storage nodes | 30 a site | 3 | 12 GiB |
| Queue nodes | Two groups of three a site | 2 | 8 GiB |
| Generators, with `--tick 5ms` and 90 s of warm-up | 60 | 4 | 16 GiB |

```toml
partitions = 60
replicas = 1
storage.threads = 1
storage.cache_size = "6GiB"
replication.append_interval = "16ms"
queue.retention_size = "12GiB"
queue.max_size = "24GiB"
```

The kernels had the settings of the run in the target's shape. I started 40 more storage machines and 14 more generators, and dropped those that lost the most CPU time in a probe of 7 s.
The probe predicted little: a machine with 0% in it lost 67% twenty minutes later.

## Answers

| | Goal | Measured |
| --- | --- | --- |
| Load | 30 minutes | **593 s**: 675,000 records/s |
| Wrong answers | 0 | **0** in 1.29 billion operations. All five replicas of 401 million keys had the expected digests, after 90 million measured commits |
| Good operations/s, of 2,150,000 offered for 600 s | All but 0.01% | 2,120,535: **1.37% failed. Missed** |
| Local read p99 | Three times the bare exchange's 45.5 ms | **Missed**, because failures count as infinite. The median second of each minute had 46 to 89 ms, and that of the last 30 s 782 ms. The median read took 12.4 ms, against 3.8 |
| Lag | Flat | **Missed.** Its p99 was 395 ms beyond one way, and rose by 104 ms in the last third. One partition reached 27 s |

Memory and disk use were flat. The generators' send delay had a p99 of 9.5 ms, with ticks of 5, so the benchmark also reports them as having fallen behind.

| Cost | Amount |
| --- | --- |
| Server CPU | 83 cores, of which the queue had 9: 25,500 operations/s per core. A node with 14,000 requests a second has small batches |
| Disk reads | 0.27 per operation, with a cache of about a fifth of the records |
| Disk writes | 6.5 KB per write, of which the queue had 4.5. The run was too short for the cleaner to matter |
| Disk space; resident memory | 1.28 KB; 620 bytes, for each record and site |

## Where the time went

| Phase | Limit, s | Half; 90%; last, s | Storage machines: computing; sending; on disk; waiting; stolen | Why the last was last |
| --- | --- | --- | --- | --- |
| Bulk load | 40: 16 GB into a node at 400 MB/s | 593; 593; 593 | 10; 25; 1; 60; 3% | No tail. The loaders reported waits for a few busy replicas, and each sends to all partitions, so I infer that those paced all. The worst machine lost 37% |
| Scan by digests | 6.4: a node reads 3.2 GB | 60; 95; 159 | 7; 14; 0; 75; 2% | Its node had lost 30% |
| `peak.toml` | 690: the schedule | 690; 690; 691 | 11; 41; 0; 44; 4% | No tail |
| Audit by digests | 34: a node reads 17 GB at 500 MB/s | 138; 186; 228 | 17; 14; 0; 66; 2% | Its node had lost 50% |

Sending is all CPU time outside Lineal's own code, most of it the tunnel's. A storage node used 0.5 of its 3 cores.

## Where the errors were

Of 17.7 million errors, 92% were the client's throttle, 7% the queue for disk reads, and 8,636 writes with an unknown outcome.
Each generator has one partition, so the table divides the run into 3,600 cells of one generator and 10 s, by the state of that generator's machine and of the five nodes with its partition.

| State | Cells | Share of the errors | Failed in those cells |
| --- | --- | --- | --- |
| The generator's machine lost over 20% of its CPU time | 166 | 33% | 9.8% |
| A node's machine lost over 20% | 548 | 31% | 2.8% |
| A node had over 42,000 requests/s, which takes one of the hottest keys | 239 | 17% | 3.4% |
| A node's disk was over 45% busy | 134 | 4% | 1.5% |
| None of these | 2,513 | 14% | 0.28%; 1,950 of them met the limit |

- **A slow disk is the host's.** One that had done 83,000 reads/s in the probe took 41 to 78 ms for each of 1,200 to 1,700 a second, in 3 of 6 samples, with 97 in flight. In the first four minutes, five nodes had 98% of the refusals of that kind.
- **The hottest key is Lineal's problem too.** It is in most multi-reads, so its node at the busiest site had up to 76,000 requests/s instead of 19,000, which is about 170 MB/s. In two minutes that machine also lost a tenth of its CPU time. It then retransmitted about 100 packets a second, and a quarter of the generator's requests were refused until the hot set moved.
- **With one replica, nothing can avoid a slow node.** Hedged reads and handovers need a second one, which needs 300 machines. The third of the errors that came from the generators' own machines would remain.

## Wrong guesses

- I expected nodes with one thread to end the saturation of the target's shape. They did for the median node, which sent half as many packets, and errors at this rate fell from 9% to 1.4%. But among 240 machines some are always slow, and the limit of 0.01% allows one generator to fail for 4 s.
- I took the refusals for disk reads for a window that was too small, because the median disk was 14% busy. The five disks were really that slow.
- I expected the load to take 190 s, as at 85 MB/s a node in the smaller run. It had 27.

## What stands in the way

The limit on errors needs machines that keep their CPU time and their disks' speed, or two replicas and generators on such machines. This run cannot show that those would suffice.
The client's throttle has [changed since](admission.md), and the full size has not run with it.

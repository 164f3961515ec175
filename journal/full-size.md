# 400 million records at one site

One run of `workloads/dense-site.toml` at its full size, on 150 virtual machines. Their network is a tunnel in user
space, processors differ by up to a factor of two, and hosts took up to 63% of a machine's CPU time.
The build was `b27f3a2` with the [sparse key table](#the-generators-memory).

## Method

| Machines | Count | Cores | Memory | Why this many |
| --- | --- | --- | --- | --- |
| Storage nodes | 80 | 3 | 12 GiB | A node's 6 GB must fit the 8 GiB volume that drops unsynced writes, and placement has no weights |
| Queue nodes | 30 | 3 | 12 GiB | Three copies of the load are 1.5 TB: about 8 minutes at 100 MB/s a machine |
| Generators | 40 | 4 | 16 GiB | The load, the scan after it and the audit each move about 0.9 TB |

```toml
partitions = 160
replicas = 1
storage.threads = 2
storage.cache_size = "1GiB"   # a tenth of a node's records, less the index
storage.batch_interval = "1ms"
replication.append_interval = "20ms"
queue.retention_size = "96GiB"
queue.max_size = "176GiB"
```

```text
sysctl -w net.ipv4.tcp_congestion_control=cubic net.ipv4.tcp_rto_min_us=20000 net.ipv4.tcp_slow_start_after_idle=0
LINEAL_JAVA_OPTIONS="-Xmx5g -Xms3g -XX:SoftMaxHeapSize=3g -XX:MaxDirectMemorySize=10g" \
bin/lineal bench --config lineal.toml --workload workloads/dense-site.toml --records 400000000 \
  --rate 750000 --warmup 20 --duration 130 --run full --share I/40 --result I.json
```

That rate has the target's 150,000 writes/s. The figures are from the generators' progress lines and result files, and from
`/proc` and `/metrics` every 10 s. There is no verdict of `bench merge`, because [three results are missing](#slow-shares).

## Results

| Measure | Result |
| --- | --- |
| Load | 702 s from the first share's start to the last one's end. The median share took 198 s, and 35 of 40 at most 312 s |
| Load rate while all shares ran | 1.77 million records/s |
| Index | 33.3 bytes a record; about 44 on the node that rebuilt it at a restart |
| Segment files | 476 GB after the load: 1,189 bytes a record, and 1.03 times the live bytes. 484 GB after the mix |
| Queue files, peak | 9.5 GB on the median node, and 21.5 GB on the fullest |
| Mix, in the 55 s before the power loss | 689,000 good operations/s from 37 generators; 0.55% refused or timed out |
| Disk reads in the mix | 213,000 a second, including those of three shares' scans |
| Local read p99 of the median generator, per 5 s | 64 to 188 ms |
| The same for writes and `LATEST` reads; for multi-reads | 90 to 180 ms; 315 to 1,425 ms |
| Bare TCP exchange meanwhile, 64 and 2,300 bytes, 40 pairs | Median 5.6 ms; p99 101 ms, or 37 ms for the median pair |
| Violations | 0 in the 37 shares that finished their audit, with 370 million keys |

**The limits on latency and on errors were missed.** The mix was too short for any cleaning, so this is no steady state.

| Median process | Cores, load | Cores, mix | Resident memory | Disk writes, load |
| --- | --- | --- | --- | --- |
| Storage node | 0.99 | 0.46 | 2.9 GB | 30 MB/s |
| Queue node | 0.49 | 0.35 | 0.4 GB | 236 MB/s |
| Generator | 0.42 | 0.54 | 7.2 GB; up to 9.9 GB | |

The queue nodes' devices wrote 4.0 KB per loaded record, which is three compressed copies.

## Power loss

About 58 s into the measured period, a storage machine with 5 million records, all on the volume that drops unsynced
writes, lost power. Its node was started about 21 s later. With one replica, its two partitions were unavailable meanwhile.

| From the start of the process | Time |
| --- | --- |
| Listening | 9.5 s |
| Both indexes rebuilt | 21.6 s |
| 23,672 log entries replayed; ready | 26.2 s |

Both shares with a partition there audited their 10 million keys each, with no violation. The site then answered 696,000 operations/s.

No checkpoint had begun since the start of the mix, and the stores were writing almost nothing. So this shows that
acknowledged writes that were only in memory return from the queue. It probably dropped no half-written segment.

While it started, the node closed 9,500 connections with `the node does not know its cluster's ID yet`, and logged each.

## What failed

### A new site with 30 queue nodes did not start

In the rehearsal all 110 nodes started at once. Four queue nodes stayed `INCOMPLETE`, also after a restart, and 24 of the
40 shares had a partition that could not open its log. From the code, not from a test: `CatchUp.mayServe` counts the site's record as history.
Once storage nodes have created logs, an ensemble with two members that have never served looks like one whose majority lost its data.

Starting again from empty directories, with the storage nodes only after every bookie port listened, worked. [queue-first-start.md](queue-first-start.md) has the later fix.
The rehearsal therefore covered only the load and the scan of 16 shares.

### The generator's memory

The key table had 64 bytes for each record of the whole workload, twice during a load, and the audit 12 more: 56 GB per generator.
For this run, a row got its memory at its first write, through a table of 4 bytes a key. That change is commit `8da5ee2`,
which has no test yet, and was therefore merged without its changes. The Zipf tables were already small. A generator still needs one to two minutes before
it loads, because it passes over all 400 million keys several times.

### Slow shares

A share is as slow as its slowest machine. The two that loaded for 11 minutes had three storage machines that lost 42 to 63% of
their CPU time. The scan after the load took longer than the load: 302 s at the median and 958 s at most, with one page in flight per partition.

Three shares were still scanning when the other 37 had waited for up to 10 minutes. I released the start barrier by writing their
fields, so those three sent their requests 100, 135 and 377 s late, after the power loss. Shares 11, 16 and 36 were still auditing when I
released the machines. Their 30 million records were complete in the scan after the load, but their checks of the mix are unknown.
None of them had a partition on the machine that lost power.

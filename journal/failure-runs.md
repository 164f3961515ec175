# The runs behind the figures for failures

[The manual](../docs/failures.md#figures) has the figures of 0.3.0, and [the run in the target's shape](target-shape.md#the-cut) its catch-up at the full size. Apart from its last section, this file has those of earlier releases. All are runs of
`lineal bench --fault`. Those of "A node with 16 million records" and the counts of disk reads used the log-structured store. The others
were made before the release of 0.1.0, with RocksDB, BookKeeper and imports by reference.


Unless it says otherwise, each run had one 8-core virtual machine for all sites, the proxy
and the generator. Such machines differ in
speed by up to a factor of two, and stall when memory is first touched, so the runs with site faults touched
their heaps at the start (`-XX:+AlwaysPreTouch`). No run had a wrong answer or
a diverged replica. Figures in bold miss their goal.

## Nodes

The gap is the longest time between two acknowledged writes to one record, from any site, so it includes a
round trip of up to 140 ms. These are the worst of all failures, with `--records 200000 --warmup 40` (20,000 operations/s),
`--duration 200` and `--fault-duration 4s`. The servers alone keep 4 to 5 of the 8 cores busy.

| `--fault` | Failures | At the failure, ms | At the rejoin, ms | Goal, ms |
| --- | --- | --- | --- | --- |
| `kill-storage` | 16 | 723 | 824 | 1,000 |
| `freeze-storage` | 22 | 648 | 379 | 1,000 |
| `kill-queue` (no request failed) | 9 | 295 | 383 | 1,000 |
| `freeze-queue` (no request failed) | 14 | 259 | 235 | 1,000 |
| `kill-storage-and-zookeeper` | 5 | 1,267 | 470 | 3,000 |
| `freeze-storage-and-zookeeper` | 11 | 2,191 | 465 | 3,000 |

With `--sites 2` and `--workload workloads/small-records.toml --fault-site us-west`, the worst gap over kills
and freezes was 525 ms for a node that masters 200,000 records (`--records 420000`, 10 failures), and 506 ms
for 2 million (`--records 4200000`, 8 failures).

## A node with 16 million records

The dense site (`workloads/dense-site.toml`) on its 32-core machine, at `--rate 133000 --warmup 45`. Give `bench` the nodes' `JAVA_TOOL_OPTIONS`,
because it restarts them, and its own heap in `LINEAL_JAVA_OPTIONS=-Xmx8g`.

| `--fault kill-storage --fault-duration 30s --duration 245`: three kills in one run | Goal | Measured |
| --- | --- | --- |
| Write gap at the kill, ms | 1,000 | 490; 477; 474 |
| From the kill to the start of a 10 s window within every limit | 30 s | **None before the restart**; 5 s; 7 s |
| From the restart until ready, s | 30 | 16; 19; 25 |
| Windows within every limit; refused requests | | **5 of 25; 0.15%** |

**The limits did not stay met.** They failed at shifts of the hot set, and throughout each restart, when the servers used up to 13 cores and the disk that
all nodes share took up to 530 MiB/s.

| `--fault wipe-storage`: two runs, neither audited | Goal | First | Second |
| --- | --- | --- | --- |
| Rebuild, uncompressed MB/s | 200 | **Unfinished after 216 s: under 152** | 211 |
| Local read p99 of 5 s meanwhile, ms | 5 | **13 to 118, or refused** | **6 to 12** |

The cause of the difference is not known. [The journal](restart-and-rebuild.md#at-the-full-size) has the runs.

## Sites

    bin/lineal cluster start --directory D --sites 3 --set queue.retention_size=512MB --set queue.max_size=4GB
    bin/lineal bench --directory D --workload workloads/three-sites.toml --rate 50000 --duration 380 \
      --fault cut-site --fault-duration 310s

| Case | Result |
| --- | --- |
| The command above | 10.3 million messages behind. 575,000 records copied, then a replay; 1.7 GB; all replicas current 32 s after the heal. The machine was saturated, and 8,400 requests were refused as `OVERLOADED` |
| Replay only: five sites, `--records 200000 --fault-duration 30s` | 40,000 messages in 1.6 s |
| Replay only: `two-sites.toml`, `--rate 60000 --fault-duration 260s` | 10.4 million messages, 4.8 GB, in 67 s |
| A second fault in mid-copy: three sites, `--records 200000 --rate 20000 --fault-duration 40s`, a retention of 32 MB | Current after 15 s with a second cut, 22 s with a killed source, and 28 s with a killed receiver. No request failed |
| The same cluster, with 2,000 users a second changing their site, and a cut of 60 s | 153,000 records copied; current after 7.5 s |
| `cut-link`, five sites, `--rate 10000` | The lag through the relay stayed under 310 ms |
| `lose-site`, five sites | Of 32 records written with `SITES 2`, all had their last acknowledged write at the other sites; of 32 written without it, none had |
| The slowest refusal after 5 s of a cut | 10 to 90 ms at two or three sites; at five, 73 ms, and up to **203 ms** in runs that left no core idle. The goal is 100 ms |
| A small log: `queue.max_size=256MB`, a retention of 128 MB, `--rate 20000 --fault-duration 100s` | 538,000 records copied, 1.4 GB; current after 27 s; the largest log was 237 MB |
| An 830 s cut at five sites with `write-heavy.toml` and a retention of 256 MB | The connected sites' queue nodes stayed at 350 to 450 MB each. All nodes' memory grew by 4% |

A copy's disk reads follow the changed records. These are the sources' `lineal_store_disk_reads_total` from the heal until the site is current, with
64 MiB of cache a node; the receiver read nothing. [The journal](restart-and-rebuild.md#reads-of-a-filtered-scan) has the method.

| Stored records | 2,000 changed | 20,000 changed |
| --- | --- | --- |
| 100,000 | 1,861 | 14,615 |
| 400,000 | 2,141 | 19,960 |

For the bandwidth, start three sites with `queue.retention_size=128MB` and `storage.threads=2`, cap both links
into `eu-west` with `cluster link FROM eu-west --bandwidth 62500000`, and run `three-sites.toml`
with `--rate 20000 --duration 110 --fault-duration 65s`. That copies about 460,000 records, or 1.1 GB. Except in the last row, the sites ran on
[several machines](../docs/local-cluster.md#several-machines), whose hosts were busy to varying degrees.

| Machines | Runs | Use of 1 Gbit/s | p99 at the other sites: local read; write | The same before the cut | An arriving user's slowest request |
| --- | --- | --- | --- | --- | --- |
| One per site | 2 | 88, 90% | **12, 15 ms**; 18, 23 ms | 10, 13 ms; 16, 20 ms | 143, **459 ms** |
| One per site; the receiver's host took a third of its CPU | 1; another did not finish in time | **59%** | 4.7 ms; 13 ms | 5.7 ms; 14 ms | **455 ms** |
| The other sites and the generator on one, at `--rate 10000 --fault-duration 110s`: a cluster's first cut | 1 | **70%** | **16 ms**; **45 ms** | 1.5 ms; 10 ms | **505 ms** |
| The same, its second cut | 1 | 89% | 3.2 ms; 12 ms | 1.7 ms; 11 ms | 193 ms |
| The same, on slower machines | 4 | **64 to 71%** | 6 to **19 ms**; 15 to **54 ms** | 5 to 12 ms; 19 to 25 ms | **588 to 1,475 ms** |
| Goal | | 80% | 10 ms; 40 ms | | 220 ms |
| All on one 32-core machine with a busy host | 1 | **70%** | **15 ms**; **74 ms** | 7.6 ms; 28 ms | **328 ms** |

Only one of these runs met every goal, and the rows with 88 to 90% or 70% predate the last fixes to the pacing.
[The journal](catch-up-pacing.md#latency-at-1-gbits) says what limits
the others. With a cap of 200 Mbit/s and all sites on one machine, a run before catch-ups were paced met them too.

## The full size

Three sites and the generator each had an 8-core virtual machine, and the proxy one of 4 cores, as
[one cluster](../docs/local-cluster.md#several-machines). It had 4 partitions, `storage.cache_size=7GiB`,
`storage.batch_interval=1ms`, `replication.append_interval=15ms`, `queue.retention_size=6GB` and
`queue.max_size=9GB`. Each of the two links into `eu-west` was capped at 1 Gbit/s. The machines' network drops
packets in bursts, so they ran with `tcp_rto_min_us=20000` and a `tcp_wmem` maximum of 2 MB.

    bin/lineal bench --directory D --workload workloads/full-catch-up.toml --rate 157900 --warmup 30 \
      --duration 1590 --fault cut-site --fault-duration 1270s

| At 150,000 writes/s to 2 million records | Result |
| --- | --- |
| Behind at the heal | 181.3 million messages |
| Copied | 2.42 million records: all partitions within 68 s, and one of them a second time |
| Received until all replicas were current, live writes included | 16.7 GB; 33% of the cap |
| Until every replica of every site was current | 204 s; the goal is 300 |
| Largest log of a site | 8.2 GB |
| Audit | Six identical replicas; no wrong answer |
| Failovers; standbys that needed a copy | None |
| Failed requests | About 15,500 that needed the other side during the cut, and 5 during the catch-up |
| p99 at the other sites: local read; write | **58 ms**; **124 ms**. In the 10 s before the cut, 85 and 103 ms |
| An arriving user's slowest request | **1,079 ms**. None failed or read an older version |
| The slowest refusal | **155 ms** |

This is one run. [The journal](catch-up-pacing.md#the-full-size) discusses it, and the runs before it.

## Changing nodes

The benchmark fails if a request fails, or if a p99 of the site's clients exceeds twice its limit during
the change. These runs had one 8-core virtual machine each, for a cluster of `--sites 1 --storage-nodes 3 --partitions 6
--set storage.cache_size=1GiB` and the generator, with `LINEAL_NO_PINNING=1`. The load was `peak.toml` with one site
weight, `--records 400000 --rate 30000 --warmup 40`. Figures in bold miss their bound.

| `--fault` | Runs | Failed requests | Read p99, ms | Multi-read p99, ms | Write p99, ms | Longest write gap, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `resize-storage` | 5 | 0 | 4.2 to 9.6 | 7.6 to 18.6 | 11 to 21 | 129 |
| `replace-queue` | 5 | 0 | 1.9 to 3.1 | 7.2 to 15.1, and once **28.7** | 9 to 14 | 88 |
| `resize-storage` with two sites, which saturate the machine | 3 | 0 | **13 to 44** | **24 to 173** | 24 to **77** | 928 |
| Bound | | 0 | 10 | 20 | 40 | |

The journal has [the earlier runs](placement.md) and [the warm-up's gain](warm-up.md).

## Write gaps of 0.3.0

The manual's table is of `15bb911c`: seven runs in a row on one cluster, at load averages of 92 to 276 on 32 cores. The rate was low because the machine was shared. With two sites and a tenth of the rate, it cannot be compared with the table above.

- A killed storage node was ready 7.9 and 9.3 s after its restart. An earlier trial of `kill-storage` had a gap of 460 ms.
- The last 10 s window that missed a limit ended up to 69 s after a failure. No run without a fault was made, so the machine's load cannot be told from the fault there.
- The cut had 2,069 refusals as unreachable, 3 as late, and 13 unknown outcomes.
- Trials with `--duration 18` ended before the killed node was ready, and gave no figure.

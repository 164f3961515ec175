# Where the main job's time goes after the fence check

All runs are `lineal bench` with five sites on an otherwise idle virtual machine of 32 vCPUs (AMD EPYC) with one disk, pinned and without TLS. None had a wrong answer.
Each series ran on another host, and the same build varies by 15% between hosts and minutes, so only alternating runs compare totals. **None is of the full size or of 10 minutes.**

## Before and after, at 1,000,000 operations/s

One run each, on different hosts: `8485320a` with 500,000 records for 60 s, and `f3d9d83f` (`59297168` before its rebase) with 2 million for 90 s. The figures are cores.
Threads' times are from `schedstat`, and their parts are self times from 10 s of `perf record -a -g -F 199`.

| | Before | After |
| --- | --- | --- |
| All servers | 15.4 | 16.1 |
| Shards: computing; waiting for their CPU; idle (of 20) | 12.0; 1.8; 6.2 | 12.2; 2.1; 5.7 |
| Storage nodes: sending | 1.37 | 1.78 |
| receiving and polling | 0.90 | 0.74 |
| the rest of the kernel | 1.30 | 1.81 |
| the cache, mostly memory misses | 1.32 | 1.47 |
| array copies and other stubs | 1.20 | 1.14 |
| requests and client connections | 1.14 | 0.97 |
| applying changes | 0.78 | 0.66 |
| LZ4, write-back and index | 0.88 | 1.40 |
| Netty and the JDK | 1.18 | 1.01 |
| the JVM: compiler, collector, slow allocation | 0.99 | 0.57 |
| Queue nodes: fence checks | | 1.29 |
| appends and syncs | 1.29 | 1.14 |
| Disk writes of storage nodes; of queue nodes, MB/s | 89; 462 | 140; 371 |
| Refused | 2.1% | 0 |
| Local read: median; p99, ms | 5.2; refused | 1.7; 9.1 |
| At the master: median; p99, ms | 10.6; refused | 6.9; 190 |

The store's rows are not comparable, because the second run has four times the records.

**The limit.** By the [earlier count](where-the-time-goes.md#how-the-limits-were-counted) an operation needs 3 us of CPU, and it takes 16. The disk sustains about 800 MB/s, which at 7.4 KB per write allows 1.5 million operations/s.
Every node applies every write, so no node finishes last; the tail is that of single requests.

**Why the slowest were slow.** In three of nine windows the write p99 was 229 to 434 ms. Such stalls also hit several undisturbed runs at 600,000/s, with under 300 MB/s.
I take them for the disk, but did not sample its latency. In the other six windows the read p99 was 4.6 to 7.1 ms, and that of writes 14 to 29.

## The steps, at 600,000 operations/s

With 500,000 records, and on different hosts.

| Build | Adds | Server cores | Local read p99, ms |
| --- | --- | --- | --- |
| `8485320a` | | 11.1 | 13.6 |
| `5f20e3b5` | A [fence check](fence-check.md) in every pass (1.2% stolen) | 16.5 | 7.5 |
| `f1ae43df` | Cycles of 800 us, the [read path](read-path.md), checks on the shard's CPU | 13.4 | 6.1 |
| `b962beec` | [Packed changes](write-path.md), replies before applies, [time slices](cpu-placement.md#time-slices-and-background-threads) | 11.4; 11.4 | 2.7; 2.8 |
| The same | Cycles of 1,200 us, alternating with the row above | 10.9; 10.5 | 3.2; 3.0 |

All four runs of `b962beec` (`59297168` before its last rebase) met every limit for 30 s. The default cycle stays 800 us, because the read p99 has less margin at higher rates.

In three alternating runs of 30 s, `96e7f780` served 45,700, 48,000 and 42,900 per core, and 0.2.1 46,400, 55,100 and 56,100: 0.83 times by the medians. Its read p99 was 3.3, 3.0 and 16 ms against 23, 13 and 12, and its first two runs met every limit.
An earlier series of the same two builds had 11 to 29% stolen in all six runs, and none passed.
It gave 45,200, 45,000 and 45,000 per core against 41,000, 41,500 and 42,400, or 0.92 times. The one failed run of the later series had nothing stolen, yet the generator's send delay was 5 ms at p99; its cause is unknown.

I expected the read path to pay for the fence check. It saves about 0.7 us of a read, while the check takes 1.2 cores at the queue nodes and, by the profile, about 0.4 more in the shards' sends.
On this machine a small message costs 20 to 30 us at its receiver, so the count of messages matters more than the work per operation.

## Other loads, one run each of `e17bd468`

| Load | Result |
| --- | --- |
| `default-reads.toml` at 600,000/s | 12.7 cores. It failed on commit stalls in two of three windows |
| `peak.toml` offered 2,150,000/s, on tmpfs with 700,000 records and 1 GiB of retention; nothing is durable | 1,620,000 answered on 21 cores. Shards were saturated, and so was the generator, on 9 cores |
| 48 unpipelined connections, reads/s, beside 0.2.1 | Redis 51,100 against 6,400; HTTP 39,500 against 6,600. Valkey served 64,700 |
| The same, writes/s | Redis 32,700 against 6,400; HTTP 26,600 against 6,500 |
| 1,024 connections, reads/s per core | Redis 41,000 against 29,400; HTTP 32,200 against 19,100 |

The five login workloads ran once each on `acb84410`, at 300,000/s with 200,000 records for 20 s. **All five runs were disturbed.**

| Workload | Stolen, % | Server cores | Local read p99, ms | Within every limit |
| --- | --- | --- | --- | --- |
| `login-morning.toml` | 1.1 | 10.4 | 3.3 | Yes |
| `login-guessing.toml` | 1.1 | 11.9 | 3.5 | Yes |
| `login-home-page.toml` | 26 | 14.0 | 1,040 | No; the generator fell behind |
| `login-holiday.toml` | 21 | 17.6 | 48 | No |
| `login-launch.toml` | 18 | 18.7 | 239 | No; 0.2% refused |

Half the main job's rate takes nearly as many cores, so most of the cost is per cycle, not per operation.

## Uncommon traps

Storage nodes run without them, which also turns off some of the compiler's intrinsics. At 800,000/s on `e8397ef5`, in alternating runs, shards took 10.0 and 10.3 cores so, 9.5 and 9.4 with the JVM's default,
and 10.2 (8% stolen) and 9.5 with one trap per method. The default is unchanged, because the [stalls after a failover](tail-latency.md) were not measured again.

In those runs the queue nodes wrote 8.1 KB per write, against 5.2 after a larger load. The likely cause is that new segments are filled with zeros until the retention is reached.

## What stands in the way

1. **Messages.** The kernel has about a third of the servers' CPU time, and fence checks a tenth. Untried: a blocking thread for the answers, one check per node instead of per shard, and `io_uring`.
2. **Commit stalls.** They fail the write limits at any rate. Sample the disk's latency first, then remove the zero-filling.
3. **A flat profile.** No other part has over a tenth, and removing single costs has given 2 to 4% each.

# Four times more data than memory

The goal is 50,000 operations/s of `near-uniform.toml`, with memory flat and about one disk read per miss.
Unless stated, a figure is from one site on one 8-core virtual machine: both storage nodes, the queue and the generator
share its CPUs and its disk. Each node has 2.6 million records, about 5,500 MiB, and a 384 MiB heap. The cache is
512 MiB, or 640 in the early runs. The machines' speed changed by a fifth within minutes, and once by half.

## The roofline

50,000 operations touch 61,000 records a second, the standbys' writes included. The cache holds 8% of them, so the disk
must do 56,000 to 58,000 reads. Random direct reads from a small C program, 1.5 s each, on two machines:

| Method | Reads/s | CPU per read |
| --- | --- | --- |
| `pread`, 32 threads, 8 KiB | 66,000; 54,000 | 26; 29 us |
| `pread`, 32 threads, 4 KiB | 79,000; 56,000 | 23; 29 us |
| `pread`, 96 threads, 8 KiB | 68,000; 56,000 | 29; 30 us |
| Linux AIO, one thread, 32 in flight, 4 KiB | 88,000; 93,000 | 5; 5 us |

The 32-core machine, while busy, did 66,000 to 70,000 with `pread` and 63,000 with AIO. So with blocking reads, the goal
is at 70 to 100% of one disk's limit.

A miss costs 62 to 70 us on a read thread: 46% in `pread`, most of it sleeping and waking, 40% in RocksDB, and 10% waiting
for the next key. The shard adds 16 us per operation. At 30,000/s a miss cost 100 us, probably because more of them wake
an idle CPU.

## Changes

**A part of the bottleneck was the benchmark's own.** The read threads waited 24 s per second for a CPU, while half of the
machine was idle, and I blamed the kernel's scheduler. The interrupt counts showed that the nodes ran on only four CPUs: the
local cluster had reserved the other four for a generator that needed 0.4. Without that, one run each gave 43,900 to
49,600/s in intervals of 5 s, instead of 40,400 to 48,800, and the bottleneck stayed on the read threads.

**Replication stopped when the disk was busy.** A replica loaded the missing keys of one log entry at a time. Under
overload a load waits up to 100 ms behind the clients' misses, which allows about 10 entries a second, while up to 125 arrive.
It now requests the keys of the following entries too, until 1,024 loads are pending. Two sites with 500,000 records and
128 MiB caches, at 70,000/s offered, alternating:

| | Good operations/s | Lag p99 in each 5 s |
| --- | --- | --- |
| One entry at a time | 50,400; 44,800; 45,500 | Probes timed out, or there was no sample, in all 21 |
| Following entries too | 43,300; 43,900; 47,500 | 290 to 750 ms |

The old code's goodput is no lower, presumably because its disk did less for the replicas. `SlowDiskScenarioTest` fails without the change.

**4 KiB blocks** instead of 16, in the files that flushes and compactions write. Alternating runs of 75 s at 50,000/s:

| Blocks | Good operations/s | Read from disk, MB/s | Read threads' CPU per read, us |
| --- | --- | --- | --- |
| 16 KiB | 49,948; 50,000; 41,790 | 486; 492; 389 | 67; 64; 85 |
| 4 KiB | 50,000; 41,046; 48,594 | 191; 157; 182 | 62; 79; 66 |

I expected more throughput, and **these runs show none**: the host's load decides. The small blocks are kept for reading 60% fewer bytes,
which matters on a disk that is limited by bandwidth. They take 1.6% more disk, and with a delta-encoded index no
more memory than runs differ by (25 MiB). A rewritten range keeps 16 KiB blocks, so the main job's checkpoints are as before.

## What did not help

| Attempt | Result |
| --- | --- |
| 32, 16 or 8 read threads instead of 96 | At 50,000/s with 4 KiB blocks: 50,000, 47,000, and 41,000 to 46,000. One run each |
| Read threads at niceness 15, under `SCHED_BATCH`, off the shards' CPUs, or pinned | Three rounds at 42,000/s, read p99 in ms: 6 to 13, 7 to 13, 10 to 26, 5 to 9. Unchanged: 5 to 11 |
| Compaction limited to 40 MiB/s, in 256 KiB requests | Read p99 16 to 63 ms, against 8 to 16 without, in one run each at 40,000/s |

## Result

**The rate is missed.** Runs of 365 s with the final code, on three machines:

| Offered | Good operations/s | Refused | Read p50, p99, ms | A node's peak memory, page cache included |
| --- | --- | --- | --- | --- |
| 50,000/s | 49,039 | 1.9% | 13, refused | 1,339 MiB |
| 50,000/s | 48,939 | 2.1% | 10, refused | 1,389 MiB |
| 50,000/s | 45,504 | 9.0% | 46, refused | 1,374 MiB |
| 40,000/s, on the first machine | 39,748 | 0.6% | 9, 117 | 1,333 MiB |

The data is 4.0 to 4.1 times that memory, which was measured and not enforced. It grew by at most 0.2% in the last third,
and no answer was wrong. The first run made 0.92 disk reads per record touched, which is 1.0 per miss. The servers used
5.5 to 5.8 cores at either rate. Compaction raises the disk's writes to 18 to 19 KB per write.
At 30,000/s nothing was refused in 60 s, with a read p99 of 7 to 40 ms. No run here met the latency limits.

```text
LINEAL_NO_PINNING=1 _JAVA_OPTIONS="-Xms384m -Xmx384m -XX:SoftMaxHeapSize=384m" bin/lineal cluster start \
  --directory D --sites 1 --set storage.cache_size=512MiB --set replication.history_size=48MiB \
  --set queue.max_size=1GiB --set queue.retention_size=512MiB
bin/lineal bench --directory D --workload W --records 2600000 --rate 50000 --warmup 30 --duration 365
```

W is `near-uniform.toml` with `weights = [1.0]` and the other keys of `[sites]` at 0.

## What would lift it

1. Asynchronous reads would save about 30 us of each miss, and raised the small machines' disk rate by 12 to 65%. RocksDB's Java
   API has none, and does not tell which block holds a key. So this means a file format and a compaction of our own. Not built.
2. Half of the cache belongs to standbys, which serve few reads. Giving most of it to leaders would save about 7% of the
   reads here, by arithmetic, at the price of a colder failover and more compaction at standbys. Not built.

Loading beyond the cache paused for 24 to 38 s several times. RocksDB logged no stall from level 0 in the one
load whose log I read, and a smaller load on another machine did not pause. The cause is not known.

# Where the main job's time goes

One run of `858e1427`, with nothing tuned. It has the full 2 million records and 600 s, but **not the full rate**: it was offered 400,000 operations/s, and then the goal of 2,150,000 for 20 s.
**No cluster of machines was available.** All 25 nodes, the WAN proxy and the generator shared one virtual machine with 32 vCPUs of an AMD EPYC and one disk, so a "machine" below is one of the ten storage nodes.
The host stole 2.4% of the CPU time at 400,000/s, which makes that phase disturbed, and 0.6% in the overload.
A small test cluster also ran on the machine, by mistake, during the last 66 s at 400,000/s, the audit and the overload.

```text
bin/lineal cluster start --directory D --set queue.retention_size=512MiB
bin/lineal bench --directory D --workload workloads/peak.toml --rate 400000 --json
bin/lineal bench --directory D --workload workloads/peak.toml --rate 2150000 --warmup 20 --duration 20 --json
```

| Phase | Took | Limit | Half; 90%; last node | Until the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Start | 24.5 s | Not counted | Readable after 18.3; 18.3; 18.3 s | Queue nodes served after 6.9 s, and storage nodes listened after about 12 s. CPU was not measured | No tail. The command ended 6 s after all were readable |
| Load 2 million records | 89 s | 61 s, by the disk | 89; 89; 89 s, in polls of 1 s | Of 32 CPUs: 14.8 computing, 6.0 in the kernel, 10.9 idle. The disk was 93% busy at 834 MB/s. A queue node spent 75% of the time writing and syncing, 9 ms a batch | No tail: each node applies every record, and all wait for one disk |
| Serve 240 million operations at 400,000/s | 600 s, as scheduled; no error | 155 s, by the disk | See the requests below | A shard thread computed 51% of the time, sent and received 10%, made other system calls 3%, waited for its CPU 9%, and was idle 27%. It never waited for the disk in 1,600 samples. A queue node spent 46% writing and syncing, 2 ms a batch | See the requests below |
| Serve at 2,150,000/s | 807,000/s answered, which is 297 s for 240 million; 62% refused or not sent | 155 s | All were saturated | A shard thread ran 78% of the time, and waited for its CPU 22%. 0.7 of 32 CPUs were idle. The disk was 98% busy at 707 MB/s | No node stood out: 73 to 81% running |
| Audit 20.5 million copies | 27 s | Not counted | Not measured | Not measured | |

No answer was wrong, no leader was replaced, and all ten replicas agreed after each run. In the overload, 4 writes had an unknown outcome.

| Requests at 400,000/s, ms | Median | p99 | p99 limit |
| --- | --- | --- | --- |
| Local read | 4.3 | **36** | 5 |
| Multi-read | 13 | **69** | 10 |
| Write or `LATEST` read at the master | 11 | **47** | 20 |
| Remote read, beyond the round trip | 14 | **58** | 25 |
| Remote write, beyond the round trip | 25 | **82** | 40 |

**No window of 10 s met the limits.** The slowest requests follow the work: the site with 30% of the users had a local read p99 of 43 ms, and the one with 10% had 29 ms.
In the nodes' lists of slow requests, the main wait was the queue's commit or another site, never a disk read or queueing. The slowest commit took 101 ms.
The tail also came in periods: the p99 of 5 s ranged from about 15 to 125 ms. In those periods the generator was late too, with a p99 of up to 53 ms, so the whole machine was slow. One such period coincides with that test cluster. For the other, the host and the samplers are candidates.

## How the limits were counted

- **Disk.** 834 MB/s is the most that this run got from the disk; it was not measured by itself.
- **Load.** Half of a record's 2,048 bytes are incompressible, and 15 queue nodes and 10 stores each write it once: 51 GB, or 61 s. The run wrote 74 GB.
- **Serving, by the disk.** A commit adds 511 bytes to each site's log, on three queue nodes: 7.7 KB, without checkpoints. At 7% writes, that allows 1.55 million operations/s. The run wrote 15.5 KB a commit.
- **Serving, by the CPUs.** An operation has 1.1 record reads and 0.7 applies. With [2.4 us to find, copy and send a record, and 0.57 us to apply a change](main-job-cpu.md#the-account), 20 shard CPUs allow 6.6 million a second, or 36 s.

Loading takes 1.5 times its limit. Saturated serving takes 1.9 times the disk's limit, but 8 times that of the CPUs, and far exceeds the latency limits.

## What stands in the way

1. **Reads wait for a commit.** Since the fix of [bug 20](bugs/020-lease-outlasts-uncounted-pause.md), `MONOTONIC`, session and multi-reads do: 53% of all operations. A replica held an `ANY` or `MONOTONIC` read for 4.8 ms on average, while its thread was idle a quarter of the time.
   That is a matter of coordination. A lease would remove the wait, and bring back the wrong answers after a pause.
2. **A shard's CPU.** At saturation, shards used 20 us an operation, against the 3 us above. [No single part](main-job-cpu.md) has most of it. The nodes' other threads take another 22% of the shards' CPUs.
3. **One disk for five sites.** Even at its limit it cannot hold the goal. Whether separate machines do is not measured.

## Method

Finish times come from the nodes' logs and from `lineal_store_records`. Running and waiting times are from each thread's `/proc/PID/task/TID/schedstat`, for the last 405 s of the 600, and for 15 s of the overload.
The split of the running time is from 10 s of `perf record -a -g -F 99`. Machine totals are from `/proc/stat` and `/proc/diskstats`, and queue times from `lineal_queue_fsync_seconds_total`.

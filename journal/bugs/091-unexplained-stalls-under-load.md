# 91. Unexplained stalls under load

State: not reproduced

Benchmark runs of earlier builds showed these cases, on real processes under heavy load. No small reproduction is known, so there is no test and no fix.

| Case | Source |
| --- | --- |
| With data beyond memory, a restarted node did not rejoin, and a rebuild did not end; once each | [Restart and rebuild](../restart-and-rebuild.md) |
| One rebuild sent each record twice | A review of earlier runs |
| Collapses with no fault, and imports that stopped | [The store](../log-structured-store.md) |
| 538 failovers in one run at a dense site | [Scale-out](../scale-out.md) |

## What was run

A model tester of the core ran these at ce752233, once each, on a shared machine. Three sites had 300,000 records of 1.6 KB, which is 470 MB a node with a cache of 32 MiB, and 6,000 requests/s, of which 82% were writes.
After each step, all 12 replicas were compared with a model of the acknowledged writes. All were equal once the lag had ended.

| Step | Recovery |
| --- | --- |
| A storage node is killed for 15 s | 16 s |
| A storage node is emptied | 19 s |
| A site is cut off for 60 s, beyond the retention | 14 s |
| A site is emptied and rebuilt | 105 s |
| A cut, an emptied standby, and kills of the copy's receiver and source, at 8,000/s | 124 s |
| 30,000 clients flood nodes that have 2 CPUs, until no write succeeds in 10 s; then the load stops | 26 s |
| The same flood on 10 CPUs with a kill; 6,000/s continue | 76 s |

A second cluster, with three replicas and purges, recovered from two further combinations. No recovery stalled, and no node exited. The original runs had far more data, so this does not show that the causes are gone.

**Each record twice** did recur: an empty standby received 302,781 records for a partition of 145,000. By reading, that is S8. The pass in key order resends what was updated or relocated during the pass in file order,
which had taken over 70 s at that write rate. The copy ended, and was right. The rescan in `CopySource.PageScan.scanRecords`, which had been suspected, needs a purge, and that run had none.

## At the full size

`bench --workload workloads/dense-site.toml --rate 30000 --warmup 45 --duration 600 --fault wipe-storage` ran twice at `858e1427`, on [the dense site](../earlier-performance.md#the-whole-density) with a retention of 512 MiB.
Other tests shared the disk and the CPUs, at load averages of up to 290, and requests were refused in both runs.

**Both failed, because the node was not ready after 600 s.** The first was stopped there, with 18 of 19 GB copied. The second was left running.
It received 20,000 to 50,000 records a second at a load average of about 150, and almost none for 20 s at 270. It was ready about 50 s after the benchmark's load had ended, and `verify` found that 0 of 16,011,325 keys differed.
So that copy was slow and right. Whether it would have ended under that load is not shown.

# The baseline

The tag `baseline` is commit `01563d356a2d`. It is the first on which the main job ran for ten minutes.
It already has imports by reference, the off-heap cache and pinned shards, because the earlier
measurements had ruled out the simpler design. The first commit that ran at all, `a75ed9a`, served
680,000 to 770,000 of 1 million offered operations/s; the baseline served all of 1.1 million.

    bin/lineal cluster start --directory D
    bin/lineal bench --directory D --workload workloads/peak.toml --records 200000 --rate 100000 --warmup 40

One run of 600 s on a 32-vCPU virtual machine, with builds running on four CPUs at times: 100,000 good
operations/s, no error, no violation, no failover, and ten identical replicas.

| Latency, ms | p50 | p99 | p99.9 | p99 limit |
| --- | --- | --- | --- | --- |
| Local read | 0.53 | 3.3 | 7.3 | 5 |
| Multi-read | 0.66 | 4.8 | 10.6 | 10 |
| Write or `LATEST` read at the master | 3.6 | 14.1 | 51 | 20 |
| Remote read, beyond the round trip | 5.2 | 16.3 | 49 | 25 |
| Remote write, beyond the round trip | 9.6 | 27.3 | 83 | 40 |
| Lag, beyond one way | 5.0 | 16.4 | 55 | 100 |

Every limit held over the whole run, but in only 55 of 60 windows, where 57 are required. So the run
failed. It took 10.5 server cores, 4.1 of them in the queue.

## Against later commits

Three alternating runs each at 1 million operations/s, 200,000 records and 20 s:

| | Good operations/s | Time that the vCPUs waited for the host, s |
| --- | --- | --- |
| `baseline` | 615,000, 625,000, 495,000 | 1,687, 1,606, 1,527 |
| `13709ab` | 597,000, 753,000, 920,000 | 1,360, 1,217, 953 |

The medians differ by a factor of 1.22, and that is not evidence of a gain: the host withheld a quarter
to two fifths of the machine, and less as the runs went on. On a quiet host both commits serve the
whole million. The comparison needs repeating.

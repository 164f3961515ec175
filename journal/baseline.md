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
whole million. The comparison was repeated.

Three alternating runs each at 1 million operations/s on 2 million records, after 45 s of warm-up. The
baseline ran for 120 s and the later commit for 600 s, so the later one saw more checkpoints and hot-set shifts.

| | Operations/s per server core | Local read p99, ms | Windows within the limits | vCPU wait, s |
| --- | --- | --- | --- | --- |
| `baseline` | 69,000, 63,200, 65,100 | 1,024, 324, 15.9 | 0, 0 and 2 of 12 | 2,240, 18, 17 |
| `9bd0bf6` | 72,100, 71,600, 75,000 | 3.7, 3.9, 3.3 | 53, 53 and 54 of 60 | 20, 33, 5 |

The ratio of the medians per core is 1.11. The baseline's first run met a busy host, and does not count
against it. The queue fell from 2.9 cores to 2.0: to 2.5 by writing the journal on the I/O thread, and the
rest, by subtraction, from an append interval of 8 ms instead of 6.

The same comparison at `deeee30`, after 75 s of warm-up. The baseline ran for 50 s and the later commit for 600 s.

| | Operations/s per server core | Local read p99, ms | Windows within the limits | vCPU wait, s |
| --- | --- | --- | --- | --- |
| `baseline` | 64,700, 69,000, 62,500 | over 1% failed, 872, 32.5 | 0, 0 and 0 of 5 | 4,050, 1,175, 14 |
| `deeee30` | 68,200, 76,100, 75,900 | 101, 6.9, 2.7 | 0, 48 and 57 of 60 | 5,915, 1,020, 5 |

The ratio of the medians per core is 1.17, and that of the last pair, which had a quiet host, 1.21.

# RocksDB at its best

## Problem

Beyond memory, 0.1.0 served 6,900 operations/s per core, and the target is 40,000. [A store of our own](log-structured-store.md)
needs far more proof than a library, so it is justified only if tuning RocksDB cannot close that gap.

## Options

Commit `e164206` has them all, selected by the environment variables in `RocksTuning`. It is an ancestor of `main`, merged without its changes.

| Option | Purpose |
| --- | --- |
| RocksDB 11.8.1 instead of 9.9.3 | |
| One `multiGet` for up to 8 misses | Fewer wake-ups of the read threads |
| Universal compaction, at 50% space amplification (the default there) | Fewer rewrites |
| Blob files with LZ4, and a `HyperClockCache` with hashed blocks for the keys, in a fifth of the memory | Compaction moves keys, not records |
| Memtables and indexes within `storage.cache_size`, at 10% and 5% | An equal memory budget; 0.1.0 adds them to it |

## Measurements

An eighth of `dense-site.toml`, with direct I/O in every store. The builds ran in turn on one machine with 32 cores, each on a new cluster:

```sh
export LINEAL_NO_PINNING=1
bin/lineal cluster start --directory D --sites 1 --partitions 8 --set storage.threads=4 --set storage.cache_size=425MiB
bin/lineal bench --directory D --workload workloads/dense-site.toml --records 2000000 --rate 80000 --warmup 45 --duration 40
```

80,000 operations/s is just below 0.1.0's saturation. Disk figures are the block device's, for both replicas and the queue. No completed run had a violation.

| Store | Round | CPU stolen | Per core | Refused | Disk reads per operation | Disk bytes per write | Disk bytes per stored record | Read p99, ms | Write p99, ms | Passed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0, `0178a9a` | 1 | 29% | 6,500 | 3.4% | 0.57 | 12,800 | 1,689 | refused | refused | no |
| | 2 | 0.04% | 7,900 | 0.02% | 0.61 | 12,600 | 1,553 | 21.9 | 77.8 | no |
| | 3 | 0.03% | 9,000 | 0 | 0.61 | 12,500 | 1,554 | 5.8 | 26.1 | no |
| Tuned, universal, `e164206` | 1 | 5.5% | 7,800 | 1.3% | 0.64 | 14,400 | 1,538 | 153 | refused | no |
| | 2 | 0.01% | 10,300 | 0 | 0.63 | 11,500 | 1,529 | 7.4 | 18.9 | no |
| | 3 | 0.01% | 11,500 | 0 | 0.64 | 10,200 | 1,507 | 6.4 | 16.8 | no |
| The log, `697b821` | 1 | 0.15% | 20,200 | 0 | 0.46 | 3,070 | 1,503 | 3.8 | 14.3 | no |
| | 2 | 0.01% | 24,200 | 0 | 0.46 | 3,065 | 1,509 | 2.8 | 12.4 | yes |
| | 3 | 0.01% | 25,800 | 0 | 0.46 | 3,044 | 1,508 | 2.6 | 11.9 | yes |

Resident memory per stored record was 1,490 to 1,570 bytes, 1,440 to 1,530, and 1,230 to 1,240. Loading took 25 to 34 s, 18 to 28 s, and 15 to 19 s.

**What these runs do not show.**

- Blob files have no valid figure. Their one run had 34% of its CPU stolen, served about 72,000 operations/s on 12 cores, and reached the script's timeout.
- Round 1 was disturbed for both RocksDB builds, which leaves two comparable rounds. The options were not measured one by one.
- The log was not in its steady state: in round 3 its CPU rose from 2.7 to 3.5 cores over the four windows. The last windows of rounds 2 and 3 give
  22,000 to 23,000 per core. Expect more disk writes once it cleans at the full rate; [its journal](log-structured-store.md) has longer runs.
- The builds also differ outside the store. The queue nodes used 0.3 to 0.5 cores in all of them.

## Decision

The log is the only store. In the undisturbed rounds, tuning gained 27 to 30% over 0.1.0, and the log served 2.2 to 2.3 times as much per core
as tuned RocksDB, or twice by its last window. No RocksDB run met the read limit at 42% of the required 190,000 operations/s.

The causes are inferred from the designs, not from a profile of these runs. RocksDB's Java reads block, so every batch of misses passes to another thread
and back. Every update reads its record at both replicas and rewrites all of it, where the log appends a delta. Blob files change neither. A merge
operator could apply deltas, but it would be C++ that duplicates the record format, and was not built.

## The cached main job

`peak.toml` at five sites and 1,000,000 operations/s, pinned, with imports by reference in both builds. Runs alternated, with 45 s of warm-up and 60 s
measured. None had a violation or a failover.

| Build | Round | CPU stolen | Per core | Errors | Read p99, ms | Disk bytes per write | Passed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 1 | 3.2% | 66,800 | 0 | 6.4 | 5,260 | no |
| | 2 | 2.9% | 56,500 | 3.1% | refused | 5,810 | no |
| | 3 | 0.03% | 41,000 | 17% | refused | 3,930 | no |
| The log, `ba742f8` | 1 | 0.42% | 69,800 | 0 | 5.0 | 5,830 | no: 2 of 6 windows met every limit |
| | 2 | 0.03% | 74,700 | 0 | 4.4 | 5,630 | no: 4 of 6 |
| | 3 | 0.01% | 83,000 | 0 | 3.5 | 5,500 | yes |

This shows no regression, but it does not establish a gain: two of 0.1.0's runs were disturbed, and the third was saturated throughout, for an unknown reason.

## After the tuning of the log

The commands of [the measurements](#measurements) again, alternating 0.1.0 and `a610dbb`. [Performance](earlier-performance.md#from-disk) has the results.
At most 0.11% of the CPU time was stolen, and no request failed. The disk did 48,000 to 49,000 reads/s and wrote 196 to 211 MiB/s for 0.1.0, against 20,000 and 58.
Resident memory per stored record was 1,505 to 1,553 bytes against 1,230 to 1,279. The whole command took longer with the log, 160 to 185 s against 131 to 140; I did not time its phases.

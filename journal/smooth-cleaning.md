# Cleaning without bursts

## Problem

`peak.toml` at 500,000/s wrote 6.8 KB per write, and the goal is 6.5. After five minutes [the disk's rate rose](cheaper-cycles.md#where-the-time-goes-now) from 240 to 400 MB/s for 40 s.

## Method

[`WriteBackBenchmark`](delta-write-back.md#method), with temporary counters for each kind of entry and each 20 s. One run of each, whose byte counts do not depend on the machine's load. Its hot sets do differ with its size, which moves the worst 20 s by up to half.

| Case | Settings |
| --- | --- |
| Cached: 2 million records at 35,000 writes/s | 250,000 records, 4,384 writes/s, a checkpoint every 30 s, segments of 8 MiB, rounds of 660 s |
| The same, small | A quarter of the records, the rate and the segment |
| Sixfold; elevenfold | 125,000 records in 45; 26 MiB, 296 writes/s, a checkpoint every 40 s, segments of 1 MiB. Those add 4% to the earlier figures |

## Cause

The benchmark had the same burst at the same time: 260 bytes per write, and 675 after 320 s.

A checkpoint writes a record whole, instead of a delta, if the cleaner would soon rewrite it. It estimated that by comparing the segment's live fraction with that of recent victims.
The segments of a bulk load empty at the same rate, so after the first victim all of them seemed next. Every changed record was written whole, which made dead bytes faster, for which the cleaner moved more.
That also merged all deltas at once, so the store was in step again, and the burst returned.

## Options

The small cached case, in bytes per write:

| | First 660 s | Its worst 20 s | Steady | Files per record |
| --- | --- | --- | --- | --- |
| Before | 250 | 484 | 306 | 2,170 |
| Deltas up to 80% of a record instead of 50%, alone | 254 | 894 | 281 to 338, in bursts | 2,330 |
| The estimate is the segment's rank among the victims, plus the space that is left before cleaning | 252 | 425 | 304 | 2,140 |
| And that space counts with 0.4 | 255 | 374 | 303 | 2,140 |
| And deltas up to 70% | 249 | 351 | 297 | 2,170 |
| **The same with 0.6** | **247** | **355** | **297** | 2,170 |
| With 3, and deltas up to 80% | 245 | 560 | 297 | 2,180 |

Ranks differ although live fractions do not. The first segments get their changed records written whole, and are nearly empty when the cleaner starts.

Victims were ordered as if a record with a delta were dead. That is right only while deltas lack memory, so it now counts in proportion to their use of it. The rows with ranks have that, or ignore deltas. In another pair it took the worst 20 s from 475 to 412.
Ignoring deltas in the sixfold case made 8% of the first round's updates read their record.

| The cached case | First 660 s | Its worst 20 s | Steady; its worst 20 s | Files | Read before the store serves, MB |
| --- | --- | --- | --- | --- | --- |
| Before | 255 | 675 | 306; 481 | 2,168 | 98 in 960 reads |
| **Now** | 250 | 361 | 297; 335 | 2,156 | 102 in 801 reads |
| And cleaning from 1.7 times the live bytes instead of 1.45 | 233 | 330 | 276; 300 | 2,570 | 123 in 1,035 reads |

The sixfold case is unchanged. With uniform updates, as in `WriteBackTest.firstCleaningAfterABulkLoadIsNoBurst`, every sixth checkpoint wrote 3.5 times the mean before; the worst now writes 1.25 times.

On a separate 32-core machine, five sites ran `peak.toml` at 700,000/s for 145 s, with 700,000 records and 1 GiB of retention, so that cleaning starts after about 100 s. This is one pair, and both runs were disturbed:

| | Stolen | The stores' MB/s in each 10 s around that start | Disk bytes per write | Failed requests |
| --- | --- | --- | --- | --- |
| Before | 11% | 101, 108, 173, **288**, 156, 144, 114 | 6,553 | 12,515 |
| Now | 2.4% | 114, 100, 144, **170**, 150, 152, 153 | 6,501 | 3,739 |

Both had disk stalls of 70 to 90 ms before that start, so this does not show that the bursts caused the stalls. Discards of 20 to 50 MB/s remain, from reused files that a checkpoint truncates and from surplus spares.
A flush could end when its segment is full, which would avoid the former. That was not built.

**My wrong guess** was that the burst was waste. It was mostly postponed work: the stores' 251 bytes before it were below their steady state, and removing it saves only 2 to 3%.

## What stands in the way

**6.5 KB in the main job.** The queue's 15 copies take 4.0 KB, so the ten stores may take 250 bytes each, and their steady state is 297: 187 for whole records, of which about 80 were replaced, 54 for deltas, 39 for the cleaner and 11 for summaries.

| Design | Result |
| --- | --- |
| Chains of deltas | [No gain](delta-write-back.md#options) |
| Twenty settings of the rules above | None below 291 |
| A fifth more disk space | 276, but a restart reads a fifth more. Not kept |
| Longer checkpoint intervals | They lengthen the replay |
| No padding of the journal's syncs to 4 KiB | Not built. By the queue's bytes at 500,000 and 1,000,000/s, costs per sync are up to 0.45 KB per write. Smaller writes could damage acknowledged sectors of a 4 KiB block, and fewer syncs delay commits |

The goal of 5 KB is near the floor: about 205 bytes in each queue copy and 165 in each store are 4.7 KB without any header or cleaning.

**600 bytes beyond memory.**

| Bytes per write | All | Replaced records | Deltas | Merges | Unchanged records moved | Summaries | The cleaner reads | Files per record |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Sixfold | 815 | 83 | 182 | 395 | 66 | 36 | 590 | 1,790 |
| With merges that leave unchanged records in place, while space allows | 811 | 81 | 182 | 396 | 56 | 36 | 640 | 2,020 |
| Elevenfold | 1,394 | 76 | 131 | 633 | 413 | 51 | 1,190 | 1,450 |
| With those merges, up to 1.25 times the live bytes | 1,179 | 78 | 135 | 610 | 242 | 45 | 1,860 | 1,650 |
| Up to 1.45 times | 1,124 | 78 | 132 | 624 | 169 | 43 | 1,740 | 1,900 |

That prototype was not kept. It gains nothing at the goal's density. At a higher one it saves 15 to 19%, but the cleaner reads half more from a disk whose reads are the limit, and a restart has 14 to 31% more files.

Merges are the largest part, and the deltas' memory fixes them. For 600 bytes a record may be merged only once in about five updates. Their values alone then average 300 bytes a record, and the whole cache has 330 beside the index.
So only deltas that stay on disk can meet the goal, at further reads for each miss.

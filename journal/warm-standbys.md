# Failing over with more data than cache

## Problem

A model tester killed one of two storage nodes at 330,000 operations/s, with 1 million records, caches of 512 MiB and two shards each, and restarted it 20 s later. On an idle machine, before these changes:

| Period | Control | 0 to 2 s after the kill | 2 to 12 s | 12 to 20 s | 18 s from the restart |
| --- | --- | --- | --- | --- | --- |
| `ANY` p99, ms | 3.3 | 573 | 364 | 330 | 152 |
| Refused | 0 | 61,558 | 103,284 | 61,494 | 115,804 |

There are four causes.

1. A standby serves no reads, so it does not know the hot keys. After a restart it caches the records that were written last.
2. It has lent most of its record cache to leaders, and got that back within 6 s.
3. A shard collected finished reads at the start of a pass, and submitted new ones at its end. With long passes the disk was mostly idle, although every slot was taken.
4. The survivor is near the limit of its CPUs, as the fourth column shows: by then its cache is warm.

## Options for the hot keys

| Option | Verdict |
| --- | --- |
| Send some `ANY` reads to the standby | Not built. Clients would wait for its misses |
| Send the keys of the leader's main queue | Not built. The policy counts only to 3, so it cannot say which of them fit a standby's smaller cache |
| **Send the key of every n-th hit** | Built. A key appears as often as it is read, so the hottest arrive first, and a shift of the hot set needs no code |

The standby treats each key as a lookup, with at most 16 reads in flight, and drops the rest of a sample when the next arrives. Normally n is 128, which bounds the added disk reads to 0.8% of the leader's reads.
In the 5 s before a planned handover it is 4. A leader that has all its records cached sends nothing, and waits until its successor has finished filling its cache.
In `HotKeysTest`, a sample of one in four raises a standby's hit rate from under 10% to over 95% of its leader's.

## The other changes

- A promoted standby takes its memory back in steps four times as large, within 1.5 s.
- While reads wait for a slot, a shard collects and submits at both ends of a pass. If nearly all reads have finished by then, the loop and not the disk is the limit, and the limit grows, up to 128.
  A fixed 128 would overflow the device's queue when the disk is the limit, and each read beyond it would take a thread.

## Result

One run on the idle machine. The build also has other changes, among them the fair scheduler's, so no change has a figure of its own.

| Period | Control | 0 to 2 s after the kill | 2 to 12 s | 12 to 20 s | 18 s from the restart |
| --- | --- | --- | --- | --- | --- |
| `ANY` p99, ms | 21.8 | 528 | 25.2 | 5.4 | 183 |
| Refused | 0 | 88,380 | 36,601 | 0 | 7,486 |

**The goal is missed:** no refusal from 2 s after the kill and none at the return, with a p99 of at most three times the control. The survivor now keeps up once it has settled.
The control's p99 is unexplained; the disk [stalls about every 30 s](disk-congestion.md). The run's 20 s before the kill sample only about 9,000 hits per partition, which by arithmetic warms the hottest 700 keys.

## After the changes for jitter

Most of the remaining refusals were [the client's](jitter.md). One run of each build on the idle machine; the cells have the `ANY` p99 in ms, and the refusals:

| Build | Control | 0 to 2 s after the kill | 2 to 12 s | 18 s from the restart |
| --- | --- | --- | --- | --- |
| c307f583 | 3.3 | 250; 6,565 | 81 | 232; 70,990 |
| a09a1d84 | 2.7 | 79; 0 | 28.5 | 167; 0 |
| 982ccde9, on another host | 3.1 | 127; 0 | 5.2 | 590; 79,121 |

The kill now costs no request. **The return still misses its goal.** In the last run, `client_throttle` refused from 9 to 13 s after the restart, which is about when the partitions go back.
I suspected the cold JVM, which gets all of its partitions at once. A [later trace](admission.md#the-goals-row-by-row) showed a saturated survivor instead.

A denser sample gains little. At 100,000 operations/s with 400,000 records and caches of 200 MiB, the survivor's disk reads show how cold it is. These are MB/s, in one run each on a loaded machine:

| One key in | Before the kill | 0 to 4 s after it | 10 to 18 s |
| --- | --- | --- | --- |
| 128 | 13 | 33 | 30 |
| 16 | 14 | 30 | 30 |

So a promoted standby misses a tenth more for a few seconds, and the sample stays at one in 128. Untried: handing partitions back one at a time.

## Where a survivor's time goes

At 100,000 operations/s on one shard, on a machine with a load average over 100, the thread was 82% busy:

| Part | Share |
| --- | --- |
| `io_submit` | 15% |
| Completions: checksum, decompression, deltas, replies | 12% |
| Evictions | 6% |
| The index | 5% |

So misses take about two fifths. With an exponent of 1, a cache of twice the size would remove only a quarter of them.

# Overlapping checkpoints

## Problem

Checkpoints took 11% of the storage nodes' CPU in [a profile of the main job](main-job-cpu.md), the largest part that serves no request.
With imports by value, the default, one run at 1,000,000 operations/s collapsed with the disk at 860 MiB/s.

One checkpoint ran at a time, and its flush filled most of the interval. So the log spanned two intervals, and an interval could be only half of
`queue.retention_size`. By value that is 45 s of the main job, in which three quarters of the records change. Each was then written whole, at ten replicas.

## Options

The rates are arithmetic, in records written per second and replica set, for 2 million records and 70,000 writes/s.

| Option | By reference | By value | Verdict |
| --- | --- | --- | --- |
| As it was | 16,000 | 32,000 | |
| A larger retention | 16,000 | 16,000 | Not built. It needs 2.7 times the queue's disk space, and does nothing for the 2 minutes that bound a replay |
| Write a cached record's changed fields as a delta | as many, of about half the bytes | the same | Not built. Each entry still costs an index update, and a restart holds all deltas in memory |
| One endless sweep over the records, with the checkpoint one sweep behind | 9,500 | 22,000 | Not built. It writes a record that changed a moment ago as readily as an old one |
| **Write the oldest changes first, as late as possible** | 10,300 | 19,000 | Chosen, with a log of 200 s where the sweep's figure needs 230 |

## Design

A checkpoint starts every 40 s, or every 18% of the log, and may take four such intervals. A record joins the group of the interval in which it
became dirty, and stays there however often it changes. The store writes the oldest group at the lowest rate that meets every pending deadline.

Pacing each group over its last interval would be simpler. But after a load, half of all records fall into the first group, and would be written at over twice the old peak rate.

| | Before | After |
| --- | --- | --- |
| Log that a restart replays: mean, longest | 160 s, 234 s | 175 s, 200 s |
| Segments sealed by checkpoints | one in 2 minutes | one in 40 s |

A record that moves to another size class must keep its group. The code had marked it clean and then dirty, which would have let an earlier checkpoint complete without it.
`FlusherTest` covers that, and `PowerLossTest` runs with up to five flushes at once.

## Measured

By reference, the main job wrote 2.9 KB to disk per write, where earlier runs of this store wrote 5.5 to 6.4 KB. Those were on another day, and shorter.
[The stalls](log-structured-store.md#the-stalls-of-the-cached-main-job) of every earlier run did not occur in the one undisturbed run since. I have not shown that this change ended them.

**By value it was not enough.** The disk was asked for 500 to 660 MiB/s, and the run [still collapsed](speed-measurements.md).

A reviewer cut the power of one machine three times under load, with 96 MB of retention. No record of 30 million acknowledged writes was wrong.

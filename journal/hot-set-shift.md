# The seconds after the hot set shifts

## Problem

`dense-site.toml` redraws its ranking every minute. At 190,000 operations/s the latency limits hold between shifts on a quiet host, and most
10 s windows with a shift fail. Those are a sixth of all windows, and a twentieth may fail.

## The roofline

After a shift, the first read of each key must go to the disk, whatever the cache's size. With 181,000 keys read a second and an exponent of 0.99,
by arithmetic:

| Seconds after the shift | 0.01 | 0.1 | 0.5 | 1 | 5 | 30 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First reads a second | 123,000 | 99,000 | 82,000 | 75,000 | 57,000 | 37,000 | 30,000 |

A disk that does fewer builds a queue. Taking 4% of the records as cached already:

| The disk's reads a second | 78,000 | 90,000 | 100,000 | 110,000 |
| --- | --- | --- | --- | --- |
| Longest wait, ms | 72 | 20 | 7 | 3 |

A multi-read's limit of 10 ms therefore needs a little over 100,000. Both nodes and the queue share one virtual disk with one hardware queue. In three shifts that
were sampled every 0.1 s, it peaked at 101,000, 84,000 and 82,000 reads a second, beside the queue's 2,000 writes and 700 flushes, while the shards were 50 to 65% busy.
The read p99 of those 5 s was 7, 56 and 28 ms. **So the disk is the limit**, and the roofline's 115,000 was measured on an idle disk.

## Options

| Option | Result |
| --- | --- |
| More cache for leaders | Not built. First reads average 41,000 a second over a minute, and the disk did 48,000 with the cleaner's |
| More shard threads | Not built. The shards are not saturated |
| Serve the newest read first | Not built. It would help the p99, but the queued thousands would wait for 0.3 s and fail the p99.9 |
| Pause the cleaner while the read rate is 1.5 times its average | Was there. A saturated disk caps that rate, so the cleaner resumed after 0.5 s and added 200 MB/s of reads and as much of writes. One overload lasted 1.9 s |
| Also pause it while any read waits for a slot | Built. A comparable overload lasted 0.4 s. But on a slow host single waits are common, so the cleaner nearly stopped for 10 s |
| **Also pause it while 24 reads wait**, and pace it by its backlog | Chosen. It then cleans steadily, not in spurts of over 300 MB/s |

These were single runs on a host whose speed changed by a quarter between them.

## The heap after a restart

One restart raised the servers' CPU from about 5.1 to 5.7 cores, and I first suspected the new index directory. The profile showed 10% in the collector: `RecentWrites`
held 400 MB of a 1 GiB heap. A replay stamps two minutes of writes with one time, each replica's array doubled for them, and none ever shrank.
The entries are now in pages, which are dropped as they expire. The collector then took 1%.

## Thirty minutes

With these changes, two runs of 30 minutes did 39,750 and 36,500 operations/s per core, against 33,700 in the run of 10 minutes before them.
148 and 109 of 180 windows passed, against 16 of 60. [The manual](earlier-performance.md#the-whole-density) has their other figures. The hot set shifts in one window of six,
so a run in which every shift fails has at most 150. A third run, with [smaller index leaves](index-directory.md), averaged 4.8 cores in its first 18 minutes. Its report was lost.

## After the read path was rebuilt

One undisturbed run each on an idle machine, at 190,000 operations/s, with 6 million records and the cache scaled to 1,181 MiB. Both met every limit. They are too short to judge the shifts or a steady state of cleaning.

| Shards per node; cycle | Duration | Server cores | Operations/s per core | Read p99; write p99, ms |
| --- | --- | --- | --- | --- |
| 4; 500 us | 60 s | 5.16 | 36,800 | 2.9; 11.8 |
| **2; 800 us, the defaults** | 40 s | 3.44 | 55,150 | 4.3; 12.7 |

The builds differ too. In the first run `sendto` took 0.79 cores and `io_submit` 0.56, both mostly per call, so fewer and longer cycles are the likely cause.

## A burst that never ends

The pause for read bursts had a fault, which a reviewer found under steady writes with 32 MB of cache. The cleaner measured its backlog only between segments, so a walk that paused
in the middle of one never learned that it had become urgent. 180 MB of records grew to 2.9 GB in 150 s, and filled the disk. It now measures the backlog every 100 ms of a burst.
The same load used 230 MB after four minutes (`ReadBurstTest`). The runs above predate this fix.

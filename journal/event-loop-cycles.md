# The fixed CPU cost, and a shard's cycles

## Problem

In 0.2.1 the main job's servers took about 5.5 cores plus 10 us an operation. The [fence check](fence-check.md) then added 5.4 cores at 600,000 operations/s.
The goal is 9.6 cores in all at 1,000,000/s.

"Idle" figures are from five sites with 20 pinned shards on an otherwise idle 32-core virtual machine, whose hosts differ by 15%. "Busy" figures are from
one to three sites on 8 CPUs of a machine with a load average of 40 to 90. There, shards wait for a CPU as long as they run, which batches their work by itself, and so understates every gain below.

## What the fixed cost is

CPU time per thread from `schedstat`, and async-profiler, for three sites on the busy machine, before the fence check:

| Cores | No traffic | 120,000/s |
| --- | --- | --- |
| 12 shards | 0.34 | 2.14 |
| The queue's I/O threads | 0.04 | 0.36 |
| Compilers, in the first minutes | 0.25 | 0.62 |
| All others: ZooKeeper, collectors, monitoring, front ends, store threads | 0.22 | 0.24 |

So threads and timers are about a sixth of it at five sites. The cost is per message: a shard made 1,900 passes a second, at 94 us each, and served five operations in one.

| Share of a shard's time at 120,000/s | |
| --- | --- |
| Socket writes, with the delivery on loopback | 18%, of which Netty 3% |
| Socket reads | 8%, of which Netty's allocator 2.4% and acknowledgements 2% |
| Waiting and waking | 8% |
| The 50 ms ticks | 3.4% |

A small write costs 10 to 15 us, which is as much as several whole reads. Without traffic, a wake-up took 81 us, because all its code and data had left the CPU's caches.

## Cycles

A shard now polls, sends one fence round, awaits it, writes each connection once, and sleeps. [The manual](../docs/architecture.md#the-event-loop) has the rules.
The pause replaces that of the fence check, so a read pays it once.

Modes were switched within one run. On the idle machine each ran twice for 10 s at 600,000/s, before the read ring and the pinned check threads. On the busy one it is the median of six
periods of 1 s, at two sites and 160,000/s.

| Mode | Idle: shards | Queue threads | Wake-ups/s, thousands | Read p99, ms | Busy: shards |
| --- | --- | --- | --- | --- | --- |
| No cycles | 12.5, 11.7 | 2.8, 2.5 | 41, 46 | 8.1, 4.0 | 2.05 |
| And writes that skip Netty's pipeline | 12.6, 11.8 | 2.8, 2.6 | 43, 47 | 7.3, 4.5 | 2.04 |
| And cycles of 450 us | 12.0, 11.8 | 2.8, 2.8 | 38, 42 | 8.2, 4.5 | |
| 700 us | 10.7, 11.7 | 2.5, 2.6 | 38, 36 | 4.3, 5.2 | 1.91 |
| 700 us, and no delay of requests to other sites | 10.5, 11.4 | 2.4, 2.5 | 38, 35 | 4.3, 5.7 | 1.97 |
| 700 us, and `ANY` replies are not held for the round | 9.9, 10.3 | 2.2, 2.4 | 33, 32 | 4.6, 4.2 | |
| 1,000 us | 9.3, 10.6 | 2.1, 2.3 | 34, 28 | 6.1, 4.8 | 1.81 |

Two periods of one mode differ by up to 14%, so only the trend is certain: about 10% at 700 us and 17% at 1,000. A later build, with short scheduler slices, had one undisturbed run of 40 s for each length:

| Cycle | Server cores | Shards | Answering threads | Read median, ms | Its p99 |
| --- | --- | --- | --- | --- | --- |
| 400 us | 13.3 | 9.2 | 1.5 | 1.3 | 3.2 |
| 800 us | 12.3 | 8.3 | 1.2 | 1.5 | 3.6 |
| 1,300 us | 10.5 | 7.3 | 0.9 | 1.7 | 3.7 |

- **Skipping the pipeline showed no gain,** although its frames had 3%. I kept it with the reused buffers, which were in every row and were not timed apart. In the next profile, allocation for socket reads had fallen from 2.4% to the queue's 1.1%, and the queue's sockets then got the shared buffer too.
- **Delaying requests to other sites** saved 3% on the busy machine, and nothing visible on the idle one. With `default-reads.toml`, before its reads were batched, shards took 10.0 and 12.2 cores with it, and 12.0 and 13.0 without. At four cycles it added 2 to 3 ms to the remote p99, which was then 22 of 25 ms. It is now 2 ms.
- **Timers interrupted the sleep,** each with a poll and often a write. Letting them wait for the next cycle, and yielding before the wait for the round, gave 1.60 against 1.68 on the busy machine. Only the first was kept, except for appends, which must coincide with those of other leaders.
- **Holding `ANY` replies** saves a write per connection. Not holding them seemed cheaper above, probably because the round had ended when the write had. With the busy machine's later runs it was 1.65 against 1.68, and 1.60 against 1.60.
- **Not awaiting the round at all,** and collecting it at the next cycle, had a quarter fewer wake-ups, but saved nothing beyond the timers (1.62). It adds a cycle to each read.

A second run on the idle machine, of these last three, showed equal wake-ups for cycles of 500 and 1,200 us. Its switch cannot have worked, and I did not find why.
Set in the configuration instead, those lengths gave 3,400 and 2,200 context switches a second per pinned shard on the busy machine.

## The order within a cycle

A cycle first did everything that had arrived, and then sent its round. So its reads waited for pushes, commits, stream batches and timers, which now follow the replies.
A verdict also reached its reads in two deferred tasks, with a write between them, so holding `ANY` replies had not saved the second write.

Wall-clock latency means nothing on the busy machine, so I took the thread's CPU time from a cycle's start to the write of its confirmed reads. The modes took turns of 300 ms at two sites and 140,000/s, with 14% writes,
at a load average of over 100, which made cycles long. The figures are means over eight shards:

| | Median, us | p90 | p99 | Writes per cycle |
| --- | --- | --- | --- | --- |
| Before | | | | 1.05 |
| Both tasks before the write | 380 | 1,113 | 3,199 | 0.98 |
| And replication and timers after it | 301 | 918 | 2,618 | 0.97 |

With that order and the other changes of that time, the idle machine ran 600,000/s for 30 s, alternately. All four runs met every limit, and 800 us stayed the default.

| Cycle | Server cores | Read median, ms | Its p99 |
| --- | --- | --- | --- |
| 800 us | 11.35, 11.40 | 1.4, 1.4 | 2.7, 2.8 |
| 1,200 us | 10.90, 10.51 | 1.6, 1.6 | 3.2, 3.0 |

## Closed loops

Cycles limit a client that awaits each reply to one request per cycle. A shard cannot see that from its input: a client with many threads sends at any time, because other shards answer at any time.

| Option | Verdict |
| --- | --- |
| A pause that grows with the requests of the last cycle | At 25,000 requests/s a shard needs 40 us per request to keep its pause, which then caps every closed loop at that rate |
| The client says whether it waits | It does not know: a callback can start the next request |
| Arrivals during the wait for the round show an open loop | Only if all shards' cycles coincide |
| Try both, and compare the rates | Chosen. The slots are on the wall clock, because a client that uses 16 shards barely notices one |

The front ends' reads above `ANY` count towards the load too. Otherwise independent Redis requests would get a fence round for every few reads.

The first version tried every second. That would have put the slot without cycles, 4% of the time, into the p99 of a shard that needs them.
In the second, only shards without cycles tried every second. One shard's wrong verdict would then have spread, because the others' trials met a client that it had throttled. Now all try in every fourth second.

The trial tolerates a loss of a fifth, which its noise requires. So on the busy machine, where 48 HTTP connections were bound by the CPU, the shards kept their cycles.

## A mistake

The first build with cycles took 3.7 cores instead of 2.2. Netty's `delayNanos` takes `System.nanoTime`, but its deadlines count from the process's start, so the loop never slept.

## What stands in the way

At 600,000/s with cycles, the storage nodes' small writes still took 1.75 cores, and the answering threads 1.45. By count, a shard sends about 2,200 fence checks a second, 1,300 batches of replies, 1,100 batches
of requests to other sites, and 1,000 appends, pushes and stream batches. Only a longer cycle lowers the first two, and it raises the read p99. So the goals of 2.5 ms and 9.6 cores pull against each other, and no length met either.

| Not built | Why not |
| --- | --- |
| io_uring | Entering the kernel is 0.5% of a shard's time. The rest is TCP, which it does not shorten |
| Sends without a copy | Loopback copies anyway |
| Unix sockets on one machine | Only the benchmark would gain |
| The same phase for all shards' cycles | Two threads of one core would then always run together |
| Starting a cycle when the next request arrives | It saves latency only with one client thread per shard, and costs a wake-up |

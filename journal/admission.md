# One design for admission and scheduling

## Problem

A model tester's stress runs showed that one client could delay all others, that sustained overload was served at latencies near the timeout, and that writes then ended with unknown outcomes.
Each limiter counted frames, calls or bytes of one partition. None knew who had sent the work, and few knew how long it waited.

All real runs below are single ones, on a shared 32-core machine with a load average of 50 to 160, unless they say otherwise. "Before" is 6d720355. The **small cluster** is one site with two storage nodes of one shard each.

## The design

Work waits in three places, and each has one mechanism.

| Where it waits | Mechanism | It replaces |
| --- | --- | --- |
| For the shard's thread | `FairScheduler` gives turns by cost to identities, and then to connections. A backlog stays in its own connection | 256 frames per turn |
| In a connection | The sender measures that queue, and refuses the excess: `QueueThrottle` in the Java client, `PipelineWindow` for Redis | The client's rule that refused all calls or none |
| For a commit, a disk read or another site | A `LatencyWindow` bounds the work that can no longer be refused. The rest waits in a `CallQueue`, by client | `LoadLimiter`, `ForwardLimiter` and its probes, the budgets of `PendingRequests` |

Limits on memory remain, as a last resort. They are pooled per shard (`SharedPool`), with a guaranteed part for each leader.

Every queue follows one rule. A burst cannot be told from the start of an overload, so it is admitted. Only when requests keep arriving behind a queue that advances too slowly does the queue become short.
**The price is the onset:** for the first second or two of an overload, accepted requests wait up to about 0.5 s. [Jitter](jitter.md#the-second-detector) has since made the client's onset longer.

## Sharing the thread

| Option | Verdict |
| --- | --- |
| Measure each turn with a clock | Not built. Most of a write's work follows its turn, and a preemption would be charged to whoever was running |
| **Estimated costs by kind and bytes** | Built. A read costs two additions. A cold JVM or TLS makes the passes longer than planned |
| The server reads ahead, and sheds by age | Not built. 250 ms of reads are 18 MB per connection, and at ten times capacity even refusals of 0.1 us take a quarter of the thread |
| The client keeps a window | Not built. Whatever comes first in each batch takes it, so writes would starve |
| **The client refuses at random, by the predicted delay** | Built. My first version updated that prediction after each request. At ten times capacity in a model, the second half of each batch then got 44% instead of 50% |

I first charged a write 8 us. A pass then admitted 140 writes and applied 128, so the backlog formed behind the scheduler, and the other client's reads had a median of 5 ms. The charge became 16 us, and [later](#a-shorter-pass-beside-a-flood) 64.

The throttle first took any gap above 100 ms between two pongs for a pause. With 1 MB reads, pongs are seconds apart, so it overestimated the rate, and the reader alternated between a flood and 3 s of refusals. It now subtracts only silence.

Clients without an identity are grouped by host and protocol. As equals, 16 HTTP connections would leave three Java clients a sixth of the shard.

### Figures

One run of each build on a 32-core machine of its own, whose host was disturbed, the first run more than the second. Latencies are p99 in ms, from the scheduled time. The other client sends 62,000 operations/s.

| Small cluster | Before | After |
| --- | --- | --- |
| The other client's `ANY`, `LATEST` and writes, alone | 19, 33, 40 | 2.7, 3.0, 11 |
| Beside 400,000 offered updates/s | 187, 243, 1,352; writes refused | 7.4, **12.9**, 31; none refused |
| The flood's own rate, latency and unknown outcomes | 62,000; 2,130; 70,738 | 185,000; 87; 0 |
| Alone, and beside a reader of 1 MB records: `ANY`; `LATEST` | 8.3 to 54; 14 to 85 | 6.3 to 6.6; 7.9 to 11.0 |
| Only writes, 500,000/s offered: rate, latency, unknown | 91,000; 2,114; 57,448 | 151,000; 91; 0 |
| 1,000 pipelining Redis connections, against the slower of two controls | 2% | 101%, or 54% of the faster |

| The mix, offered per second | `ANY`, `LATEST` and writes served, thousands: before | After | Their latency, after |
| --- | --- | --- | --- |
| 700,000 | 311, 52, 15 | 366, 120, 36 | 38, 46, 57 |
| 1,050,000 | | 339, 110, 33 | 59, 69, 80 |
| 2,100,000 | 366, 57, 17 | 323, 102, 30 | **129, 140, 152** |
| 5,600,000, much of it unsent | | 388, 99, 26 | **399, 406, 414** |

The capacity was about 520,000/s in that run. The latencies of the last two rows include the generator's own delay, which it caps at 200 ms; I did not measure that part.
On the shared machine, 16 HTTP readers of 1 MB took the other client's `ANY` p99 from 4.8 to 26 before, and from 5.6 to 9.5 after. Their own rate fell from 1,490 to 980/s.

A later run, of d24ec6af, was undisturbed. Its figures are in [the manual](earlier-performance.md#overload). What still misses its goal:

- Beside the flood, the other client's `LATEST` p99 went from 3.2 to 15 ms, and its writes' from 12 to 33, where the goal is a doubling or 10 ms. Beside the large reader, its writes went from 11 to 40 ms.
  I suspect the flood's seals and acknowledgements, which run outside the turns, but took no profile.
- The pipelines got 85% of the slower control, against a goal of 90%, and 27 unknown outcomes a second.
- With 16 partitions, on the shared machine at a load average of 180, `lineal bench --fault read-large-records` passed. `--fault flood-writes` failed twice. In the second run no request failed, but the read p99 went from 11 to 29 ms.

### A shorter pass beside a flood

By the thread's CPU clock, a pass beside a flood took 1.7 ms on average, and one in 36 over 4 ms. No single task explained that: the turns and the applies took a third each. A read waits for about three passes.
One run on the idle machine switched the settings every 5 s, in this order. The other client's p99s alone were 2.2, 2.4 and 10.7 ms.

| Charge of a write, us; applies per task | Its `ANY`, `LATEST` and write p99, ms | The flood's rate, thousands |
| --- | --- | --- |
| 16; 128 | 8.7, 16.6, 35 | 159 |
| 32; 128 | 7.1, 10.8, 22 | 175 |
| **64; 128** | 6.1, 9.3, 20 | 185 |
| 32; 64 | 5.7, 8.3, 23 | 173 |
| 64; 64 | 5.2, 8.2, 26 | 151 |
| 128; 32 | 3.6, 5.2, 19 | 183 |
| 16; 128 again | 6.4, 10.4, 26 | 175 |

The first and last rows show how much the JVM's warming adds. I did not take the best row, because I had not measured what shorter applies cost a catch-up. Nor did I measure the clients' share of a pass during one with the higher charge.

## Redis pipelines

1,000 connections with 200 commands each are more than a shard serves within the 1.8 s that a reply may take. All pipelines advanced together, so nearly every write timed out. Now 4,096 writes run, the oldest pipeline first, and one that is too old is refused whole.
The clients resend at once, so the node must still parse and answer 200,000 commands per timeout. That is the limit of this case. Refusing at 1.3 s gave 60% of the control's rate, against 0% before, so the margin now follows the measured latency.

Serving the newest pipeline first needs as many refusals, and would serve the same connections for ever. It was not built.

## Windows and queues

The limit is a floor plus what the stage completes within a target latency. It needs no estimate of the unloaded latency, which on a shared disk would include the other shards' queues and so drift upwards.

- A window that grew on the first fast replies of a burst sent 28 writes too many to a simulated slow master. Growth now counts the amount with which each sample was taken.
- With a floor of 256 forwarded writes, a master that takes 50 a second gave unknown outcomes. With 64 it gave 9 of 600, and with 48 none. I chose that floor on this test.
- A batch of remote reads that waited 700 ms behind forwarded writes was given up, and its reads were forwarded singly, which took half of the master from the writes. A batch now waits while earlier replies arrive.
- The wait for a stall does not count as a queue: the clock starts when the first call leaves. So a stall of 400 ms below capacity refuses nothing, nor does a link that is silent for 1 s.
- A model tester found that forwarded writes for three sites, waiting for a slow third one, shrank the window of all writes to that master: 1,532 of 1,600 plain ones were refused. They now have their own (`ForwardWindowScenarioTest`).
- `CallSchedule` keeps parked calls in slots of 10 ms, so a tick visits only those that are due.

Without the probes, the simulator's random draws changed, and `SlowCatchUpScenarioTest.localWritesDoNotWaitForLiveImportsThatExceedTheApplier` failed with 540 ms against 500. It was marginal before: of eight start times, three failed (260 to 600 ms).
I left the test alone, and lowered the imports' floor from 128 to 64 KiB and their tolerated wait from 300 to 200 ms. One of the eight then failed (200 to 520 ms), so it is still marginal.

## A slow disk

Three small sites shared a simulated disk: a preloaded library delayed every write to a file, in turns of 32 KiB, for 12 s of a 30 s run of `lineal bench`. No run had a wrong answer.

| Load; the disk | Build | Unknown outcomes | Timeouts | Refusals | Failovers |
| --- | --- | --- | --- | --- | --- |
| `write-heavy.toml` at 25,000/s; a third of the normal rate | Before | 21,632 | 1,926 | 0 | 0 |
| | After | 0 | 0 | 82,863 | 0 |
| | And imports may have four times the pending writes | 0 | 0 | 96,446 | 0 |
| `peak.toml` at 60,000/s; half | Before and after | 0 | 0 | 0 | 0 |
| The same; a quarter, or 8 MB/s for all nodes | Before | 30,670 | 80,500 | 0 | 12 |
| | Floors of 1 MiB | 26,010 | 58,473 | 28,388 | 13 |
| | 512 KiB, which shrink at long latencies; imports yield too | 5,827 | 28,268 | 44,694 | 8 |
| | And the writer's timeout counts from its last commit; imports yield sooner | 3,494 | 16,744 | 55,717 | 7 |

- In the first case the new build committed 439,000 writes in all and the old one 497,000, its unknown ones included. The disk was saturated in both. I suspect that the old build's long queues won more of it from the background writers.
- The imports' larger share halved the lag at the end of the 12 s, from 5.4 to 2.7 s, but it was still growing. Five seconds after the disk's recovery, all latencies were normal.
- **The last case is not solved.** Each journal gets under 1 MB/s, so one batch takes over 2 s, the writer fails, and reads fail during the failover. A window cannot prevent that, because the first batch is in flight before any slow sample.
  The writer now waits 10 s while a majority of its queue nodes answers, because a successor's fence needs the same disks. `LedgerScenarioTest` shows that with syncs of 3 s; I did not repeat the real run.

## Quotas

A rate limit is a token bucket for each node, not for the cluster: that needs no messages, and a node's capacity is what it protects. The refusal is `OVERLOADED` with a cause, so older clients handle it. Without a limit, an identity's read pays for one counter.

## What remains

- `AppendBudget`, the hot-key queues and `LogSpaceLimiter` are still limits of their own. They feed the same `CallQueue`.
  Beyond `ForwardLimiter` and `LoadLimiter`, a survey of the limiters' stated purposes found none to delete. Each bounds something that the three mechanisms do not measure: memory, log space, a standby's lag, imports or a link.
- A standby's disk reads have a fixed limit of 10,000.
- The HTTP and Redis writes of a node count as one client in a `CallQueue`, and `PipelineWindow` orders by age, not by identity.
- A client of release 0.2 gets the fair shares, but keeps its own long queue.

## The goals, row by row

These are single runs on an idle 32-core machine, unless a row says otherwise. Latencies are p99 in ms, of `ANY` reads, `LATEST` reads and writes.
Some commits were measured before a rebase: `1e245c28` became `f81607ad`, `343e250f` became `de94c7a0`, and `a92965a2` has the changes of `fee6ebdf`. The fix in `f43b9b06` followed it.

| Case | Required | Measured | Commit | Verdict, and why |
| --- | --- | --- | --- | --- |
| Another client floods writes | At most double, or under 10 ms; none refused | 3.0, 3.3, 11.7 alone; 5.5, 8.4, 20.6 beside it; none refused | `a92965a2` | Met, narrowly, and also on `343e250f` |
| Another client reads 1 MB records | The same | 2.2, 2.5, 10.7 alone; 4.3, 5.2, 12.3 beside it; none refused | `343e250f` | Met. The reader itself got 241 a second, because the period included its [onset](jitter.md#the-second-detector) |
| 1,000 Redis pipelines | 90% of the normal rate | 102,000/s, or 98% of the slower control; 28 unknown a second | `a92965a2` | **Met in one run of two:** `343e250f` had 75%, and `d24ec6af` 85%. No change for this case lies between the two runs, and the difference is unexplained. Tried: no window (2%), a fixed margin (60%), a measured one. 200,000 commands exceed a timeout's work, and a profile on the shared machine put a refusal at about a quarter of a write |
| 1.7 and 2.3 times the capacity, from 4 clients | 90% goodput; 100 ms; under 0.1% unknown | 801,000 and 887,000/s, against 839,000 at 1.15 times; writes 56,000 and 61,000 against 57,000. Latency 62, 66, 77 and 43, 45, 53. None unknown | `a92965a2` | Met after the onset, which had 672 ms |
| 3.4 and 10 times, from 18 clients | The same | 704,000 and 657,000/s; writes 49,000 and 44,000. Latency 56, 59, 66 and 68, 69, 76. None unknown | `a92965a2` | Latency met, after an onset of 1.3 s. **Goodput missed:** 84 and 78% of 839,000. The capacity with 18 clients was not measured, so their smaller batches and the throttle were not told apart |
| Only writes, at 7 times | The same | 273,000/s, against 280,000 at 1.07 times; 82 ms; none unknown | `a92965a2` | Met |
| Below 1.5 times | No goal | 350, 369, 401 at 1.15 times; only writes at 1.07 times, 1,139 | `a92965a2` | Slower than the first detector's 142. A small excess starts the overload late, which is the price of refusing nothing in a slowdown |
| The shared disk slows at 1,000,000/s | Reads stay within their limits; writes are normal 5 s after the disk | Not run at that rate. At 60,000/s on the shared machine, half of the disk's rate failed nothing, and a quarter gave 16,744 timeouts and 7 failovers | [Above](#a-slow-disk) | **Missed.** Three designs are listed there. One batch then takes over 2 s, before any slow sample |
| Writes beyond the shared disk, at five sites | Under 0.1% unknown | 0 unknown and 96,446 refused, at three sites on the shared machine | [Above](#a-slow-disk) | Met at three sites; not run at five |
| A node dies and returns, with data four times the cache | None refused from 2 s after the kill; at most three times the control | None refused at all. Control 2.3, 2.9, 11; from 2 s after the kill 6.6, 12.4, 19; at the return 326, 336, 348 | `92f5dbcd`, with the first detector | Refusals: met in that run. One of `982ccde9` had 79,121, and one of `1e245c28` on a disturbed host 2.3 million. **Latency: missed.** See below |
| One node is slow | At most twice the control within 30 s; no flapping | Local reads 7.1 and 6.0 with pauses, 6.7 and 5.8 with half the CPU; no flapping. On the shared machine | [Slow machines](slow-machines.md#measurements) | Met there, and not repeated. On separate machines, slow nodes [left late](target-shape.md#what-stands-in-the-way) |
| Load alone, or a slow shared queue | No handover; no failed readiness | 0 handovers; 0 of 328 probes. On the shared machine | The same | Met there. A ramp to saturation on separate machines still had 7 failovers |

**The return's tail is not the handover,** as I had assumed. Second by second, the survivor's two shards were 92 to 98% busy before the other node had replayed anything.
The 380 ms came in the 4 s of that replay, in which the survivor also pushes the backlog, and shares the machine with the returning node's shards and compilers. The handover itself had one second of 12, 73 ms.
Hot keys for the standby, more disk reads in flight and a warm-up of the JVM [were tried](warm-standbys.md). None gives the survivor spare CPU time. A slower replay was not tried.

The main job's cost per core was not measured apart for these changes.

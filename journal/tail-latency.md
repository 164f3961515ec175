# Why 10 s windows missed their limits

## Problem

At 1 million operations/s, three runs of 10 minutes held every limit overall, but in only 53 or 54 of 60 windows
([cpu-placement.md](cpu-placement.md)). The report did not say which windows. It does now, and that should have been
the first step: I tested four wrong guesses instead.

All runs are `bench` on `peak.toml`, five sites, on a 32-vCPU virtual machine whose host is shared. "Alternating" means
three runs of each commit in turn on a machine that ran nothing else. "Wait" is the time for which its vCPUs waited for
the host. A trace is `perf record -a -e sched:sched_switch -e sched:sched_waking`, and names the thread that held a
shard's CPU during each wait of over 1 ms.

## What the failed windows were

Six runs of 170 s on 2 million records had 25 failed windows of 102.

| Kind | Evidence |
| --- | --- |
| The host | In three runs everything stalled for 10 to 50 s, at a different time in each. The worst had 87 s of wait; the run with 5 s passed |
| Code that runs for the first time | The window at 10 s failed in five of six runs, three times on a read p99.9 of 32 to 44 ms. The first hot-set shift and the first deletion of checkpoint files fall in it |
| No margin | The usual read p99 was 3 to 4.5 ms against a limit of 5 |

## Wrong guesses

| Guess | Test | Result |
| --- | --- | --- |
| The ends of checkpoints stall commits | The windows' limits | 24 of the 25 missed on reads, and long commit stalls came in one run only |
| One hot set lands badly; six windows are one minute | The windows' start times | They did not follow the shifts |
| Halted vCPUs wake late | An idle-class busy loop on every CPU | Stolen time fell from about 1 core to 0.1, and the read p99 did not improve |
| Short scheduler slices let shards and queue threads preempt | `sched_setattr` with 100 us, traced twice each | No difference beyond that between two traces of one setting |

## Changes

| Change | Method | Effect |
| --- | --- | --- |
| Checkpoint threads yield after every 16 KiB | Traces of 3 s, two before and two after | Shards waited for them 1,187 and 1,263 ms, then 116 ms and under 40. Niceness 15 had not helped: a thread that has been picked keeps the CPU until the next 4 ms tick |
| Each replica draws its checkpoint's duration | Disk statistics | Before, all 40 replicas deleted their files together, over 500 MB in one second. Not timed by itself |
| Both of these | Alternating, `32f3aec` and `5c430dd` | 11, 8 and 17 of 17 windows, then 13, 16 and 12. **No gain was shown**; the host's stalls decided |
| No proactive full collections; a working heap of 1.5 GB instead of 1; one allocation per replication batch; the thread that faults in cache pages yields | Collector log and traces, before only | A node collected for 40 ms every 1.5 s and for 350 ms every 22 s, which was the largest remaining cause of waits. The cache's thread caused 376 ms in one trace of 1.5 s. Not timed afterwards |
| No uncommon traps in storage nodes | Six later runs on 800,000 records, not alternating with the earlier ones | The window at 10 s failed in one of six, on a busy host. See the failover below |
| A site's busy leaders append at the same instant | Alternating at 1.1 million/s, `dcce71e` and `deeee30` | Queue cores 2.1, 2.4 and 2.3, then 1.7, 1.8 and 1.6. Two of the later runs had over 1,100 s of wait and were overloaded, so latency cannot be compared. [fixed-cost.md](fixed-cost.md) has a cleaner comparison |

I had rejected `-XX:PerMethodTrapLimit=0` for nodes because it costs 4% of CPU. That priced only the steady state. A
failover takes new branches in the hottest methods, just when a node gets twice the load.

The default warm-up of a ten-minute run is now 75 s instead of 20; earlier runs passed `--warmup 45`. So the first
hot-set shift now falls before the measured period, and ten later ones in it.

## A node's failure at 700,000 operations/s

Earlier, killing a node of the busiest site overloaded the other one for over 55 s. I blamed the layout: the survivor
leads four partitions on two CPUs while the dead node's two are idle. So I gave every replica a thread of its own, with
standbys on the other node's CPUs. Alternating, 800,000 records, both without uncommon traps:

| | Two threads per node | Four |
| --- | --- | --- |
| Errors | 0, 0, 0 | 0, 0, 0 |
| Read p99 from 5 to 10 s into the run, ms; the kill is at 3 s | 3.6, 3.9, 2.9 | 4.5, 4.0, 4.6 |
| The node led again within 27 s of its restart | In no run | In all three |
| Read p99 at 1 million/s without a failure, ms | 5.9, 4.0, 3.4 | 4.1, 3.7, 4.8 |
| Wait, s | 41, 115, 2 | 14, 4, 170 |

The layout was not the cause: two threads carry the failure too. That leaves the uncommon traps, or the busier host of
the earlier run. On a quiet host four threads cost about 0.3 ms of read p99 (one run of each), so two remain the default, and
`--partitions 4 --set storage.threads=4` gives the other layout. The slow rejoin with two threads probably came from pacing the
standby's copy as background work, which has since been undone ([catch-up-pacing.md](catch-up-pacing.md)).

## Result

Three runs of 10 minutes at `deeee30` had 0, 48 and 57 passing windows, with 5,915, 1,020 and 5 s of wait. The last is the first
run of that length to pass, with no window to spare. Its read p99 was 2.7 ms, where a run of `9bd0bf6` with the same wait had 3.3.
Two of its failed windows missed on reads, and one on a commit stall. The host decides more than any change above.

What would lift the rate is less CPU per operation, since the margin is what a busy host takes away. Of a shard's time, 30% is
system calls, 13% applies mutations and about 20% serves reads, mostly waiting for memory. Checkpoints take 12% of the servers' CPU.

## The yields starved checkpoints

A run at 1 million/s met a host so busy that every operation cost a third more, and the cluster was saturated for 13 minutes.
The busiest site completed two checkpoints where six were due, one log reached its limit, and the cluster's files grew
from 45 to 62 GB. The checkpoint threads had 1.4 cores, so I did not at first see starvation. But a replica has one batch
in flight, a batch has 24 yields, and on a full CPU each can take a tick. Traces of 3 s below saturation could not show that.
One leader was also replaced in that run.

A batch now yields only if the previous one ended ahead of the checkpoint's schedule.
At 1.4 million/s offered on the same busy host, a heavier overload, that site's checkpoints then took 150 to 220 s, where about
100 were planned (one run, with one checkpoint of each partition). They are still late, because each batch waits for two passes of
a saturated shard.

# When a leader waits before it appends

## Problem

A busy leader fills each entry for 8 ms, because the queue's cost follows the number of entries. Two kinds of traffic defeat the rule that
decided this, which looked at one partition's last entry ([many connections](many-connections.md)).

- **Closed loops.** 48 connections that each await their reply cannot fill an entry: once all of them wait, the pause only caps their rate at 48 per 8 ms.
- **Many partitions.** With 256 of them, each has too few requests to pause at all, so every write takes three sends and an fsync.

## Why counting cannot tell a closed loop

48 writers put 12 writes into each entry of four partitions. The main job at 600,000 operations/s puts 8 to 25 there. The difference is what a shorter
pause would do, and one partition cannot find that out. If it alone pauses, the writers of the other partitions collect at it, and its entries grow, exactly as with independent requests.

| Option | Result |
| --- | --- |
| Append whenever no entry is uncommitted | By arithmetic, four to six times the main job's fsyncs. Not built |
| Let the front ends mark unpipelined requests | Application servers block on every write too, and their traffic is independent. Not built |
| Stop pausing once entries end in silence | Built first. In the model, 48 writers on four partitions reached 49% of their rate without pauses: the leaders that had stopped kept sending writers to the others, which never saw silence |
| The same for entries of any length | 49% again |
| **All busy leaders of a site hold their entries in the same interval, one in 32, and only that is evidence** | Over 85% in all eleven cases of `AppendPauseTest`, from 2 to 500 writers. Chosen |

The evidence is the number of requests that the period's rate predicts for the silence at the end of that interval. Leaders agree on the interval by the wall clock.
On machines whose clocks differ by more than a millisecond or two, a closed loop may keep its pauses; that was not measured.

Writes per second from 48 unpipelined connections, on an idle 32-core machine, one run each. The later build has other changes too, but before it the pause alone set the rate.

| | 0.2.1 | With the probe |
| --- | --- | --- |
| Redis | 6,443 | 31,641 |
| HTTP | 6,505 | 26,861 |

The price: a closed loop is recognized after about 0.8 s, and then loses 3% to the probes. One in 130 of its writes waits up to 8 ms.

## Two mistakes

- My first threshold was two silent probes. On a machine with a load average of 90, the main job then wrote 7.1 KB per write in one run, and 5.3 in another, against 4.5 before. I suspected
  the generator's stalls, and did not confirm it. It now takes three probes, and a closed loop must also lose half of its rate in each later one. In the model, clients
  that stall 200 times a second, for up to 6 ms, add under 12% to the entries.
- A probe also held an entry that was due at its start, so one entry in 32 waited for 16 ms. A test of the longest wait found that; the tests of rates had passed.

## Pacing by shard

`ShardPacer` sees the requests of all leaders of a thread. While 375 a second arrive with another one unanswered, every leader waits for the end of the interval, and one system call per queue
node sends all their entries. A lone writer never overlaps itself, so it never waits. In the model, 128 partitions with 1,500 requests a second append at 125 moments a second.

This change alone, on one site of four nodes with one shard each and 256 partitions, at 7,000 writes and 37,000 reads a second. The builds alternated on an oversubscribed machine, at a load average of 57 to 91:

| | By partition | By shard |
| --- | --- | --- |
| Storage cores, without the compilers | 1.84; 2.02 | 1.48; 1.87 |
| Queue cores | 0.64; 0.92 | 0.32; 0.39 |
| The queue's disk writes, MB/s | 35; 35 | 12; 14 |
| Write median, ms | 2.5; 1.7 | 9.0; 8.1 |
| Write p99, ms | 15; 9 | 26; 22 |

An earlier pair said the opposite: 1.45 cores in all by partition at a load average of 105, and 2.16 by shard, with a profiler attached, at 79. A starved thread batches by itself, which is my explanation.

The price is up to 8 ms on the writes of a busy shard, which is what four partitions always paid: they had a median of 6.7 ms and a p99 of 24 on that machine, with 0.93 cores.

## What is left of the cost of partitions

Four nodes with 256 partitions used 0.9 to 1.2 cores when idle, and with 4 partitions 0.17. Of that, 46% is the replicas' 50 ms tick, at about 45 us each, and 20% is the heartbeats and statuses that it sends.
The tick's profile is flat: its largest part, the test whether the queue is reachable, has 6.5%. So the next design is to stop ticking an idle partition, and to let
one message per shard and peer stand for all its heartbeats and statuses. Every timeout of `health` and `role` assumes the 50 ms, so that needs the simulator to run several partitions first.

# Steady replicas: one timer and one heartbeat per shard

## Problem

Every replica ticked every 50 ms. A leader then sent a keep-alive, a heartbeat and a status for each other site, and a standby its own status. With 256 partitions at three sites, the ticks and
their messages had about 90% of the idle nodes' CPU samples, and about half of those at 60,000 operations/s. A tick took about 60 us, in some fifty small checks whose objects had left the CPU's caches.

## Options

| Option | Verdict |
| --- | --- |
| Cheaper ticks | No part had over a quarter of a tick, and the messages would remain |
| One message per shard that has every partition's status | Frames already share a socket write. The cost is in building, decoding and handling each status |
| A longer period for all | Every failure detector would be that much slower |
| No ticks only without traffic | In the main job every partition has traffic |
| Messages that announce "I stop ticking" and "I tick again" | Each can be lost, and a replica that throws sends none |
| **A heartbeat per shard and node, with a bit for each steady partition** | Chosen. It is idempotent, and a cleared bit looks like a dead node, for which the code exists |

The rule is [H6](../docs/protocol.md#health). Three properties keep it simple:

- **All failure handling runs as before.** A heartbeat only moves the time of the last contact. Once it is late, the replica ticks every 50 ms, from the same timestamps that it would have had.
- **A steady replica still ticks once a second.** So a trigger that nobody thought of costs a second, not a hang.
- **A heartbeat repeats a message for 2.5 s at most,** and a new role takes 3 s to become steady. So it hides no dead replica, and never repeats a message of an earlier role. Deadlines (T2) use the real age of a status.

The control thread receives the heartbeats, into a table that all shards read. So it does not matter if a sender assumes a wrong thread count.
A shard with under 8 replicas sends none, because nine heartbeats would replace fewer messages. The main job with 4 partitions therefore ticks as before.

## Gain

Three sites of two nodes with two threads, `peak.toml` at 60,000/s on 60,000 records. One run each, on a shared machine with a load average of 30 to 160, so only large differences mean anything. Cores of all nodes:

| | Under load | Idle, 8 s later | Shard threads, idle |
| --- | --- | --- | --- |
| 4 partitions, before | 5.9 | 1.25 | 0.57 |
| 256, before | 11.0 | 5.3 | 4.6 |
| 256, steady | 8.5 | 2.2 | 1.5 |

After SIGKILL of one of 8 nodes with 1,024 partitions, the slowest write took 1,573, 713 and 1,933 ms in three builds, at load averages of 150 to 190. [An idle machine](many-partitions.md) did better.

## What went wrong

- **Streams stalled.** Statuses are their acknowledgements, and a partition's congestion window starts at 2 KiB. The first build had a lag of 1.3 s at p99. A leader now asks for a status.
- **It then asked all the time.** It asked at a quarter of the window, which grows only when half of it is used. It now asks at half, and without a whole tick.
- **A step of all wall clocks** left the peers' readings stale for a second. The shard's timer now wakes all replicas after a step. The scripted scenarios found this, with `-Dsimulator.steadyReplicas=true`.
- **Timers of other parts** then led the idle profile: per replica, six of the runner and three of the store. Those from 100 ms up now share slots of 25 ms, and the cleaner and the flusher poll less.

With that option, the scripted scenarios pass except for four cases. One fails as often without it, for other seeds. One fails for 2 of 16 seeds in its set-up, because the copy that it expects has ended.
`firstWriteGetsTheRightTimeIfOneOfThreeSitesStartsAhead` fails for all 16, and for 7 without the option: a restarted node whose clock is a year ahead hides a record from an `ANY` read.
I suspect that the statuses of the crashed processes, still in flight, otherwise start its pings sooner. It was [bug 660](bugs/660-wrong-clock-before-first-pong.md).
The other two were run again with seeds 1 to 16. `loadsStayParallelIfTheBacklogExceedsTheCache` misses its catch-up time for 5 seeds without the option, and 4 with it.
`standbyThatMissedTheFirstRoundReadsItsMarkerAsAnAbsentKey` fails for none without it, and for 2 with it, at a precondition before its read.

## Limits

- A steady replica is still polled every 50 ms, for its contacts, its queue and, every 200 ms, its store. With 1,024 idle partitions, polls and ticks had a sixth of a node's samples.
- While a standby is down, its leaders tick every 50 ms and append an empty entry each time, as before. So a failed node raises the cost of its site until its replicas are rebuilt.
- While a feed is read, every leader ticks every 50 ms, for the watermarks.
- Background work that is limited per tick, such as the removal of purged tombstones, is 20 times slower per partition.

# Cycles on a slow network

## Problem

On separate machines a packet cost 80 us, and a storage node sent 19,000 to 24,000 a second for 18,000 requests. The round trip to the queue was several milliseconds.
[Cycles](event-loop-cycles.md) were designed for a round trip of a quarter of a cycle. Above one cycle, as between availability zones, they had three faults:

1. A round that was still in flight at the next cycle counted as late, so every round asked all three queue nodes instead of two.
2. Some round was always awaited, so the shard never slept, and woke for every packet.
3. The mean round trip was updated only when no round was in flight, which under load is never.

## Design

The fence checker times one round at a time, and a round is late only after twice the mean. A shard does not await rounds that take over 1.5 cycles: it wrote their replies at a later cycle anyway.
From three cycles on, the cycle is a third of the round trip, and the delay of requests to other sites grows with it.

A third, not a half: the cycle then stays as configured up to a round trip of 2.4 ms, above which no read p99 of 5 ms is possible anyway.

## Measurements

This machine cannot delay packets, so a patch made the shard handle each verdict a fixed time after it had read it. That overstates the new design's latency by up to a cycle, because it reads later.
`peak.toml` at five sites and 180,000/s on 100,000 records, for 12 s on an idle 32-core machine, one run each:

| Added delay | Build | Shards, cores | Their context switches; fence checks; TCP segments, thousands/s | Local read p99, ms | Remote read p99 beyond the round trip, ms |
| --- | --- | --- | --- | --- | --- |
| 1.2 ms | Before | 7.2 | 111; 57; 256 | 4.5 | 24 |
| 1.2 ms | After | 5.2 | 63; 39; 221 | 5.4 | 25 |
| 5 ms | After | 4.3 | 28; 16; 163 | 13 | 51 |

The fence checks are counted as the answering threads' context switches. The run with 5 ms before the change was lost to a busy host.

The append interval does not adapt, and streams, pushes and their acknowledgements follow it.

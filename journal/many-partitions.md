# What many partitions cost

## Problem

The partition count is fixed, so a cluster can grow only if it starts with many. The goal was that the main job costs about the same with 256 as with 4, and that an omitted `partitions` then means 256.
**That goal is missed, so `partitions` is still required.**

| Five sites on an idle 32-core machine, one run each | Partitions | Operations/s | Server cores | Local read p99, ms | WAN bytes per write |
| --- | --- | --- | --- | --- | --- |
| For comparison | 4 | 600,000 | About 11.5 | | 1,157 |
| [Steady replicas](steady-replicas.md), partly with a profiler | 256 | 600,000 | 21.0 | 173; 0.6% refused | 2,018 |
| And steps 1 to 4 below | 256 | 400,000 | 20.4 | 76 | 2,405 |

One site of 8 storage nodes with one thread each, at 200,000 operations/s on 100,000 records, had the same machine to itself after all steps, for one run each. The figures of 0.2.1 are from an earlier series.

| | 8 partitions | 1,024 | Goal for 1,024 | 0.2.1 with 1,024 |
| --- | --- | --- | --- | --- |
| Cores under load | 3.94, of which compilers 0.75 | 6.39, of which 0.23 or more: **1.62 times** | 1.25 times | 3.6 times |
| Shard threads under load | 2.24 | 4.22 | | |
| Cores, idle 8 s after the load | 0.80 | **1.52** | 1.5 | 4.5 |
| Slowest write after SIGKILL of a node, ms | 342 | **498** | 1,000 | 1,204 |
| p99 of `ANY` reads; of writes, ms | 2.0; 10.9 | 3.1; 13.4 | | 27; 88 |

The compilers flatter that ratio: the shard threads alone take 1.9 times as much.

## The steps after steady replicas

The shared machine had a load average of 40 to 190. Three sites with 128 partitions took 5.8, 6.6 and 6.7 cores before these steps, after the third and after the fourth, in the order of that load rather than of the builds;
with 2 partitions they took 4.3. So **no step has a total of its own.** The table has what each one addressed, as a share of a node's samples.

| Step | Before | After |
| --- | --- | --- |
| 1. One timer for the appends of a shard that are due together; a cache of each message's link; an array for the streams | Each about 1% or less | |
| 2. A steady leader's imports wait for an own write: 40 ms, later 60, from the first one instead of 25 ms from the last entry | By arithmetic, 44 entries/s per partition at 600,000/s | 35. Lag p99 was 73 ms with 40 ms |
| 3. A repeated announcement is not decoded again, and a stable site is planned every 10 s | 2% and 11% of the idle coordinator, with 1,024 partitions | 1.6% for all node messages, and 9%: that site was probably not stable yet |
| 4. [No capturing lambdas](capturing-lambdas.md) per read, entry or message | 9.9% of shard samples | 2.6% |
| 5. A steady leader searches its log for a trim every 10 s, not 2 | 1.0 core of the second idle run in its threads, and 18,000 context switches a second | |
| 6. Statuses on request only from half a window; waiting calls every 100 ms; the store every 200 ms | 2.3%, 2.4% and 1.0% of shard samples | |

**Tried and dropped:** prefetching each request's replica objects and record, in two loops over a connection's run of 32 requests. The handlers' samples fell by half, and the prefetch took more than that saved.
Both runs were starved of CPU, so an idle machine could give another result.

## What stands in the way

The profile is flat: with 256 partitions no part of a shard has over a sixth. Batching is what 4 partitions gain, and hashing keys over 256 logs undoes it in three ways.

1. **An entry has about one own write.** At 600,000/s a partition gets 33 a second at each site, and a write may wait only 8 ms. So the cluster has about 45,000 entries a second instead of 2,500, and 150,000 stream batches
   instead of 10,000. Each is sealed, framed, pushed, committed and applied by itself, although they share system calls.
2. **A fence round has about one read,** and so has a batch of remote `LATEST` reads.
3. **Every step misses the CPU's caches.** A shard alternates between 128 replicas, each with dozens of objects on a request's path. Checks that cost nothing with two replicas take 1 to 4% each, and
   the prefetch of a run of keys works only within one store.

A smaller header would cut bytes, not these costs, so the formats are unchanged. By the same arithmetic 64 partitions still have 26,000 entries a second.

So costs can follow shards only if **a shard's partitions share one log, one state machine and one store**, and a partition is a range of slots that can be split off. That is an online split under another name.
Until then, choose one partition for each shard thread that a site will ever have: idle ones now cost little.

## If the default is added

0.2.1 requires `partitions`, so no existing file omits it. The count is stored in each data directory's `identity.properties`, in the site's queue and in each store's manifest, and a node stops if its file differs.
So a default cannot change an existing cluster silently.

# Slow machines

## Problem

On 55 virtual machines whose hosts stole up to 60% of the CPU time, 0.2.1 had two opposite faults.

- It ignored real slowness. A node that had lost half of its CPU time led as many partitions as any, and set the tail.
- It reacted to slowness that was not there. Leaders gave up 165 times with `its disk reads too slowly`. And while a site's queue nodes stopped for 900 ms in every second, both storage nodes failed 4 of 8 readiness probes.

## The measure

A measure that includes a node's own work follows the leadership: the node that hands over looks fast at once, and its successor slow.

| Option | Verdict |
| --- | --- |
| The latency of requests | Not built. It includes the queue, other sites and the load, and a standby has no samples |
| Steal time from `/proc/stat` | Not built. It misses pauses, CPU quotas and other processes |
| The lateness of the replicas' 50 ms tick | Not built. It ignores delays under 10 ms, and a fixed period can lock to periodic pauses |
| **The lateness of a timer at random intervals, as far as the thread used no CPU** | Chosen (`DelayMeter`). It costs each shard 33 wake-ups and CPU clock readings a second |

A pause yields one sample however long it is, so samples are weighted by time. Pauses of 100 ms in 300 make a request wait 16.7 ms on average, and a real node measured 17.2.
For 10 ms in 20 the figures are 2.5 and 1.55, because a paced shard's cycle is subtracted. That was too near the first margin of 1 ms, which is now 0.75. Unimpaired nodes measured 0.05 to 0.25 ms at a load average of 75 on 32 cores.

## The decision

Each node compares itself with its median peer, and announces the verdict. A slow node ranks last in the replica lists of `SiteView`, so the handover, its delay, the test of the successor's disk and the order of a failover needed no new code.

| Option | Verdict |
| --- | --- |
| The coordinator stores a new preferred leader | Not built. It writes to ZooKeeper for a passing condition, moves one partition a round, and forgets where the leaders were |
| Each leader compares its node with its standby's | Not built. Both ends must agree on the order, so each pair would need its own hysteresis |
| A slow node is not ready | Not built. It would stop rolling restarts and cluster starts, which wait for readiness, for as long as a host is busy |

The peer's side of the comparison includes its predicted queueing with the added leaders, so a slow node keeps them if the others could not carry them. That model (0.25 ms at half utilization, and half of a node's work moves) is an estimate, and is not calibrated.

**A mistake.** The first version decided in one round. In the model site, a delay that began at all nodes together made the first node slow, because its peers' reports were a round old. It now takes three.

On virtual machines, the margin had to [follow the network](jitter.md#slow-nodes).

## Load that looked like a slow disk

A disk counted as slow if a read had waited 600 ms while *its replica* completed under 500 a second, or if 64 test reads took 600 ms at any rate. Reading the code showed three ways in which load alone meets that. Which of them caused the 165 was not measured.

| Cause | Change |
| --- | --- |
| The replicas of a shard share one queue of reads, so each has a fraction of the disk's rate | The rate is the shard's |
| The test's reads wait behind that queue | The test is judged by the same rule as a load (`ReadWait`) |
| A thread with passes of 50 ms and 24 reads in flight completes 480 a second from any disk | Waits and rates count only the time in which ticks were punctual. That replaces the special case for starvation at the start of the test |

The price: on a thread whose every tick is 55 ms late, a slow or hung disk is noticed after 120 ticks instead of 8.

A silent queue still impairs a replica after 600 ms, so a leader that alone is cut from it leaves as soon as before. Only readiness waits 3 s more. A site whose queue is down must still fail its probes, because another site would do better.

## Hedged reads

Only `ANY` reads can be hedged, since only the leader answers the other levels. The client already keeps a due time for each call, in an array that one timer scans. A read's hedge time goes there in place of its deadline, so a read gets no timer, allocation or clock reading.

A budget of 5% cannot cover a node that pauses a third of the time. So the first late read also marks its connection, and new reads go to the standby alone until that connection has input. Only the reads of a pause's first 10 ms are sent twice.
A hedge's refusal is ignored, or a loaded standby would fail reads that the leader would have answered.

## Measurements

Single runs of one site, unpinned, on 32 cores that other work kept at a load average of 75 to 195. **The controls vary more than some of the effects**, and were often slower than the judged period, so the counts say more than the latencies.
The load was `peak.toml` with one site weight and 50,000 records. Each cell is the local read p99 in ms: the control, then the second half of a fault of 30 to 44 s. No request failed.

| `--fault`; nodes, partitions, rate | Before | After | Leaders that left; later changes; back after |
| --- | --- | --- | --- |
| `pause-storage`; 2, 4, 20,000/s | 9.7, 102 | 21, 14 | 2 of 2; 0; 16 s |
| `slow-storage`; 2, 4, 20,000/s | 8.3, 20 | 23, 11 | 2 of 2; 0; 17 s |
| `pause-storage`; 6, 64, 10,000/s | | 39, 25 | 11 of 11; 0; 15 s |
| `slow-storage`; 6, 256, 10,000/s | | 24, 11 | 43 of 43; 0; 17 s |

The first two rows preceded the margin of 0.75 ms and the three rounds. 36 nodes ran only in the model of `SlowNodesTest`.

At a load average of 5 to 42, the final code ran on 2 nodes and 4 partitions at 50,000/s. Both leaders left, stayed away and returned. The p99s are those of the control, and from 18 s of the fault:

| `--fault` | Local read, ms | Multi-read, ms | At the master, ms |
| --- | --- | --- | --- |
| `pause-storage` | 7.1, 6.0 | 9.3, 7.0 | 17.7, 21.5 |
| `slow-storage` | 6.7, 5.8 | 8.3, 6.8 | 16.8, 21.1 |

The cost, in three alternating runs of 10 s at 150,000/s without a fault: the storage nodes took 1.40, 1.10 and 1.28 cores before, and 1.12, 1.06 and 1.21 after. The generator took 0.48, 0.49 and 0.51, and then 0.44, 0.46 and 0.55.
No cost shows, but that noise would hide 10%.

| Change by itself | Before | After |
| --- | --- | --- |
| Hedges: only `ANY` reads, and 6 s of `pause-storage`, in which no leader moves. p99 of the control and the fault, ms | 6.5, 99 | 20, 23 |
| Two of three queue nodes stop for 900 ms in every second, for 15 s, at an idle site. Failed readiness probes | 126 of 296 | 0 of 328 |
| Both nodes run for 5 to 30 ms between stops of 20 to 100 ms; 32 partitions, a 96 MiB cache, 200,000 records at 40,000/s, of which 80% fail. Impairments, and nodes that became slow | 0 | 0 |

**The last row did not reproduce the 165**, so the change to the disk's rule is shown only by `MonitoredStoreTest`. It does show that a shared stall of about three quarters of the time moves no leader.

The changed timing made simulator seed 381 fail: its checker cut a site off 140 ms after the faults had ended, while that site was still unconfirmed (F11), and expected `LATEST` reads. The checker now requires the confirmation first.

## Limits

- The stall includes neither the disk nor the network. A slow disk is still judged by absolute floors, and its leader leaves for a standby whose disk is untested, once in 10 minutes.
- If a kernel counts stolen time as the thread's CPU time, only the stalls of a sleeping thread show.
- A node stays a leader if the partition's other replicas are slow too, and a slow queue node is not avoided.
- If a shared disk delays one append by over 10 s, the leader still fails over, although no other would do better.

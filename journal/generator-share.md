# A generator that costs its share

## Problem

Each of N generators kept 64 bytes for every record of the workload, hashed every key at its start, and evaluated the whole schedule once for each site.
At 400 million records that is 26 GB a generator. On separate machines, generators also saturated before the servers.

## Rows

| Option | Verdict |
| --- | --- |
| A hash table from user to row | About 200 MB for 17 million users, and it still hashes 400 million keys to find them. Not built |
| Keys whose slot is in their name | Changes the benchmark's keys, and so its index sizes. Not built |
| Invert the CRC | Chosen. A slot is the XOR of one term for each byte of the user's number, so four table lookups give it, and one sorted table lists a slot's users. A row needs 1 byte of index |

Multi-reads reach the keys of other shares, whose versions were checked against earlier reads in the full table. Dropping that would have weakened the check,
so a growing table keeps the keys that were read.

## Results

Share 7 of 24 at 2,150,000 operations/s, without a cluster. CPU time of one thread, on a busy machine.

| | Before | Rows by share | And one evaluation for all sites |
| --- | --- | --- | --- |
| Start, 100 million records | 11.3 s | 0.5 s | |
| Resident memory, 100 million | 7.1 GB | 0.63 GB | |
| Start; memory, 400 million | Not run | 2.7 s; 1.5 GB | |
| Cores that evaluate the schedule, 100 million, three times 10 s | 0.76, 0.81, 0.54 | 0.44, 0.35, 0.40 | 0.11, 0.11, 0.11 |

I expected cache misses to be all of the schedule's cost, but half was arithmetic that five threads repeated. The remaining 0.11 cores follow the total rate, not the share.

## Packets

async-profiler, on one thread at 60,000 operations/s: system calls 30% of the process, of which waiting and waking 13 and sending 9; checking records 17%; building and routing requests 21%.
No single method is worth rewriting. A thread with so few requests per tick pays for ticks, so `--tick` now sets them. At 20,000 operations/s to four shards, alternately, 4 s each:

| Tick | Packets/s, in and out | The thread's cores |
| --- | --- | --- |
| 0.8 ms | 10,500; 9,600; the third sample missed the traffic | 0.30; 0.29 |
| 3 ms | 5,200; 4,200; 4,100 | 0.24; 0.21; 0.21 |

The default stays, because the tick counts as latency. The keys of multi-reads still take about a packet each on a large cluster, and the CPU per operation on one machine is not lower than before.

## The run script

`deploy/multihost` is Python, because a sampler on every machine should not need a second JVM, and the steps start in milliseconds. It has no agent: each host runs a step for itself,
and the generators meet in the store, as before. In its rehearsal all hosts share one machine, so the CPU shares mean nothing there.
One rehearsal had a crash and, through a proxy, a cut from second 32 to 52. The summary showed the cut from 36 to 52, and a catch-up of 2 s. It takes the heal from the nodes, so a slow
reconnection would count as part of the cut. The audit resolved 86 writes of unknown outcome. The script has not run on separate machines.

# Where the main job's CPU goes, and what would not remove it

## Problem

The goal is 1.5 to 2.2 times the operations per core of 0.1.0. With the new store and queue client, the ratio was about 1.07.

## The account

One profile of all ten storage nodes, 25 s at 800,000 operations/s of `peak.toml`, imports by reference, on 32 vCPUs of a 2.8 GHz Xeon.
The host stole 7%, which the samples include, so the shares are better than the times. The storage nodes' samples sum to 13.8 cores, and the queue nodes used 1.8.
That second has about 900,000 record reads, 56,000 writes, and 560,000 applies.

| Work | Share | Each | Roofline, in isolation |
| --- | --- | --- | --- |
| **A read:** decode, hash and slot | 3% | 0.5 us | |
| find the record | 6% | 0.9 us | Two dependent memory misses: 0.31 us when 16 overlap |
| copy it twice | 6% | 0.9 us | 0.4 us for one copy from memory |
| send it | 11% | 1.7 us | The kernel zeroes a page and copies into it, 5% together, and delivers it on loopback |
| **A write at its master:** decode, order, reply | 5% | 12 us | |
| **An apply**, at a leader or a standby | 11.5% | 2.8 us | 0.57 us to find and patch |
| **Replication:** build, compress, encode, decode and validate entries and batches | 10% | 2.5 us per apply | |
| Forwards, and `LATEST` reads after their barrier | 4.5% | | |
| Sends to other sites, standbys and the queue | 7.5% | about 19 us per call | 10 us per call on a saturated thread |
| `epoll_wait`, `recv` and Netty around them | 12% | | |
| **Checkpoints:** LZ4 3.8%, index 2.4%, field mask 0.8% | 11% | 10 us per record | |
| Timers, the collector, the compiler and the rest | 12.5% | | |

No frame has over 7%, and that one is the sum of all array copies. Every part costs two to five times what it does in a loop of its own.
A shard alternates among all of them about a thousand times a second, so my explanation is cold CPU caches and TLBs. The machine has no performance counters to confirm it.

A ratio of 1.5 needs 29% less CPU. The kernel alone has 29% of the samples, and the queue nodes 12% of the total.

A later profile on an EPYC, four minutes into a run at 1.2 million/s and with builds on the same machine, was as flat. Array copies had 10.7% of the storage nodes' samples,
write-back and cleaning 8.6%, the kernel's zeroing of socket pages 5.5%, the allocation of lambdas 2.0% and Netty's buffer pool 1.8%.

## Tried

| Change | Method | Result | Kept |
| --- | --- | --- | --- |
| [Overlapping checkpoints](overlapping-checkpoints.md) | Disk bytes per write | About half. Its CPU was not timed by itself | Yes |
| Route only the calls that are due at a tick | Its frames | They had 0.8% | Yes |
| Compare the first 8 bytes of field names as one word | Its frames | They had 1.7%. Not timed by itself | Yes |
| Read records past the three store filters, whose shared call sites were not inlined | Its frames | They had about 1.5%. Not timed by itself | Yes |
| The dirty flag in the cell, not in a bit set | Its frames | A cache miss of 0.4%. Not timed by itself | Yes |
| Prefetch across writes and multi-reads, which ended a run after 12 reads on average | | Not timed by itself | Yes |
| Prefetch in tight loops over an array of addresses, and compare keys without a copy | `StoreBenchmark cache`, three alternating runs | "prefetch, find" 311, 335, 328 ns against 311, 355, 415; "find, read" 8 to 22% slower | No |
| The Serial collector with a young generation of 24 MiB, and compact headers | One node of a site against the other, 40 s, with 30% stolen | 0.96 of the other node, where equal nodes gave 1.00 to 1.05; eight pauses of 3 ms a second | No |
| The same with 400 MiB and uncommon traps; G1 with 600 MiB | The same | 1.01 and 0.99, with pauses of 7 to 20 ms | No |
| Uncommon traps | The same | 0.95, for [stalls of 100 ms](tail-latency.md) | No |
| Compact headers, a longer allocation prefetch, no accessibility checks in Netty | The same | 1.05 | No |
| `storage.batch_interval` of 0, 500 us and 1 ms, switched every 10 s | 1,000,000/s on a quiet EPYC | 11.2, 11.3 and 10.5 server cores | No |
| The same | 1,000 connections at 100,000/s | 7.9, 8.2 and 7.3 | No |
| A stack of free reply chunks per shard, since Netty's thread cache returns the least recently used one | One node of a site against the other, and then swapped; 40 s each at 250,000/s on 8 vCPUs | Shard CPU 0.985 of the other node; swapped, 1.001 | No |
| The same | 200 connections at 20,000/s | 0.981; swapped, 0.996 | No |
| One uncommon trap per method instead of none, which restores the compiler's intrinsics | The same at 250,000/s | 0.955; swapped, 0.977 | No: a failover would discard compiled code again |

I had expected the collector to give 10%, the prefetch and the stack of chunks 3% each, and the batch interval to halve the cost of 1,000 connections. I had also planned to make that interval adapt to the clients.
A gain of 6 to 8% does not pay for a millisecond on every request of a closed loop.

## Not built

| Option | At most | Why not |
| --- | --- | --- |
| An append interval of 12 ms | 6% | It takes 4 of the 6 ms that a write has to spare |
| Send to the third queue node in larger batches | 2% | That node then no longer hides a slow sync of another |
| Slices in place of the two copies of a peer message | 2% | Buffer ownership would cross the core's interfaces |
| Hold forwarded requests for 2 ms | 1% | Remote reads have 9 ms to spare |

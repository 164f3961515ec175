# Replay, and credits between sites

The target is a cut of 20 minutes at 150,000 writes/s, caught up in 300 s. With the live writes that is 750,000 mutations/s at the returning site: 94,000 at the leaders of each of eight
storage nodes, and as many at its standbys. On separate machines, 38 of 48 partitions had taken a copy instead ([bug 460](bugs/460-staggered-heal-starts-copy.md)), and a slow disk had doubled the WAN traffic.

The real runs here are single ones of `bench --fault cut-site`, with three sites of two storage nodes and one queue node, and records of 2 KB that take three times the cache.
Unless stated, they shared a 32-core machine whose load average was 50 to 170, so their latencies mean nothing, and their durations little.

## What limits a replay

The build before this change, with one shard thread per node, two partitions, 24,000 writes/s and a cut of 30 s: 684,000 messages in 15.4 s. Each node of the returning site applied 67,000 mutations/s.

| Thread, during the catch-up | Running | Waiting for a CPU |
| --- | --- | --- |
| Shard of the returning site | 82% | 2% |
| Shard of a source | 47% | 2% |
| A source's unpacking of entries | 2% | 1% |
| A queue node's reads | 3% | 0% |

In the receiver's samples, applying had 58%, and completed disk reads 16%. The largest single parts were the key index (18%), which the prefetcher and the applier both search, and the delta table.
Replay had 5% of a source's shard. So **the limit is the receiver's store on its shard thread**, at about 12 us per apply.

Two runs after the changes below had three threads per node, 38,000 writes/s and data six times the cache, which is a quarter of the target's site. **Both miss the target.**

| | An idle machine; 750,000 records | The shared machine; 400,000 records |
| --- | --- | --- |
| Until current | 18.4 s for 1.66 million messages | A third done after 21 s, when the load ended |
| Per node, as the leader, with the live writes; 94,000/s are needed | About 63,000/s, or 3.5 times the live rate | About 30,000/s |
| p99 at the other sites: local read; write | 6.9; 20 ms, within twice their limits | |
| An arriving user's slowest request; the limit is 220 ms | **1.9 s**; see [below](#an-arriving-users-slow-requests) | |

In the second, completed disk reads had 39% of the receiver's samples, eviction 18%, the prefetcher 14%, and the changes themselves 9%. I infer that the delta table was full, so that each update read its record, and evicted another.
The next gain is there: a cleaner that frees deltas as fast as a replay adds them. I did not run the earlier build in either case.

**My wrong guess** was that reading and unpacking the entries of all origins limits the source. I had planned to forward the packed blocks from the log as they are, and did not build it.

## Changes

| Change | Its own gain |
| --- | --- |
| A subscriber keeps its batches when it subscribes anew, and the source continues from `received` | Simulator, 1,000 mutations to a stalled importer, then a failover at the source or a change to a relay: 1,791 delivered before, 1,000 now |
| The replay's buffer and position outlast a subscription | Simulator, reads of 1 s: no mutation within 14 s before, because each timeout of the subscriber began the search again. Now the first arrives within that time |
| A relay reads its log | Simulator, the origin stays unreachable: a copy after 6 s before, a replay now |
| The read ahead of the stream, sized by the replica's memory, and 16 reads per shard | Not measured alone. A stream held 1 MiB of entries outside all limits, which is 512 MiB for 128 partitions and four subscribers |
| A source's turn counts the bytes that it sends, not those of all origins' entries | By arithmetic, four times the minimum rate of a busy source at five sites |
| A whole batch is imported if all its mutations start within the turn | It is not packed again. Batches that ended just below 64 KiB made `SlowLinkScenarioTest` take 2.2 s instead of 1.8 |
| A long read asks the next queue node later | Not measured. At 0.2 ms per entry from a disk, every read of a replay would go to all three nodes |
| A standby is also current if it lags by under 20 ms of its leader's entries | Simulator, a writer that awaits its replies and a local round trip of 12 ms: the preferred node did not lead again before |

| Together, from the heal until current | Before | After |
| --- | --- | --- |
| Two partitions, as above, one run after the other | 15.4 s | 12.6 s |
| 128 partitions on one thread per node, 265,000 messages, side by side | 13.4 s, of which 4.4 to reconnect | 10.9 s, of which 5.2 |
| 256 partitions on two threads, 405,000 messages, with only four reads per shard; load averages of 107 and 153 | 12.6 s | **19.8 s** |

All real runs after the change also had import turns of twice the size at the returning site. I removed that: the receivers had not even reached the rate of the smaller turns.

The last row made me raise the reads to 16: with many partitions each is small, and a search needs a dozen in sequence. I did not repeat that row. At 256 partitions the nodes used ten cores before any cut.

No message changed. A status already had both the received and the appended sequence, and the window beyond the appended one already was a credit. The importer never dropped a batch for being slow; each new subscription did.
A new source does not know the size of what the subscriber holds, so it counts that as a full window, and waits one round trip after the subscriber has appended it.

## An arriving user's slow requests

The idle machine's run had a slowest read of 1,536 ms and a slowest write of 1,941 ms. It was not traced or repeated. Smaller runs on the shared machine, at a load average of 25 to 40, had temporary traces of each reply and each slow entry.
They had one thread per node, four partitions and 190,000 records. With a cache of 64 MiB, 12,000 writes/s and a cut of 25 s, the slowest request took 136 ms. With 32 MiB, 13,000 writes/s and 40 s, the store was often full, and the run missed the limit for two reasons.

1. **The leader dropped the record that the master had attached**, while its standby throttled it ([bug 670](bugs/670-throttled-leader-drops-awaited-record.md)). Each drop costs 100 ms and a round trip, and can recur. This is fixed.
2. **The record waits for the applier, behind the replay.** `ImportLimit` aims at a wait of 50 to 100 ms, and entries waited up to 227 ms. The limit of 220 ms leaves about 125 after the round trip and the commit. This is open.

| One run each | Before | With the credit for records |
| --- | --- | --- |
| Simulator, a standby that applies 1,000 changes/s: forwards for 12 reads; the slowest | 139; 4,100 ms | 12; 80 ms |
| Real: attached records that were dropped | 22 of 396 | Not traced |
| Replies to a repeated forward | 22 | 1 |
| Slowest read; write | 525; 355 ms | **346; 287 ms** |
| Requests above 220 ms | 50 of 386 | **42 of 398** |
| Until current, for 480,000 messages | 15.8 s | 15.6 s |

**It is only a guess that the drops explain the 1.9 s.** That would take about ten in sequence, which the simulator shows, but the real run had at most two. A longer stall of the store would look the same from outside; here the longest lasted 73 ms.
Whether it was a regression is unknown too. The condition is as in 0.2.1, but importing whole batches may exceed the allowance by more.

**My wrong guess** was a queue in the network. Forwards have their own connections, the links had no cap, and all 1,078 traced replies took 86 to 116 ms, at a round trip of 85.

For the second cause, halving the target wait of `ImportLimit.forCatchUp` is the small change, but it shortens the window of the prefetcher, and so may slow the replay. The other is to apply an attached record at its commit, ahead of the waiting entries,
which needs an argument for the rules on incomplete replicas (B3). Neither was tried.

## A slow disk

I stopped all three queue nodes for 450 of every 500 ms, for 20 s, at 24,000 writes/s, with both builds side by side. **That did not reproduce the doubled traffic**: both sent 495 WAN bytes per write, failed no request, and
had a lag p99 of up to 2.3 s (before) and 2.7 s (after). Both were normal in the first whole period of 5 s after the fault. So the resends above are one possible cause of the original symptom, and are not shown to be the cause.
Others are failovers at the receivers, which still lose their batches, and the records that a master attaches to replies while a stream lags (S6).

## Many partitions on one link

I had planned one congestion window per shard and site. A model of one queue (`SharedLinkTest`: four sources, a round trip of 150 ms) showed that only the floors of 2 KiB per partition, for the window and for a message, were wrong.
All partitions see the same delay, so windows that divide the link's minimum act as one. Each cell has the link's use, and its queue at the 90th percentile.

| Partitions; Mbit/s | Both floors | No floor for the window | **Neither** |
| --- | --- | --- | --- |
| 4; 20 | 90%; 286 ms | The same | The same |
| 256; 20 | 98%; 1,764 ms | 83%; 412 ms | 94%; 221 ms |
| 1,024; 20 | Not run | 95%; 2,919 ms | 95%; 352 ms |
| 256; 1,000 | 89%; 262 ms | 90%; 169 ms | 89%; 219 ms |

A shared window would let one partition's lost batches or dead peer stop the others, and the simulator, which has one partition, could not test it.

## Open

- The limiters are still separate classes. They bound different things: a link's queue (`CongestionWindow`, `BulkFlow`), the subscriber's memory (`SendWindow`), a thread's time (`SendPacer`, `LiveTrafficQuota`), the applier's delay (`ImportLimit`),
  a configured rate (`RateLimiter`) and the queue's space (`BacklogLimit`). I replaced none.
- A stream's credit and a copy's bandwidth are fixed shares of the node's, so one partition of hundreds cannot use what the others leave.
- A queue node reads entry by entry on two threads. At the full size a site's replays need 30,000 entries a second. No run had logs beyond the page cache.
- A relay trims its log by its own mutations, so an idle relay keeps only what feeds need.

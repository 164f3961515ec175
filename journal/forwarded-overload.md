# Overload between sites

All runs are of five sites on one 8-core virtual machine, with default settings and a new cluster. Both builds logged a few counters every 2 s.

## Problem

Overload [replaced healthy leaders](speed-measurements.md#overload-replaces-leaders), each with "does not reach sites that another replica of its site reaches".
`viral-posts.toml` with 30 s at 240,000/s reproduced it: 14 failovers, and 249,000 writes with an unknown outcome.

## The cause

The guess was that a leader's pings share a thread and a connection with its forwarded requests. Only the connection matters: here each node has one shard thread, which leads one partition and
is the standby of the other. The table has the longest ping round trip of each replica in 2 s, over the first 12 s of a burst, in steps of up to 4 s. Without load it is 160 ms.

| Build | Leaders: median; maximum, ms | Standbys |
| --- | --- | --- |
| Before | 493 to 659; 1,285 to 1,922 | 337 to 359; 419 to 518 |
| After | 253 to 327; 424 to 514 | 286 to 313; 416 to 571 |

The simulator shows it without any CPU load. `OverloadScenarioTest` lets a master read 1,000 forwarded requests a second from a connection, and a burst then
replaces the sending leader if its pings use that connection.

## Telling a backlog from a cut

| Option | Verdict |
| --- | --- |
| Count any message from a site as contact | Not built. It misses a cut of the outgoing direction |
| A longer timeout | Not built. The queue is bounded by 8 MiB, not by time, and every real cut would cost more |
| A connection for pings alone | Not built. Statuses would still queue, and they carry the streams' acknowledgements and the samples of the congestion window |
| **A connection for forwarded requests and their replies** | Chosen. The detector and its timeouts are unchanged |

A status no longer proves that the connection of the requests is up, and after a cut that one can take seconds longer. So requests use the control connection until their own is established.

## Bounding the queue

With the new connection alone, the leaders' pings were as fast as the standbys', but unknown outcomes did not fall: 112,000 against 106,000, in one pair of runs on cold JVMs. Requests still queued
until their deadline, and each was sent again after 700 ms. In the worst 4 s, there were 29,000 such repetitions for 49,000 requests.

| Limiter | Result |
| --- | --- |
| A window from the latency of all replies | 210,000 unknown outcomes at 240,000/s, where no limiter had 221,000 and 249,000. A reply does not name its attempt, so I suspect that replies to earlier attempts looked fast |
| The same, from first replies only | Collapsed in the simulator at three times capacity: 131 of 15,000 reads succeeded. Once the queue exceeds the deadline, no reply finds its call, so there are no samples |
| **Probes in the queue, compared with the statuses' round trip; no repetition of a request that a probe has not passed** | 145,000 unknown outcomes. In the simulator, over 90% of capacity, and every failure is a refusal. Chosen (O7) |

The comparison keeps a slow network, a slow commit or a starved thread from counting as a queue, since those delay both connections or neither.

## Results

The builds alternated. Each cluster ran `viral-posts.toml` after 40 s of warm-up, and then the mix of `overload.toml`, both with 30,000 records: 5 s at 40,000/s, a burst of 20 s, and 15 s at 40,000/s.
The host stole at most 0.4%. No answer was wrong.

| Burst | Build | Good/s in the burst, thousands | Failovers | Unknown outcomes, thousands |
| --- | --- | --- | --- | --- |
| `viral-posts.toml`, 320,000/s | Before | 133; 117; 114; 129 | 5; 4; 5; 7 | 195; 172; 186; 227 |
| | After | 113; 139; 140; 134 | 0 | 103; 115; 149; 83 |
| `overload.toml`, 320,000/s, once, for the capacity | Before; after | 299; 298 | 0 | 0 |
| `overload.toml`, 960,000/s | Before | 282; 270; 330 | 0 | 10; 5; 6 |
| | After | 253; 358; 295 | 0 | 8; 1; 4 |

- The change of goodput is within the noise. In every run, no request failed from 5 s after the burst on.
- **The servers did not get three times their capacity.** The generator shares the 8 cores, and dropped 32 to 44% of the first burst and 57 to 69% of the last as over 1 s late.
- On cold JVMs, 40,000/s is near the capacity. One of the four runs of the new build failed 3,248 requests in the 5 s before its burst, and none of the old build did.
- `cut-from-sites` at three sites passed once, with a write gap of 969 ms. It was [1,019 to 1,088 ms](fault-check.md) before. Seeds 41,000,000 to 41,019,999 passed.

## A limit that never ended

In the build of those runs, each refusal prolonged the limit by 1 s. An import of 400,000 rows of 2 KB then fell to 900 rows/s with idle servers. The importer retries its refused rows
in bursts, the window follows the admitted rate, and so every burst was refused again. The open-loop generator and the simulator's steady load had both hidden it.

Now only a measured queue of 100 ms prolongs the limit. The import took 56 s in one run, with no failover, against [50 to 61 s](import-speed.md#a-window-that-follows-the-latency) before this work.

## What remains

Of the calls that expired at a leader in two runs, about a third were writes that had expired before it read them from a client's connection, the largest group.
The client [refuses all requests or none](overload.md#3-requests-queued-in-sockets-until-their-deadline), so at k times capacity the last one admitted waits k times its limit. A window like that of O7 might
fix it, and was not built. Most of the others were forwarded writes that expired on their way or during their commit.

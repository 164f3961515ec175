# Pacing a catch-up

After the full-size cut in `catch-up-at-size.md`, a healthy site failed over repeatedly and 2.4 million requests
failed. Nobody had profiled that run. All figures here are single runs with three sites on 8-core virtual machines.
Their hosts were busy: steal time ranged from 0 to 36%, and a client on another machine saw a read p99 of 9 to 20 ms
on a healthy cluster.

## The cause

A short version reproduces it: `full-catch-up.toml` with a million records, weights 0.35, 0.3 and 0.35, and a cut of
90 s at 150,000 writes/s. Every site then has about 2 GB to replay to another. Each site had its own machine.

A flight recording of a node that was fenced showed the chain:

1. The replay ran as fast as the threads could, and allocated 700 MB/s. Batches, entries and pushes had 256 KiB to
   1 MiB, and each is copied about five times on its way.
2. ZGC ran 169 collections in 19 s, and the heap outgrew the half that is committed at start.
3. ZGC puts arrays above 256 KiB in pages of 32 MiB. Committing one took 170 to 330 ms on these machines. Allocations of
   small pages waited as long, and safepoints up to 420 ms. The suspicion timeout is 300 ms.
4. Separately, two standbys fell out of their leader's history, and began copies.

I had expected long passes of the event loop, or allocation stalls. There was no allocation stall.

## Options

| Option | Verdict |
| --- | --- |
| A rate limit, as for copies | Any value is too high for a busy node and too low for an idle one |
| Commit the whole heap at start | Not tried. It costs a gigabyte per node, and leaves the standbys and the CPU as they were |
| Run a turn only when the event loop finds no input | The thread is still 100% busy, since a turn's cost comes later, when its entry is applied |
| **Run turns while the thread's whole CPU time is under two thirds** | Built. It counts that later cost, and the work of the standbys on the thread |
| **Pause for a standby with 4 MiB to apply** | Built. Copies had this at 12 MiB |
| **Messages and entries of 128 KiB** | Built. A copy has 48 pages in flight instead of 16, to fill the same link |
| Slow down while messages between the sites queue | Built and removed; see below |

A pause must not stop live replication, for example for the 5 s that a frozen standby counts as alive. So a lagging
stream always imports as many mutations as its origin commits, and only the rest is paced.

| The short version | Before | The three changes together |
| --- | --- | --- |
| From the heal until current | 56.5 s | About 42 s |
| Failovers; standbys that needed a copy | 2; 4 | 0; 0 |
| Requests that failed after the sites had reconnected | About 53,000 | 0 |
| Read p99 at all sites, worst 5 s without failures | 440 ms | 47 ms |
| Allocations of a heap page that took over 60 ms, on the recorded node | 24 | 1 |

I did not measure the three separately. The shard threads were about 52% busy in the second run, so there the limit
on CPU time can have mattered only in bursts.

## Three mistakes

The first version passed that test, and was worse than no pacing on a saturated source. I saw it only because the
machine of `us-west` lost a third of its CPU to its host during a full-size run.

- **A standby's copy was paced too.** It has one page in flight, and the standby's old checkpoint keeps the log from
  being trimmed. The log filled, and the site refused all writes for three minutes. I infer the link between the two
  from the times. Such a copy is not optional work, and is as before again.
- **The live share was lost under saturation.** It was set anew at each status, so two statuses in one pass erased
  it, and each 128 KiB of a replay waited for a pass of its own. `us-east` ended about 6 million messages behind in
  three partitions, and a copy that took its cursor as the target was followed by another. The share now accumulates
  for a second, and runs at once.
- **Two entries in flight counted as a backlog** when the history was tiny, so a copy never ended. The simulator
  found it in 4 of 12,000 seeds, and in none of the 1,000 that the tests run.

## Delay-based congestion control

An arriving user's slow requests are not second attempts: a log of those had one line after two catch-ups. I infer that they wait in the
network behind the copy. Requests have connections of their own, but those share the machine's link, and only the local
proxy shares a link fairly. So I let the receiver measure how long the sites' statuses queue, and lower its rate of
imports by a fifth while that exceeded 20 ms (commit 8a20452).

| Two sites and the generator on one machine | Without | With |
| --- | --- | --- |
| A cap of 600 Mbit/s on the receiving machine: an arriving user's slowest request | 1,260 ms | 536 ms |
| The same: until current | 18.9 s | 20.5 s |
| The proxy's cap of 1 Gbit/s: until current | 9.9 to 13.8 s in six runs | Over 21 s in three runs; 29 s in the first |

Both comparisons are between different machines. In the first, the slower machine ran without the limit, so the gain is not
established. In the last row, some partitions saw a standing delay of 40 to 250 ms whatever their own rate, and stayed at
the minimum, while others on the same machines saw none. A limit that can mistake a noisy network for congestion
endangers the catch-up itself, so I removed it. On a real link with one queue, set `replication.copy_bandwidth` below the
link's rate. Replays have no such limit.

## Latency at 1 Gbit/s

`failure-runs.md` has the runs. The earlier p99 of 71 and 130 ms at the other sites came from the one saturated machine. With
a machine for each site, even the unpaced build had 10 and 18 ms during the catch-up, against 13 and 21 ms before the cut.
So the pacing cannot be credited for that. What remains:

- **A cluster's first catch-up is the slowest.** The JVM discarded compiled code about 50 times in the first second, the
  apply path and the router included. The second cut of the same cluster met every goal.
- **The machines' network.** It is a tunnel that uses their own CPUs, and drops packets in bursts. Arriving users were slow
  mostly in runs that did not reach the cap, that is, when the queue was in the tunnel and not in the proxy.
- **Busy hosts.** One set of machines reached 59% of the cap, with a steal time of 32 to 39% at the receiver. The unpaced
  build had copied only 56% after 12 s on the same machines, so it was no faster.

The runs at 88 to 90% predate the fixes of the three mistakes above, none of which changes a copy between sites at these sizes. The
final build ran only on the slower machines.

## The full size

| Build | Outcome |
| --- | --- |
| Unpaced (`catch-up-at-size.md`) | 304 s; repeated failovers; 2.4 million requests failed |
| The first version, with a steal time of up to 36% at `us-west` | Writes refused during the cut; three partitions copied twice; stopped after 200 s, far from current |
| Final, with a steal time of 15% at `us-west` | 204 s; no failover; 5 requests failed during the catch-up; exact |

One partition took a second copy, of 70 s, half a minute into its replay. A request between the sites took 1.8 s in the same
5 s. I believe that its origin counted as unreachable for a moment, so the stream moved to a relay, whose memory no longer
held that point. I saw the same once in the short version, and did not confirm it. Waiting a few seconds for the origin
before copying would avoid it.

## Open

- An arriving user's slowest request misses its limit whenever the catch-up fills a queue that requests share.
- The limit on CPU time sees one thread. On a machine whose cores are all busy, threads get less than two thirds anyway, and
  only the windows slow the catch-up: three sites on one 8-core machine still refused 8,400 requests.
- Live entries can also exceed 256 KiB, and a heap that grows can still commit a large page.

## A window from the round trip

Over links of 20 Mbit/s, 223 of 589 remote writes failed during a catch-up. I could not reproduce that with the local proxy, whose
connections share a link equally: every write took under 200 ms. It appeared once the connections shared one queue. For that I let
`DelayedStream` read up to 1 s ahead instead of `Link.TURN_NANOS`. The simulator's `SharedLink` is such a link too.

| Option | Verdict |
| --- | --- |
| Separate connections, or priority | They were separate already. A router's queue ignores both |
| A window of the delivery rate times the round trip plus a target | Not built. It keeps a standing queue, so the minimum round trip cannot be measured again, and a longer route looks like congestion for ever |
| One-way delays | Not built. They would tell the directions apart, but depend on the clocks' drift |
| **Grow while the window is used, and drain the queue at 80 ms** | Built. Two reductions that leave the delay as it was end the reductions, which is what the limit removed above lacked |

Three sites, four partitions, 80 MB behind in each direction, and 10 remote writes a second from each side; single runs on a busy machine.
The writes that were sent before the heal are not counted.

| | 0.1.0 | With the window |
| --- | --- | --- |
| 20 Mbit/s, replay: failed writes | 730 of 776; none succeeded for 36 s | 0 of 982; the slowest took 526 ms |
| The same: use of the links | 100% | 94 to 100% in one direction, and 45 to 70% in the other until that ended |
| 20 Mbit/s, half the records written three times, a retention of 64 MB | Not run with one queue | 0 of 782; 371 ms; 85 to 99% |
| 20 Mbit/s, half the records, 16 partitions | Not run | 0 of 581; 284 ms |
| 1 Gbit/s, two sites, 1 GB: seconds until the link is full; its use then | 1; 100% | 3; 100% |

What the simulator showed on the way:

- The window grew while a lost batch blocked the stream, and the queue then reached 600 ms. It now grows only by sending.
- The last page of a range is empty, so the next requests were taken for small, and records of 500 KB queued for 1.5 s. The estimate now decays slowly.
- Such a record queues for 200 ms by itself, which kept the link at 63%. Judging over two intervals while a flow pauses gave 74%.
- A stream that had been told of a trimmed mutation stayed stopped after delayed batches had passed it. That was older than this change.

Open: both directions share one window, so one of two simultaneous catch-ups can get half its link. A feed's reads of another
site's log are not in the window. No run used real routers, or packet loss.

## Slow start, and the restart after a cut

The window made a catch-up at 1 Gbit/s worse than in 0.1.0: a lag p99 of 1.5 s at the other sites instead of 0.1 s, and 64 to 69% of the links
instead of 72 to 84%. [The speed measurements](speed-measurements.md#the-catch-up) have the real runs. I had blamed the small first window alone. There were three causes:

1. **A stall timeout of 1 s after the heal.** The batches lost in the cut fill the sender's window, so no later batch reveals the gap, and the subscriber's timeout
   began only at the heal. In 0.1.0, a small backlog never filled its 12 MiB. The timeout now runs during the cut. In the simulator, the first mutation
   arrives after 200 ms instead of 1,150 ms.
2. **Growth by 1.4 per 150 ms** takes 1.9 s from 32 KiB to the 2 MiB that a partition needs. Until the first congestion, the window now grows once per round trip,
   by 80 ms divided by the delay of a probe behind the full window, and fourfold at most.
3. **A second start after the copy.** Pages use the receiver's window and batches the sender's, so the replay after a copy began at 32 KiB again. The logs showed it:
   with the first two changes, the copy ended as early as in 0.1.0, and the replay took 2 s instead of 0.8 s. The sender's window now rises to the rate of the pages that it serves, while they do not queue.

`SlowLinkScenarioTest` at several rates: a backlog of 40 MB in records of 20 KB, one partition, one seed. Each cell has the seconds until current, and the link's longest queue in ms.

| A replay | 20 Mbit/s | 60 | 200 | 1,000 |
| --- | --- | --- | --- | --- |
| Before | 17.8; 237 | 7.0; 215 | 3.6; 214 | 3.4; 8 |
| Change 1 alone | 17.0; 438 | 6.2; 296 | 2.8; 214 | 2.4; 8 |
| Change 2 alone | 18.4; 404 | 7.0; 171 | 3.2; 269 | 3.0; 8 |
| **All three** | 17.2; 269 | 6.0; 367 | 2.2; 226 | 1.8; 8 |
| Change 1, and fourfold growth on any recent probe | 17.0; 1,562 | 5.8; 1,082 | 2.2; 330 | 1.8; 8 |

The longest queue depends much on the phase of the statuses. Over six rates, replays and copies, and records of 20 and 500 KB, the slowest remote write took 664 ms before and 817 ms now.
That one is a replay of 500 KB records at 20 Mbit/s, and change 1 alone gives the same. I did not repeat the slow links on real processes.

| Option | Verdict |
| --- | --- |
| Fourfold growth on any recent probe | The last row, and a queue of 2.4 s at 40 Mbit/s. While the new probes queue behind a burst, the peer keeps echoing an older one, and an echo held only the sum of its send time and holding time. It now has both, and a step waits for a probe that was sent after the window filled |
| That, while the ordinary growth still used probes from ahead of the burst | A queue of 867 ms at 20 Mbit/s with change 2 alone. Such probes are now discarded |
| Steps of up to eight | No faster at 1 Gbit/s, and a queue of 570 ms at 20 Mbit/s |
| A larger first window, or the one from before the cut | Not built. 512 KiB from each of four sites queue for 0.8 s at 20 Mbit/s, and live traffic tests no large window |

What remains is about four round trips in which the sender learns what 0.1.0 assumed. The returning site's own writes wait for them, and they are part of the lag at the other sites.

## The p99 at the other sites

I expected long passes of the shard threads that serve the copy. A temporary build logged the CPU time of each pass, and I sampled the threads' `schedstat`.
The cluster had one storage node and one queue node per site, on 8 vCPUs, with 6 to 18% stolen. Each column is one run.

| | During the cut | During the copy | The copy, with real-time priority for the other two sites and the generator |
| --- | --- | --- | --- |
| CPU use of a source's shard thread | 35% | 50% | 53% |
| Its time in the run queue | 17% | 28% | 4% |
| Its longest pass, in CPU time | 9 ms | 10 ms | |
| Share of its CPU time in passes over 5 ms | Under 1% | 1% | |
| Read p99 (before the cut), ms | | 20 (9.0) | 7.0 (3.2) |
| Write p99 (before the cut), ms | | 36 (22) | 28 (13) |

So the passes are short, and most of the excess is the wait for a CPU that the receiver shares. With priority, both figures are within twice their limits. That run is
not a proof for separate machines: its receiver was starved, so the copy used 48% of the links instead of 77%, although the sources were as busy. I changed nothing for this.

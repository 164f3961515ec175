# Jitter is not overload

## Problem

In [the first multi-host run](first-multihost-run.md), 1.4 to 2.6% of the requests were refused without a fault, and leaders moved for stalls of 2 to 7 ms.
[The admission design](admission.md) and [the slow-node rule](slow-machines.md) had been tuned on one machine, where a round trip takes 0.1 ms.

## Finding the cause

No counter said which of 14 limits had refused. An `OVERLOADED` reply now has the cause in its affected count, which older clients ignore. That also carries it back from a remote master, which counters at each limit would not.

The timelines had already pointed at the client. Refusals hit one generator at a time, while the others' requests to the same nodes succeeded. Each episode began with one bare exchange of 350 to 590 ms at that generator,
and went on for up to 20 s at a median read latency of 14 to 34 ms. In a later run on 5 sites, the counters gave 93% of the refusals to `client_throttle`.

| Fault of the throttle | Effect |
| --- | --- |
| One backlog of 250 ms started an overload | It refused everything until that backlog had gone, although the timeout is 2 s |
| The overload ended after 500 ms without a round trip 10 ms above the shortest | On this network that never happens, so the state latched |
| The predicted delay is, by Little's law, the round trip | A delay that does not depend on the load counted as a queue, which no refusal could shorten |

**Wrong guesses.** I suspected the windows' latency targets and cold standbys. The survivor of the power loss read 18,900 records a second from its disk for 98,000 requests, against 9,400 for 53,000 just before.
And pauses alone did not reproduce it: with `SIGSTOP`s of up to 600 ms the old build refused nothing, because a silent connection has no backlog. It takes a machine that runs slowly.

## The client

| Rule | Why |
| --- | --- |
| Without an overload, only a call that would wait for 40% of its timeout is refused | A spike costs latency, and no request |
| An overload needs a queue of 100 ms for 2 s, or 2.5 s if it drains | The spikes of the bare exchange were all under 0.6 s |
| It ends after 500 ms in which under a tenth of the calls are refused | That does not depend on the network's distribution |
| Its target delay doubles, up to 80 ms, while the queue often runs empty or the throughput halves | Refusals are useful only while the server stays busy |
| For 3 s after its end, 250 ms of queue start the next | A client that stalls itself offers little, which looks like the end |

What failed:

- Renewing the shortest round trip from pings that follow no queue. With 40 ms more delay, the model settled at 85% refusals without ever reaching such a ping.
- Restarting the 2 s whenever the delay fell by a tenth. A client's limit of 65,536 calls shifts between its connections, so real overloads stayed at a p99 of 330 to 890 ms. That was in a09a1d84; an idle machine confirmed it with 623 ms against 38. The model had one connection, and did not show it.
- Refusing by the age of the oldest ping. At ten times the capacity, that refused until the queue was empty, and then admitted the next flood.
  The prediction now has a lower bound from a pong that is late while replies arrive.

`CallQueue` had the same two faults in a milder form. An overload there now needs two intervals in which the queue advanced and did not shrink, and ends by the same tenth. Only `CallQueueTest` shows that gain.

### Figures

Single runs on a shared machine with a load average of 30 to 50. "Before" is c307f583.

Two sites ran `peak.toml` at 60,000/s for 40 s, with 150,000 records and caches of 128 MiB. Every node and the generator stopped every 20 to 120 ms for a Pareto-distributed time of 2 to 300 ms, and every 10 to 30 s had a tenth of its CPU time for 0.4 to 0.8 s.
The kernel has no `netem`, so the network had no jitter of its own.

| | Before | a09a1d84 |
| --- | --- | --- |
| Refused, of 2.4 million | 8,073, all by `client_throttle` | 0 |

For a real overload, two storage nodes shared one core. The cells have the thousands served per second, and the p99 in ms of `ANY` reads, `LATEST` reads and writes. "After" is 246f875a.

| Offered | Before | After |
| --- | --- | --- |
| The first 4 s of 400,000/s | 139; 231, 492, 510 | 161; **987, 999, 1,045** |
| The next 8 s | 212; 54, 76, 96 | 204; 55, 81, 100 |
| 800,000/s | 212; 69, 87, 104 | 221; 74, 93, 110 |

No write had an unknown outcome. With a limit of 50% of the timeout instead of 40%, 61 had one during the onset.

On idle 32-core machines, with a core for each node, the new code **misses the goal of 100 ms**. These are single runs on two hosts, whose speeds differ by about 15%. The cells have the thousands served per second, and the `ANY` p99 in ms.

| Offered | c307f583 | 982ccde9 |
| --- | --- | --- |
| 1,000,000/s, from 4 to 12 s | 884; 38 | 734; **142** |
| 2,000,000/s | 841; 181 | 707; 239, and 533 for `LATEST` |

I suspect that a generator near its own limit lets the queue run empty, so that the target delay grows to 80 ms. A trace on the shared machine showed that, but none was taken in these runs.

**The other price is the onset.** For the first 3 s of an overload, accepted requests wait for up to half of their timeout instead of a quarter. Nothing can tell those seconds from a machine that is slow for a while.

## The second detector

The rules above refused too much and too little. A model with two shards, 4 or 16 clients, the limit of 65,536 calls and the choice of the standby showed three faults:

| Fault | Change |
| --- | --- |
| A queue of 2 s started an overload, which refused that whole queue. A slow host thus lost up to 0.8 s of requests that would all have succeeded | An overload starts only after half as many calls have been refused anyway. If the calls have not become more frequent, the queue must also be 5 s old |
| `maxInFlightRequests` held the queue below 250 ms, so no overload started | Its refusals count too |
| An excess under a tenth ended the overload, and the target delay doubled by a threshold that doubled with it | It ends when the refused fraction is below that of the pongs with a short queue. The target grows by 40 ms at most |

The model's cells have the p99 in ms from 4 s after the step, and the percentage refused below the capacity. There, the capacity varies by 10 to 30% over 0.3 to 3 s, and pauses last up to 300 ms.

| Rule | 1.5; 2; 10 times the capacity | Refused at a mean load of 60; 80; 80; 85; 85% |
| --- | --- | --- |
| No overload: only the limits of 40% and 65,536 | 543; 546; 1,104 | 0.45; 0.62; 3.9; 1.8; 0.09 |
| The first detector | 543; 546; 47 | 0.46; 0.81; 4.5; 2.3; 0.12 |
| Start after refusals, and resume at 100 ms | 31; 34; 47 | 0.59; 1.14; 5.0; 2.7; 0.29 |
| And 5 s without a surge; no resumption | 31; 34; 47 | 0.49; 0.73; 4.3; 2.1; 0.12 |
| **And resume at 250 ms** | 31; 34; 47 | 0.49; 0.90; 4.5; 2.2; 0.12 |

**So the refusals on slow hosts did not fall.** At least two thirds of them occur with no detector at all: the host serves less than is offered for longer than a timeout allows.
The gain is in a single slowdown that fits the queue, which now refuses nothing (`QueueThrottleTest`). The runs on separate machines were not repeated.

Real runs then found what the model lacked:

- Without the resumption, a saturated generator ended its overload every few seconds, and each new onset gave unknown outcomes. Resuming by the predicted delay latched at 120 ms of added network delay, so it uses the age of a ping.
- A write waits in the client for an earlier one to its key (T4), and then again in the socket. Two waits of 0.8 s gave 4% unknown outcomes in a flood over 50,000 keys. Such a write is now judged again before it is sent.
  I first blamed the calls that wait for a full output buffer. They now count too, but my one trace had none. A model tester showed that this count stayed high if those calls expired, which refused all calls for ever. It is now cleared when the buffer has room.
- At 2.7 times the capacity, 20% of the `ANY` reads were served and 60% of the others, with a p99 of 257 ms. That fits one overloaded connection which got all `ANY` reads, so that the other refused nothing and kept a long queue. No read now goes to an overloaded standby.

Not fixed:

- The onset lasts until the queue is full and half as many are refused: about 3 s at 1.5 times the capacity, and 10 s or more below 1.15. A flood of 1 MB reads admits seconds of work before the first pong, and is refused whole for up to 4 s.
- On a new connection to a stalled node, the prediction rests on a few requests. It reached 58 s, which refuses calls at a backlog of 150 ms.

## Slow nodes

A handover gains the stall, and costs the peers the added load. With two nodes a site, it doubled the load of a node that then lost CPU time itself.

| Version | Result on virtual machines |
| --- | --- |
| A margin of 0.75 ms | Leaders moved for 1.5 to 11 ms, also while idle. At 3 of 5 sites one node had all of them |
| The margin is the node's round trip within the site, and the queueing term scales with it | With 40 storage nodes it **never fired**. A node with 59 to 63% stolen time kept its leaders, and their streams lagged by up to 41 s. I suspect that its starved network raised its own margin |
| The shorter of that round trip and the median peer's; 0.75 ms if requests keep failing at the node; its excess round trip counts as a stall | With this and the next section, failovers fell from 179 to 7 in the next run. But round trips of 20 to 60 ms at saturation raised the margin, so slow nodes left late and returned early, and lags reached 11 to 57 s |
| The margin is at most 5 ms, and a handover must save 2 s of waiting each second | The present rule, which has not run on virtual machines. An idle node had become slow during a test run at a load average of 150, with stalls of 26 ms against 8 |

A shorter stall than a round trip cannot double a request's latency, so it pays for a move only if requests fail. A standby on a slow node no longer slows a healthy leader; the price is a longer failover to it.
With two nodes, both measure the same path, and noise once made one slow. The excess round trip therefore needs a third node.

## Two impairments that load caused

| Impairment | Seen with 40 storage nodes | Change |
| --- | --- | --- |
| Does not reach sites that another replica reaches | 112 handovers without a cut, most during the bulk load | A site whose stream still arrives counts as reached for 3 s. A cut of only the outbound direction is then noticed after 3.3 s instead of 0.9 |
| The cache is full and the disk accepts no writes | 12 handovers in a catch-up, and more in the load | All replicas of a node share its disk. While that takes 2 MiB a second, a replica may wait for 10 s |

**Those two timeouts broke P22,** which a model tester noticed: it promises a handover within 2 s. They are now 1.3 s and 1 s, so the faults are noticed after 1.6 and 1.2 s.
The [second ramp](target-shape.md#saturation) ran with the longer ones, so its 7 failovers are too few for today's build.


Both causes come from reading the code: a lost packet on the pings' connection, and a wait behind other replicas' writes. Neither was measured.

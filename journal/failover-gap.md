# The gap that clients see when a storage node fails

## Problem

No record may go unwritable for more than 1 s when a storage node is killed or frozen, or when it
returns, from any site. The local steps were budgeted: suspicion 300 ms, the fence, a lease wait of
150 ms. What a client 150 ms away adds was not.

## Method

Five sites as processes behind the WAN proxy. At each site, one closed-loop writer per partition updates
a record that the failing site masters; the failing site also has readers and writers of remote
records. The figure is the longest time between two successes of one loop, so it includes one normal
round trip. The load was 3,000 to 19,000 operations/s, on a shared machine with a load average of 15 to
115. Each cell is one run, and indicative only. No request failed in any of these runs.

## Connections opened on demand cost a round trip each

Links between nodes were first opened by their first message. A standby talks to no other site, so a
new leader had no WAN connections, and neither had the other sites' leaders to it. Its status, their
subscriptions and its stream then each waited for a connection in turn. Now every replica keeps its
control and stream links to the other sites' replicas open. That costs about two pings and two pongs
per second on each idle link.

Both rows use a stand-in for the queue (files, no fsync), in ms:

| Links | Kill: local | Kill: farthest site | Freeze: local | Freeze: farthest site | Handover after restart: farthest site |
| --- | --- | --- | --- | --- | --- |
| On demand | 320 | 643 | 485 | 838 | 766 |
| Kept open | 268 | 428 | 466 | 609 | 395 |

## With the real queue

| Event | `ANY` read | Local write | Worst write from or to another site |
| --- | --- | --- | --- |
| None | 23 to 42 | 38 to 58 | 199 to 210 |
| `SIGKILL` | 115, 229 | 426, 609 | 617, 822 |
| Restart and handover | 87, 128, 102 | 102, 369, 120 | 339, 562, 394 |
| `SIGSTOP` | 222, 210 | 486, 515 | 620, 631 |
| `SIGCONT` and handover | 22, 34 | 66, 90 | 348, 391 |
| `SIGTERM` | 47 | 107 | 331 |

The second figure of each cell is from a run at a load average of up to 115. A kill is hardly faster
than a freeze here, although it skips the suspicion timeout: it was the first failover of that JVM, and
the fence took about 160 ms. After the freeze, the log was fenced and replayed 320 ms after the signal,
suspicion included.

One more run had the benchmark's peak mix underneath, at 100,000 operations/s on 150,000 records (load
average 60). It had no error and no violation, and all ten replicas agreed afterwards.

| Event | `ANY` read | Local write | Worst write from or to another site |
| --- | --- | --- | --- |
| `SIGSTOP` | 236 | 557 | 680 |
| `SIGCONT` and handover | 43 | 171 | 370 |
| `SIGKILL` | 223 | 467 | 610 |
| Restart and handover | 125 | 250 | 356 |

The gap was not measured at higher rates or with millions of records.

## A closed connection is not an exit

The obvious trigger for skipping the suspicion timeout is a closed connection. But a node also closes
connections that were silent for 3 s, so a standby that resumes from a pause would read that as its
leader's death and fence a healthy leader. A node now reconnects at once, and only a refused connection
counts. In the log of a kill, the refusal came 12 ms after the first reset. For the same reason all
silence is counted in timer ticks and not in elapsed time.

## After a cut

The receiver of a link acknowledges any bytes, instead of answering pings: on a slow link a ping can
sit behind 64 MiB of stream data, and a healthy link would be closed. After cuts of 2.0, 3.4, 5.0 and
7.0 s, the last site could write again 0.69, 0.87, 0.85 and 0.64 s after the heal.

# Failover on real processes, under load

`failover-gap.md` timed single failovers on a busy machine. This entry repeats them under the checked
benchmark load, with `lineal bench --fault`. The final figures are in `failure-runs.md`.

## Method

Closed-loop writers, one per partition and direction, update records between the failing site and every
site, 10 ms apart. The gap is the longest time between two successes of one writer, so it includes one
normal round trip. The benchmark's own traffic runs beside them, and its audit follows.

Each run had an 8-core virtual machine to itself. Five sites are 26 JVMs, which use about 6 of those
cores at 20,000 operations/s, so the gaps contain waits for a CPU.

## The machine's noise came first

The first runs had a p99 of 100 to 1,000 ms for their first minute, with no fault, and the generator was
as late as the servers. A second run on the same cluster had 1 to 5 ms. These machines back guest memory
only when it is first touched, and that appears to stop the whole virtual CPU.

| Remedy | Result |
| --- | --- |
| Touch 28 GB before the run and free it | None: the guest returns free pages to its host |
| `-XX:+AlwaysPreTouch` with full initial heaps | Slowest refusal during a cut fell from 210-950 ms to 25-70 ms. Caches and socket buffers are still touched late |

## A returning node fenced its healthy leader

With two sites and 420,000 records, 3 of 10 restarts of a storage node caused a gap of 4.2 to 6.6 s. The
new process fenced the leader about a second after its start, and then replayed the whole log while the
current replica waited for it.

**First guess: head-of-line blocking.** Heartbeats shared one connection with the pushes of every
partition of a shard, and a returning standby gets 12 MB of those per partition. I moved pushes and
heartbeats to the stream lane and added a `KeepAlive` that overtakes them. The gap came back: one of the
three, 6.6 s, was with that change. I kept it, because the blocking is real: the simulator's scenario
`standbyDoesNotFenceLeaderWhosePushesAreBacklogged` covers it. Its gain alone was not measurable here.

**The cause.** Logging the time between ticks on both sides showed that the standby was right. The
*leader* had stopped, for 160 to 280 ms with pre-touched heaps, as it copied both 12 MB windows into fresh
socket buffers in one task. Without pre-touching, that evidently passed the 800 ms that an unreadable
standby waits. Every client of that shard waited too.

`SendPacer` now ends a task after 256 KB and continues in the next pass of the event loop.

| Build | Restarts | Worst gap at the rejoin |
| --- | --- | --- |
| Before, and with `KeepAlive` only | 10 | 6,641 ms |
| `KeepAlive`, pre-touched heaps | 26 | 414 ms, with the leader's stall as above |
| The same with `SendPacer` | 10 | 452 ms |

So pre-touching alone hides the fencing on the test machine, and the gap does not show what pacing gains: a
rejoin's gap is now that of the handover. Pacing bounds a task that came within 20 ms of the suspicion
timeout; I did not repeat the tick log with it.

## Why a kill is no faster than a freeze

A refused connection skips the suspicion timeout, but the standby's log showed 200 to 250 ms of silence
before it. Linux closes a killed process's sockets after it has released its memory. The suspicion
timeout bounds that wait, which is why the gap does not grow with the records: 652 ms with 200,000
mastered records, 654 ms with 2 million.

## A frozen queue node seemed to fail requests

One early run counted 10,076 timeouts while no probe saw a gap over 684 ms. The probes have clients of
their own, which points at the generator's client and not the queue. That client read each socket once per
pass and recovered badly from a stall, which was found and fixed separately. The timeouts did not recur.

## Waiting for a candidate that is far behind

The 4 to 6 s above were not the fence but what followed: the current replica respected the other's candidacy
for its whole replay. A candidacy now carries its position, and a replica more than 64 entries ahead ignores it.
To test that, I froze a leader for 1.5 s while its standby was starting. Before, a partition was without a
leader for up to 2 s after the leader resumed, and then had the incomplete one for 3 s more. After, the resumed
leader was back in 0.6 to 0.8 s. That is two trials each.

## Where the last second went

At five sites a kill had taken up to 1,109 ms, and a handover to a restarted node 1,167 ms. The logs now state how
long the fence took. On a machine with 85% of its CPU busy:

| Step | ms |
| --- | --- |
| The last acknowledgement before the failure, for a writer 140 ms from its master | up to 160 |
| Detection | up to 300 for a freeze; less for a kill |
| Fence, compare-and-set and new ledger | 74 to 129 |
| Replay, and the first run of the leader's code in that JVM | 17 to 45 |
| Lease wait, in parallel with one round trip for the other sites' statuses | 153 |
| The forwarded write's own round trip | 150 |

The worst writer is at the *failing* site: its new leader needed a status from the master, for its epoch and
clock, and only then forwarded. I had suspected the client's backoff and the closed connection, but the client
resends when the topology changes, and a refused connection already skips the timeout. Two changes:

- Standbys get the other sites' statuses twice a second, and a new leader forwards during its lease wait. That
  removes the last row from a failover, and one round trip from a handover.
- A leader hands over only when the standby's last status was at most 8 entries behind. Before, 64 were allowed,
  and a cold JVM had to apply them while nobody led.

| Build, 5 kills each | At the failure, ms | At the rejoin, ms |
| --- | --- | --- |
| Before | 611 to 721 | 518 to 697 |
| Early forwarding, two runs | 475 to 713; 552 to 686 | 473 to **953**; 450 to 550 |
| Both changes | 471 to 597 | 443 to 636 |

The old build did not repeat its 1,109 ms in five kills, so these runs show a shift of about 100 ms and not that
the tail is gone. In the 953 ms, 380 passed between the handover and the new epoch; I take that for a backlog or
a wait for a CPU, and it prompted the second change. Where it had shown most, at two sites with a million records
and 60,000 operations/s, four rejoins took 163 to 231 ms, against up to 1,167 before.

**The miss is not gone.** A later build, on another machine whose read p99 was 20 to 60 ms with no fault, gave 792,
791, 853 and 1,022 ms at four kills, and 854, 710, 999 and 1,141 ms at their rejoins. Its fences took 125 to 243 ms, and
the leader's first run up to 149. I could not separate the machine from the build. Five sites with a machine each were
not measured.

Not built: a rehearsal of the leader's code at start, which could save those 17 to 149 ms; and counting the lease wait
from the fence instead of from the new ledger, which could save about half of the third row.

## An incomplete leader

A restarted replica that wins the log lacks the payloads of imports, while a standby that was only paused has them.
If the site is cut off, that leader could serve none of the other sites' records until the heal. Standbys now report
how many imports they lack, and a leader hands over to one that lacks fewer. That number only falls, so the two
cannot alternate. It is checked in the simulator, not on real processes.

# Catch-up under live load

Copies, replay and relays passed the simulator, whose data is tiny and whose CPUs are infinitely fast. This
entry is about their first runs on real processes, with `lineal bench --fault` on 8-core virtual machines
(`failover.md` describes their noise). No run gave a wrong answer. Two paths did not converge.
`catch-up-at-size.md` continues this entry, and closes or revises several of its open points.

## A standby's copy chased its own target

A restarted node is further behind than its leader's history reaches, so it copies. It ignored pushes
meanwhile, and by the end of the copy the history no longer reached the copy's target either. With a million
2 KB records and 42,000 writes/s, it made seven copies in a row, of 49, 41, 29, 27, 23 and 21 s, and the run
ended during the seventh. The history held about 10 s. Each round shrinks only if the copy is much faster
than records change, and a 400-byte update dirties 2.3 KB.

| Option | Verdict |
| --- | --- |
| A longer history, or pushes buffered at the standby | Memory grows with the copy's duration, so with the data |
| Apply pushes freely during the copy | A delta that arrives between its page's scan and that page is skipped for good |
| **Apply pushes only between pages, with one page in flight** | Built |

Every page is then at least as new as the entries before it, and every later entry finds its base or belongs
to a page still to come. The target moves with the leader's heartbeats, so one copy is enough at any write
rate that the standby can follow. It costs the parallelism of four ranges, which a local link does not need.

The same run then needed one copy, of 20 to 25 s. The simulator passed 60,000 seeds, and found the planted
bug of applying pushes as they arrive in 2 of 3,000.

That test had an empty store. With a checkpoint on disk and five saturated sites, the first version was worse
than ignoring pushes: a copy of 700 MB took 60 s, fell out of the history after all, and three runs ended
before the standby was current. I took that for the disk read that each pushed change costs in a cold cache,
and now skip the changes to slots that are still to come. A site's copy also waits for a standby that is
copying. At five sites, the wait alone gave 68 and 74 s from the heal, and both changes 51 and 54 s, one run
each. At three sites every run needed one copy per partition. In all, four five-site runs of earlier builds had
not caught up after 100 s. The other figures in `failure-runs.md` predate these last two changes.

## A site's copy began again at every failover

Five sites at 20,000 operations/s, 70% writes, leave the machine no spare core. After a cut of 830 s, the
copy's load caused spurious failovers at the receiver, and each reset the progress: 72%, 8%, 52%, 0%. The site
had not caught up 110 s later. For the last 15 s it reported no leader; I lost that run's node logs. The
likely cause is a standby far behind that fenced the log and replayed it while the current replica waited.

- The leader now sends its standbys the slots that the log has committed. That fact never expires, so it needs
  no place in the log: a replica that misses it only starts again. The simulator must reach a resumed copy.
- Pages wait while a standby's window is full. Before, the copy outran the standby, which then made two copies
  of its own, of 13 s each.
- A current replica no longer waits for a candidate far behind it (`failover.md`).

I did not repeat the 830 s cut at five sites; one of 240 s (3 million messages) took 38 s. The 10 million messages in `failure-runs.md` are from
three sites.

Later, on 32 cores, five sites did converge from 10.7 million messages at 140,000 writes/s, in 24 s (one run).
So the failure above was probably the saturated machine together with the defects listed, but that run was
not reproduced.

## What a copy costs the sources

The receiver's 16 requests made a source scan 2 MB per partition in one pass of its event loop. Two scans at a
time, and `SendPacer`, gave this at 1 Gbit/s (three sites, one thread, one run each, on different machines):

| | `local_read` p99 | `at_master` p99 | Link use |
| --- | --- | --- | --- |
| Before | 42 ms | 136 ms | 67% |
| After | 40 ms | 60 ms | 66% |

That was less than I expected. A profile of a replay showed no hot spot and no collector stall, but all eight
cores busy, the receiver's work included. Pinning the receiving site to three cores did not help either (38
and 71 ms). Repeating the cut on the same cluster did: 15 and 29 ms at 88% of the link, then 19 and 38 ms at
85%. So the first catch-up pays for compilation and for untouched memory, and the rest follows the rate: at
200 Mbit/s, p99 is that of a healthy cluster. Nothing slows a copy down when clients suffer; a bandwidth limit
for copies would be the next step.

## Filling 1 Gbit/s

| Path | First cut of a cluster | Later cuts |
| --- | --- | --- |
| Copy, one shard thread | 66 to 67% | 85, 88% |
| Copy, two shard threads | 81 to 84% | 88 to 91% |
| Replay of 2.1 million updates, one thread | 61 to 66% | 84, 86% |
| Replay, two threads | 48, 52% | not run |

The time runs from the heal until every standby is current, so it includes half a second of reconnecting.
Replay applies about 260,000 updates/s. Reads from the queue asked for 1 MB of compressed entries and kept 1 MB
of uncompressed ones; they now ask for half. That showed no gain in a first cut (63% before, 61% after).

Two sites never copy: a log is trimmed only after another site has it. I first tried to provoke a copy there.

## Arriving users

The limit is two round trips + 50 ms. The slowest request of a catch-up met it in warm runs with little
queueing, and missed it by up to 270 ms otherwise. With a cap of 200 Mbit/s it was 330 to 350 ms in all three
runs, which is two round trips of 85 ms plus 160 to 180. That matches the forwarder's second attempt: a master
attaches the record only if it considers the stream behind, a backlog that fits in the 8 MB window does not
count, and the receiver asks again after 100 to 150 ms. I did not confirm or change that.

## A small log limits a copy

With `queue.max_size` = 256 MB, a copy advanced by one extended retention per checkpoint, about 8 MB/s. It took
90 s, by when the sources had trimmed its target, and the second was no faster. The defaults allow
24 times as much. A site that had filled its log during the cut refused its own writes, as
designed, and its copy then took the log to 466 MB. Pausing the copy at the limit could deadlock two full sites
that wait for each other's checkpoints, so I left it and documented it.

## Status

A copy's lag does not shrink until its last entry, so the remaining time was always unknown during one. It is
now extrapolated from the copied slots. A new leader also reported 1.4 s of lag for 344,000 messages, because its
meter started at the current time.

## Five sites on 32 cores

Before copies had a bandwidth limit, on a 32-core virtual machine, five sites started with `--set queue.retention_size=1GB` ran `write-heavy.toml`
with `--rate 200000 --warmup 20 --duration 150 --fault cut-site --fault-duration 85s` and the default heaps, once.
The site fell 10.7 million messages behind, copied 275,000 records, replayed, and was current 24 s after the
heal, over uncapped links. The slowest refusal took 74 ms. During the catch-up, p99 at the other sites was
**46 ms** for local reads and **90 ms** for writes, and the slowest request of an arriving user took **586 ms**
against a goal of 290.

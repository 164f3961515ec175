# The simulator: what it found, and what it can find

The core was written against a model, and had never run. The question was whether the Java code
keeps the rules, and how far a passing simulation can be trusted. `docs/simulator.md` describes the
tool.

## Design choices

- **The timeline comes from the logs, not from client histories.** A history cannot tell which
  delete took a version, or when an unacknowledged write was ordered. The simulator decodes each
  entry as it commits, takes the write ID and the header, and computes the fields from the client's
  request with code of its own. The price is a dependency on the core's `Change` format.
- **An attempt lasts from `handleRequest` to `respond`.** Client latency would only widen the
  interval and hide stale reads.
- **Faults and operations come in bursts.** A checkpoint takes at least 11 s, so trimming needs runs
  of a minute, while the races are in the first second of a fault.

## Bugs in the core

No seed broke a safety property. Two bugs could stop a site indefinitely.

1. **A replica that could not open the log kept the others from trying.** Among the first 4,000
   seeds, 37 did not converge; both that I examined had this cause. The preferred replica returned
   with a trimmed position, and each retry broadcast a candidacy, which reset the timer of the
   replica that could have led. Retries after a failure are now silent. I chose that over a backoff,
   which would also delay a lone survivor whose first open fails. The same starvation applies to a
   node that cannot reach the queue, which the schedule lacked; it is now a fault too.
2. **A leader that had lost the queue never noticed unless it appended.** With a full log it refused
   every write, so it neither appended nor trimmed (1 of 8,000 seeds with small limits, see below).
   An idle leader likewise never served a replay, which a scripted scenario reproduced. A failed log
   read now appends a barrier, whose failure ends the leadership.

One limitation remains. An incomplete leader does not hand over to a standby that has more imports,
so while their origin is cut off it serves only the records that its site masters.

## Where the checks were wrong

| I assumed | In fact | The check now |
| --- | --- | --- |
| Removing the last field deletes a record | It stays present | folds presence separately |
| With one site cut off, the others become identical | A record copy (S6) is not relayed, and a standby may be ahead of an incomplete leader | equal cursors at the leaders; every replica has all versions that those sites committed |
| The preferred leader returns, and logs shrink, within 60 s | The core waits 60 s after a failed handover, and up to 240 s to checkpoint a quiet partition | adds those waits |
| A reply is due 5 s after the deadline | A request can arrive later than that | counts from the later of the two |
| Equal records mean that a standby has caught up | It can be behind the trimmed log (1 of 100,000 seeds) | also requires the log's last position |

## Planted bugs

Each is a temporary patch of the core. The numbers are the seeds run until the first failure, out of
2,000 for the first schedule and 4,000 for the final one.

| Planted bug | First | Final | Found as |
| --- | --- | --- | --- |
| B2: push only after the commit | missed | missed |  |
| B3: a move carries no write IDs | 1 | 10 | at most once |
| B3: a move carries only the changed fields | 1 | 6 | too few sites |
| B3: a move omits the uncommitted write IDs | 2 | 10 | at most once |
| B3: log a move to this site by reference | 2 | 5 | too few sites |
| B4: a copy's end ignores its base | 182 | 182 | the core stops (X5) |
| B4: apply without checking `after` | 75 | 183 | the core stops (X5) |
| B4: apply without checking the sequence | 11 | 20 | replica went back |
| B5: an incomplete leader serves every key | 55 | 7 | stale MONOTONIC read |
| B5: an incomplete leader serves no key | missed | 50 | mastered key not readable |
| B5: an incomplete standby serves | 1670 | 82 | replica went back |
| B7: a source reports the required vector | 118 | 50 | no convergence without a site |
| B7: an incomplete site serves no copy | 118 | 50 | no convergence without a site |
| B7: an incomplete standby does not copy | 76 | 79 | no convergence without a site |
| B7: keep waiting on a mutation that a copy covered | 19 | 50 | no convergence |
| B7: subscribe from the required vector | 4 | 12 | no convergence |
| B8: a checkpoint omits the required vector | missed | 94 | replica went back |
| B8: serve copies of records without their write IDs | missed | missed |  |
| B9: trim once another site has appended the reference | missed | 16 | trimmed too early |
| C1, B1: apply and export when appended | 1 | 1 | uncommitted version |
| C1: a standby applies uncommitted pushes | 1 | 1 | uncommitted version |
| C1: acknowledge when ordered | 1 | 1 | acknowledged but not committed |
| C2: answer a duplicate from the overlay | 1 | 3 | acknowledged but not committed |
| C3: keep leading after a failed append | 5 | 1 | no convergence |
| C4: checkpoint before the write IDs expire | 3 | 7 | at most once |
| C4: checkpoint the position at the end of the flush | 25 | 3 | the core stops (X5) |
| C6: fail a condition without a barrier | 1 | 3 | stale UNCHANGED |
| F1: recover from a pushed entry of another epoch | 56 | 183 | the core stops (X5) |
| F1: skip the last entry in recovery | 1 | 7 | no convergence |
| F3: acknowledge a duplicate during the wait | 121 | 534 | stale MONOTONIC read |
| F3: never wait for the lease | 104 | 7 | stale MONOTONIC read |
| F3: skip the lease wait after any handover, even if another epoch came between | missed | 581 | stale MONOTONIC read |
| F3: skip the wait after a handover by a leader that was still waiting | missed | 1103 | stale MONOTONIC read |
| F3: wait 80% of the lease | 1833 | 38 | stale MONOTONIC read |
| F4: a restarted standby serves without a confirmed log end | missed | 89 | replica went back |
| M2: keep ordering until the move commits | 2 | 5 | one write per version |
| M3: a receiver with an older copy redirects | missed | missed |  |
| R2: acknowledge a forwarded write before applying it | 1 | 5 | stale MONOTONIC read |
| R2: count the lease from the commit | 88 | 10 | stale MONOTONIC read |
| R3: the master ignores the minimum version | 1 | 2 | below the minimum version |
| R4: no barrier | 1 | 2 | stale LATEST read |
| R4: share an earlier barrier | 63 | 95 | stale LATEST read |
| S1: no copy when no reachable site covers `after` | 332 | 50 | no convergence without a site |
| S2: a copy overwrites a higher version | 1 | 16 | the core stops (X5) |
| S2: copy from a source below the target | 46 | 107 | the core throws |
| S3: pages carry no write IDs | 35 | 22 | at most once |
| S4: trim past the local checkpoints | 1 | 3 | no convergence |
| S6: a record copy carries no write IDs | 2 | 10 | at most once |
| S6: no record copies | missed | missed |  |
| T1: keep write IDs for 8 s | 29 | 14 | duplicate not detected |
| T1: no write ID lookup | 1 | 1 | at most once |
| T2: accept a deadline on another leader's clock | 333 | 77 | ordered after the deadline |
| T2: ignore drift in a forwarded deadline | missed | 1 | deadline rounded late |
| T2: no deadline check for writes | 1 | 2 | ordered after the deadline |
| T3: every failed condition is definite | 31 | 810 | refused write applied |
| T3: every failure is definite | 1 | 2 | refused write applied |
| T5: log a multi-site write by reference | 2 | 2 | too few sites |
| X2: ignore `after` | 1 | 5 | the core stops (X5) |
| X4: no relay | 21 | 16 | no convergence without a site |

The first schedule missed 11 of 59. What closed the gaps:

- Probe reads and faults chained at role changes, added together, found F4 and the handover across
  an epoch. Random reads seldom reach a fenced leader before its lease ends.
- Direct checks found T2's drift and B9. Their effects need a write in the last 1% of its timeout,
  or the loss of a whole queue.
- A liveness check at the cut-off site found the leader that serves no key.
- Two compound faults, with `MONOTONIC` probes after role changes, found the handover during the
  wait and the omitted required vector. The former needs 1,103 seeds, more than the 1,000 of CI.

Four are still missed by random seeds. M3, S6 and B2 cost only latency or availability, which the
simulator does not measure. B8's write IDs failed 1 of 3,000 seeds under an intermediate schedule
and 0 of 30,000 under the final one, so a scripted scenario covers it; that scenario fails with the
patch.

Not planted: the insert record's rules (`insert_route`, `S3_insert`, `S6_insert`, B6), because the
insert site is fixed; `S2_resume` and `S3_snapshot`, because a copy has no snapshot; and the fence
itself, which belongs to the log and its contract test.

## Small limits

Simulated records are too small to fill an entry, a window or a page. I patched 21 such constants
down (entries of 200 bytes, one change per task, 40 pending calls) and ran the same seeds. That found
bug 2. Afterwards 1 of 20,000 seeds missed the 60 s convergence timeout. Its trace shows steady
progress, paced by the patched limit of about 4 KB of imports per checkpoint (16 MiB unpatched).

## Result

Seeds 0 to 99,999 pass, in 182 s on 8 cores of a shared machine. Of them, 13,416 took a copy between
sites, 43,275 a copy within a site, 14,824 used a relay, 22,714 had an incomplete leader, 45,769 a
handover, 30,972 trimmed a log, and 28,846 had an empty disk.

## Review of the checks

By a model that wrote neither the simulator nor the core, at `163d950`. The question for each row of
"Where the checks were wrong" was whether the replacement is as strict as the promise.

| Correction | Verdict |
| --- | --- |
| Presence is folded separately | Sound. No promise makes the removal of the last field a delete, and presence and bytes are still compared exactly |
| Convergence without a site | Sound. Every remaining replica must have every version that a remaining site committed. The cut-off site's writes are checked only by the leaders' cursors, but all replicas must be identical after healing |
| Longer waits for the preferred leader and for trimming | Acceptable: no promise bounds them, and convergence and writability keep 60 s. The extra 60 s is granted even if no handover failed |
| A reply is due 5 s after the later of deadline and arrival | Sound. Before and after, it runs only at the end of a seed, so it finds a missing reply, not a late one |
| The log's last position is required | Stricter than before |

Later commits only added checks, with one exception that the table does not list. `66ee00a` made the
writability check accept any final reply, where it had required `OK`. That hid nothing: every run
below required `OK` again.

The standby's copy was rewritten after the bugs above were planted, so I planted five in the new code.
The numbers are the failing seeds among 200,000 to 203,999.

| Planted bug | As at `163d950` | Pages of 100 bytes | And keys that share 3 slots | Shared slots, and slow scans instead of small pages |
| --- | --- | --- | --- | --- |
| A copying standby drops all pushed changes | 71 | 203 | 206 | 435 |
| It drops those of the slot where the page ended | **0** | 31 | 131 | 204 |
| It applies a delta without its base | **0** | **0** | 188 | 49 |
| A resumed site copy skips slots | 11 | 11 | 15 | 28 |
| A site copy's progress is published before it commits | 1 | 1 | **0** | **0** |

At `163d950` a copy seldom has a second page, and each key has a slot of its own, so two of the rules
were untested. The last bug needs a failover within one commit, and no schedule finds it reliably.

Without a planted bug no seed failed: 30,000 for each of the first three columns, and 40,000 for the
fourth. Nor did 30,000 each for the second and third with eight more limits lowered: the send turn,
the standby's window, acknowledgements and queued targets, the candidate's lag, the copy's ranges, and
both limits on cache misses.

Since `55e186f` the simulator is that of the fourth column, and requires `OK`. Its first 1,000 seeds
find both bugs that were missed.

## With feeds, drains and rebuilds

At `56f7da7`, `SeedRunner 500000 100000` ran 100,000 seeds that had not been used before, in 44 CPU minutes.
None failed.
Another 100,000 passed at each of `deeee30` and `dd1199a` ([the fourth check](fault-check.md#fourth-check)).

## A feed check that started too early

Seed 9107904, one of 100,000, reported an incomplete feed. The check needs converged replicas, but a wait for their health came between, and a client wrote during it.
That write's commit time, on a clock that was 60 s ahead, was 26 s above the feed's watermark, so the feed had promised nothing about it. The run now waits for convergence again, and the check is unchanged.
A second reader agreed. That reader also noted that the watermark was already 34 s beyond the check's own time, so that its wait for the watermark had no effect in this seed.

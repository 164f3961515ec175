# Reads off the write path

## Problem

Since the fix of [bug 20](bugs/020-lease-outlasts-uncounted-pause.md), every read above `ANY` waited for a log entry that was appended after it had arrived. The local read p99 was 12 ms against a limit of 5,
most of it the append interval, and a stalled queue disk failed reads. Each such read also took the path of a write: four decoded objects, a `Call`, two routings with a lookup each, two memory budgets, and two copies of the record.

## A fence check in place of the commit

A read needs only the proof that no successor existed when it arrived. A successor serves only after a majority of queue nodes has its fence, so a majority's "not fenced", asked after the arrival, is that proof.
It uses no clock and no disk. `FenceChecker` in the core numbers the rounds of an epoch, one for each event-loop pass that parked a request. The queue's client merges the rounds of a shard and paces them.

| Request | Waits for | Why |
| --- | --- | --- |
| `MONOTONIC` or session read | A check | What is not applied has been neither acknowledged nor read |
| `LATEST` read or failed condition at the master | A check | |
| The same, while the overlay has the key or a membership change is pending | A barrier | A client resolves an unknown outcome by such a read, so an ordered write must not appear after it |
| Any, before the epoch's first entry is applied | A commit | A queue node votes only on a ledger that it has |
| Any, at the previous format level | A commit | Queue nodes of 0.2.1 have no check. A `LATEST` read is then routed before it waits, so a remote one appends nothing here |
| A forward without a commit in the last 8 s (K2) | A barrier | Unchanged |

A parked `LATEST` read tests the overlay when it is answered, not when it arrives. That is as safe, since every write that was ordered before the arrival has then been applied, and it needs one lookup.

My first version allowed 64 unconfirmed rounds. That bound nothing that the parked reads do not, and a read that it held back would miss a round that was about to leave.

**Stalled disks.** One site at 10,000 operations/s of the main job's mix, on a machine with a load average of 80 to 120. `strace` delayed `fdatasync` on all three queue nodes by 1 s, six times in 20 s. One run each:

| | Local read p99, maximum | Multi-read p99 | p99 at the master, writes included | Errors, failovers |
| --- | --- | --- | --- | --- |
| 8485320a | 971, 1,065 ms | 1,016 ms | 1,016 ms | None |
| With the check | 5.5, 12 ms | 6.2 ms | 995 ms | None |

When every sync took 1 s without a break for 16 s, 5.6% of all operations failed, local reads among them, and a leader resigned. A check cannot keep a leader whose appends time out.

**The wait for `failover.lease` is gone.** 8485320a already confirms every read by a commit, so no old leader relies on a successor's wait. The stored duration is carried unchanged, and a handover always says
that the lease is released, because an old successor reads both. Bug 93's test changed with the wait: with 2 of 6 seeds the restarted site now serves its writes, where it did with none.

### Planted bugs

The simulator's log answers a check at one moment and delivers the reply at another, up to 2 s later, independently of commits. `FenceCheckScenarioTest` holds a reply, freezes the leader with both clocks, fails over, writes, and releases it.
Each bug was planted alone.

| Planted bug | Failing scripted cases of 24 | Failing seeds of 200 |
| --- | --- | --- |
| A `Call` counts a round that was in flight at its arrival | 4 | 0 |
| A parked read does | 3 | 2 |
| A confirmation is reused for 150 ms | 4 | 10 |
| A round succeeds by a timeout of 50 ms | 6 | 6 |
| Checks start before the epoch's first commit | 9 | 118 |
| The overlay is ignored | 2 | 66 |
| A pending membership change is ignored | 2 | 0 |
| The master is not tested when the read is answered | 2 | 97 |
| The expiry time is not tested | 0 | 20 |
| The lookup without allocation returns purged tombstones and placeholders | 0 | 1 |
| It returns lost records | 0; `LostInsertScenarioTest` and `RebuildScenarioTest` fail | 0 |

On real processes, `check --scenario suspended-leader` at two sites passed with 7 suspensions and 31,934 reads.
The traps of the votes themselves (durable fences, distinct voters, changed links) are in the queue's own simulation.

## A path of its own

`ReadDecoder` decodes a read or a multi-read in place into a reused `MutableRead`. `LeaderReader` answers an `ANY` read at once, and copies any other into `ReadRing` without a lookup. When a check succeeds, it prefetches
32 records at a time, and `CacheReader` copies each from the cache into the connection's output. A standby uses the same `CacheReader`. A read becomes a `Call` only for a miss, a missing version, another master, a barrier, or a record above 16 KiB, whose replies are paced.
An absent key or a tombstone costs a `Key` and a second lookup, but no `Call`. Reads with field names, of restricted identities, or for another shard are decoded into objects, and then join the same path.

**Each change's own gain.** The machine was too busy to compare runs. So one build switched one change off at random every 100 ms, and each shard summed its thread's CPU time and its reads for each setting.
One site, the main job's reads without its writes, 400,000 records, 250,000 operations/s, about 40 s, on a Xeon with a load average of 98. One run. The time includes the kernel and the fence checks.

| Setting | ns per read | Gain of the change |
| --- | --- | --- |
| All changes | 2,374 | |
| Reads above `ANY` become a `Call` | 2,868 | 490 |
| Reads are decoded into objects and tracked one by one, which includes a second copy | 2,605 | 230 |
| Two copies | 2,471 | 100 |
| No prefetch of parked reads | 2,457 | 80 |
| Calls, objects and two copies together, as before | 3,091 | 720, or 23% |
| Prefetch the whole record instead of its first 256 bytes | 2,470 | A loss of 100 |
| Prefetch 128 or 768 bytes | 2,376; 2,372 | None |

With writes, at 150,000 operations/s, the shards went from 5.8 to 4.9 us per operation (one run each). I had expected the single copy to matter most. The second copy was from the L2 cache, so it was cheap, and the `Call` cost five times as much.

**What is left,** of 2,550 ns per read in a profile of the same load:

| Work | ns | Floor |
| --- | --- | --- |
| Sending replies | 570 | The kernel zeroes and fills a page, and delivers it on loopback |
| Copying the record, and the stalls that the profiler attributes to its neighbours | About 450 | 400 for 2 KB from memory |
| Prefetch and lookup | 320 | 310 for two dependent misses |
| The rest of the path: decode, hash, slot, role checks, the header, samplers, the ring | About 600 | No part has over 50 |
| Fence checks at the leader | 240 | Falls with the load |
| Receiving, polling, sleeping, ticks and the final scan | About 370 | Falls with the load |

So a read is at about twice its floor of 1,280 ns, and the part that this path could still remove is about 0.6 of the 17 us that an operation costs at five sites. Most of the rest is wake-ups and system calls, and the writes.

## Long tasks

A confirmed read passes its shard twice, so a task that takes 1% of the time is in the p99. I listed runs of consecutive CPU samples in one task, at two sites and 200,000 operations/s, after apply tasks had been cut from 512 changes to 128.

| Task | Runs of 0.8 ms or more, per second and shard | Change |
| --- | --- | --- |
| A step of the write-back | 33, of about 0.9 ms | Steps of 32 KiB instead of 128 |
| A tick | 0.6 | None |
| Applying an entry | Under 0.1 | |
| A page of a scan, during the final audit | 2.4 ms on average, and up to 11 | A busy shard's pages have 192 KiB instead of 1 MiB, and their frame is sized once |

With an export beside 100,000 operations/s at one site, the scans had 187 such runs in 10 s, most of them over 2 ms, and afterwards one. The export fell from 9,900 to 6,500 records/s, since it makes
five times the round trips, and those were slow at a load average near 100 (one run each). An idle shard keeps the large pages.

## Not built: confirmed reads at standbys

A sound rule exists. A standby applies only what its leader has applied, so the leader never returns less (R2). It would need a position, in one of two ways:

| Design | Cost |
| --- | --- |
| Ask the leader, which runs a check and returns its applied position | Two more messages and two more cycles for each round |
| Ask the queue nodes for the log's tail too. Answer if the pushes reach that tail and no unapplied push has the key | A new queue message, and an index of pushed keys at every standby |

Neither was measured. With one leader and one standby on every shard, the only gain is in balance. The busiest key of the main job has about 7% of the reads, so its shard has 30% of a site's reads instead of 25%, and would have 27%.
That is a few percent of one shard, while rounds are already the cost that a check adds. Beyond memory it would lose, since both replicas would cache the same records.

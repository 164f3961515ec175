# Contended keys

## The problem

`workloads/contended-keys.toml` failed requests at 30,000 operations/s with no fault. One request in twenty was classed as caught
in a move, and those had a p99 of about a second. The simulator showed three causes (`ContentionScenarioTest`, five of whose seven
cases failed):

| Cause | Evidence |
| --- | --- |
| Three consecutive writes from one site moved a record. With five equal writers, that happens by chance to one write in 30 | 51 moves in 20 s at 400 writes/s, and 13 at 40 |
| A redirect takes a round trip, in which the record can move again. A request never gained on it | Requests timed out after 9 s while four sites passed a record on |
| Memory for calls and ordered writes was shared in arrival order | A flood of one key got writes to another refused |

`HINCRBY` and `HSETNX` were a read and a conditional write, which a distant site loses whenever the record changes within its round trip.

## When a record moves

A user's fifth consecutive write must be local, so a longer run is not an option for everyone. Only the last option was built; the
figures of the others are computed, for Poisson writes from five sites and a round trip of 150 ms.

| Option | Why not |
| --- | --- |
| Move after four writes instead of three | One write in 150 still moves the record, which is 20 moves a second for the hottest key at 300,000 operations/s |
| A minimum time at each master | A user who travels on at once would stay remote. The old limit of one move in 2 s, for keys of over 90 writes/s, was such a rule, and did not prevent the failures |
| Move only if the writer had seen all other sites' writes | Stateless, but at 20 writes/s two thirds of the chance runs still pass it |
| A contention score in the record's header | It would survive a move, but the index packs that byte, and a score has no time in which to decay |
| **Count only sequential writes, on keys whose writes overlap (M7)** | Chosen |

A forwarded write already said which version its sender had. If that is below another site's last write, the two overlapped. A user's writes
are sequential (T4), and each is acknowledged only once its site has applied it (R2), so the same number shows that they are. No clock is
compared. The state is a bounded map at the master, and is lost in a move or a failover; the next overlap restores it.

What remains: a cold key that all sites write still follows a chance run of three, because nothing overlaps and that is what a user who has
moved looks like. Those are the 590 moves below. They catch one request in 2,000, and that one is redirected once.

**The benchmark's check had to change.** It failed a run if any four consecutive versions from one site left the record where it was,
which contradicts a record that stays. My first replacement was too weak: a key stayed contended as long as it had any write, and each overlapping write
or reordered acknowledgement restarted the count, so a busy record that never moved again passed. `OverlappingWrites` now replays such a key's
acknowledgements in version order. It counts only sequential writes for 11 s after an overlap, and all of them afterwards, as the release did.
With it, `contended-keys.toml` passed at 30,000 operations/s for 60 s, with 936 moves and no false alarm.

## Reaching a record that moves

M7 makes a second move rare, but explicit moves remain. The alternative to relaying (M8) was a hold: a site that redirects a request
twice keeps the record for a second when it next has it. That delays explicit moves, which are requests too, and breaks the rule of five
writes. A relay needs no policy: it travels the record's path without stopping for the commits. The first miss is still a redirect,
which teaches a lagging site the master and costs the old one nothing. A relay passes every reply back unchanged, so T3 and R2 stay at the client's site.

## One key's share of the memory

The overlay holds only a key's newest record, yet each ordered write is charged for a whole one. Charging once per key was the obvious fix,
and wrong: that charge is also what limits the copying, and 2,000 small writes to a 1 MiB record would occupy the thread for
the time of 2 GB of copies. So the charge stays, and one key gets half (O6). Calls are counted per key only once their limit is half used, so ordinary
traffic pays no lookup. A hot key still shares its thread's CPU with the other keys.

## Increments

The master turns an increment into an update to the sum (C8), so replicas, feeds and backups see nothing new. The cost is in T1: a retry must
return the original sum, after a failover or a move too, so a write ID needs 64 bits of result instead of 16.

- Widening every result would add 6 bytes to each change. A flag widens only the changes that need it, and older entries read as before.
- A separate value beside the affected count would make a move with 250,000 write IDs 8.6 MB, above the limit of an entry. An increment
  reports no affected count, so one number serves both, and that move is 8.1 MB.
- The sum returns as a field after the reply's header, so the reply frame is unchanged.
- The Java client queued all writes to one key that had no session. A counter shared by a server's users would have taken one increment per
  round trip, so those increments skip the queue.

Bugs that were planted, one at a time:

| Bug | The simulator's first failing seed | `lineal check` |
| --- | --- | --- |
| A retried increment is not recognized | 0: at most once | 16 violations in `storage-node-death` |
| An increment ignores the uncommitted versions | 0: wrong value | Not run |
| So does a set-if-absent | 4: field ignored | Not run |
| A retry's sum is cut to 32 bits | 0: wrong increment result | Not run |
| An increment is evaluated on the record's outline | 5: wrong `NOT_AN_INTEGER` | Not run |

## Measurements

All 25 nodes, the proxy and the generator shared 8 vCPUs. Old (`be05631`) and new ran alternately, each on a new cluster, with
`--records 50000 --rate 30000 --warmup 40 --duration 40`. The second old run was disturbed, with 4.9% of the CPU time stolen.

| | Limit | Old | New |
| --- | --- | --- | --- |
| Failed requests, of 1.2 million | 120 | 34, 1,570, 832 | 0, 0, 0 |
| Moves | | 1,895, 1,901, 1,888 | 587, 588, 584 |
| Requests caught in a move | | 60,477, 65,034, 63,864 | 625, 636, 645 |
| Their p99 beyond two round trips, ms | 50 | 877, timeout, timeout | 4.0, 4.1, 10.2 |
| Remote write p99 beyond the round trip | 40 | 25, 69, 59 | 22, 27, 30 |
| Local read p99 | 5 | 6.1, 23, 18 | 3.9, 6.7, 8.4 |

Only the first new run passed. The other two missed the local read limit alone, on a machine whose JVMs were still compiling.
The three changes were not timed apart. In the simulator, M7 and M8 without O6 passed every case but the flood.

On one longer-lived cluster, single runs at 20,000, 30,000, 40,000 and 60,000 operations/s had no failed request, and the p99 of requests
caught in a move stayed within 20 ms. None passed: the local read p99 was 10 to 13 ms at every rate, and the generator was late. The servers use
3 cores at 1,000 operations/s already, so this machine has no highest passing rate that says anything about contention.

Each run of `one-counter.toml`, as the worst site's p99 beyond its round trip. The target is 40 ms. No run had a move or a failed request.

| CPU time stolen | 0.04% | 0.07% | 0.18% | 1.0% | 1.2% | 3.0% | 5.4% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 17.5 | 25.6 | 24.7 | 14.5 | **76.3** | 39.7 | **42.2** |

The runs at 0.18% and 1.2% had stalls of over 100 ms, at the master's site too. Their cause was not found.

Two more workloads were written after the code, and nothing was tuned on them. Both ran at 15,000 operations/s for 40 s, with no failed request and
no wrong answer. All three runs missed the local read limit.

| p99, ms | Stolen | Local read | At the master | Remote write | Caught in a move |
| --- | --- | --- | --- | --- | --- |
| `viral-posts.toml`, 30,000 records | 0.9% | **8.5** | 16 | 29 | 16 |
| The same | 4.7% | **18** | **28** | **47** | **87** |
| `shared-accounts.toml` | 1.5% | **8.3** | 17 | 31 | 8 |

# The fault check

The simulator runs the core against fakes. Nothing had checked the promises against real processes,
through the public interfaces. The checker was written from the promises and the user documentation;
the server's code was read only afterwards, to plant bugs and to find causes.

## Method

Every write stores its call ID, and a padding derived from it, in each field that it sets. Versions
have no gaps, so the acknowledged writes give most of a key's timeline directly. Each remaining
version must belong to a write of unknown outcome. Real time limits such a write to an interval of
versions, and matching intervals to versions is a greedy pass. A general linearizability search was
not tried: it is exponential in the unknown writes, of which a run has thousands, and it says nothing
of stale reads.

Three details matter:

- A move takes a version and keeps the fields, so a read does not always name its version's write.
  The fold keeps a set of possible values per field until the next read.
- An HTTP or Redis write whose connection fails has no known deadline. It is `NO_REPLY`, not `UNKNOWN`.
- The WAN proxy holds bytes during a cut and delivers them later, even from a dead sender. The
  scenarios that lose unpublished writes therefore restart the proxy.

## Results

All runs were on separate virtual machines, each with 8 cores and a whole cluster unless stated. Their
speeds differ, and they were close to saturation, so the times are only indicative.

**Random faults.** `bin/lineal check --scenario random --seed N --duration 360`, for N = 4, 7 to 11, 13,
14 and 16 to 29, with `JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1`: 22 seeds, 2.2 hours, no violation.
This was before the fix below, whose bug these seeds did not hit.

| Operations | Acknowledged writes | Unknown outcomes | Commits | Moves | Faults | Relay faults | Failovers | Copies |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15,875,481 | 10,247,636 | 68,492 | 10,225,414 | 521,789 | 864 | 85,078 | 735 | 1,779 |

The last two columns, commits and moves are the nodes' own counters, sampled four times a second, so
a kill loses some. Copies include those from a leader to its standby. Of 23 earlier runs of 120 or
300 s, 21 passed; the other two are explained below.

**Named scenarios.** `bin/lineal check --scenario NAME --duration 60`. All passed, except that
`short-cut` and `cluster-kill` first failed by a mistake in the checker (below). In `failover-scaling`
the write gaps were 306 to 441 ms with 2 million records, median 377, and 325 to 597 ms with 200,000,
median 388. `frozen-leader` and
`crash-before-publication` also passed on two cores, with `--duration 10 --rate 100`.

**After the fix.** Random seeds 114 to 129 with `--duration 200` passed, and so did the named scenarios
with `--duration 40`, `short-cut` and `cluster-kill` included. `interrupted-copy`, `rolling-restart`,
`failover-scaling` and the next run were not repeated. A seed fixes the faults but not the timing, so
the regression test is the evidence for the fix. The write gaps were 705 and 847 ms for a killed
leader, and 570 to 872 ms for a frozen one, rejoin included.

**One machine per node.** 25 machines of 2 cores, with round trips of 60 to 150 ms, and
`bin/lineal check --config FILE --duration 350` on another one:

| Second | Fault |
| --- | --- |
| 25, 45 | Power loss of a storage node; of a queue node |
| 58, 62, 215 | Wall clocks stepped: one site +1 h, one -3 h, the nodes of a third ±10 min |
| 70 | A storage node cut off from its site for 10 s, while clients and other sites reach it |
| 90 | Power loss of a site |
| 125, 185 | A site cut off for 50 s; a one-way cut for 10 s |
| 200, 220 | A site's storage nodes cut from each other; a site split 2 to 3; 12 s each |
| 240 | A site cut off, and then its power lost while it held unshipped writes |
| 290 | Power loss of all 25 machines |

No violation, in 788,842 operations with 547,884 commits, 25,028 moves and 116 failovers. The worst
write gap was 16.2 s. This power loss drops unsynced pages but keeps `O_DIRECT` writes, which the
queue's journal uses, so it would not show a missing flush of the disk's own cache there.

## Faults found

**A `MONOTONIC` read went backwards (R2).** Random seed 125: a session read version 842 at one site,
and 140 ms later another client read 830 there. The site was catching up. The session had seen 74 keys,
so its token had overflowed, and the client sent the read as `LATEST`. The master answered with a
version that the site did not have. The session itself was safe, and the simulator does not run the Java client, so
only this check could see it. Recording such reads as `LATEST` would have hidden it. Instead the client
now takes the version from the `LATEST` read and reads it again at the site as a minimum, which costs
one local round trip for overflowed tokens only. Regression test:
`ClientOperationsTest.monotonicReadWithOverflowedTokenWaitsUntilSiteHasLatestVersion`.

**Temporary clusters failed to start**, 14 of 26 within the first seconds, with `Address already in
use`. They took ports from 25,000, and these machines assign ephemeral ports from 16,384. The search
now ends below that. It has no regression test, because it depends on a kernel setting.

## Mistakes in the checker

- It sent Redis commands to a random node, so half got `MOVED`. That produced false reports of P14
  (`short-cut`, seeds 24 and 125) and too few successes in `cluster-kill`. It now asks the leader; the
  thresholds are unchanged.
- Full traffic saturated 8 cores (load average 85), and HTTP calls starved. Traffic now scales with
  the cores, up to 16.
- One run showed a write gap of 9.9 s at a site that was only cut off. The likely cause is a probe key
  that had not moved to its site, since records do not move to a lagging one; that run's history was
  not readable. Probes are now moved before the traffic starts.

## Planted bugs

Each was a one-line change to `lineal-core`, run with seed 1 for 30 s, and for 90 s if missed.

| Bug | Scenario | Reported as |
| --- | --- | --- |
| Acknowledge before the commit (C1) | `storage-node-death` | P1, P4, P6, P8, P9, P10, P12, R2 |
| Ignore recent write IDs (T1) | `storage-node-death` | P4, P9, T3 |
| Answer reads before catching up (F4) | `storage-node-death` | P3 |
| Acknowledge a forwarded write before applying it (R2) | `storage-node-death` | R2 |
| Ignore lease expiry (R2) | `frozen-leader` | R2, once |
| Ignore the minimum version (R3) | `short-cut` | P5, P12 |
| Omit tombstones from a copy (S2) | `site-cut-off` | No recovery: the replicas stopped at the gap (X5) |
| Accept writes 3 s after the deadline (T2) | `short-cut` | Missed at first. 11 violations once the relay had more long delays |
| Acknowledge `SITES 2` without the second site (T5) | `site-destroyed` | Missed at first. T5 once the last link was cut before the destruction |
| Answer `LATEST` without a barrier (R4) | `frozen-leader` | **Missed** |
| Keep ordering writes after an uncommitted move (M2) | `storage-node-death` | **Missed** |

The probable reasons for the two misses: a resumed leader hears from its successor before it reads
most waiting requests, and a second write must arrive at both masters within one commit. The first
needs a cut inside a site, which the local cluster cannot make.

## Second check

Standby copies, site copies, candidacy, overload rules, security and the client changed after the
runs above. A second reader, who wrote none of Lineal and changed no check, repeated them on the same
kind of machine and with the same JVM option. Every run is listed, and none was repeated. All passed,
with no violation and no failure to recover. TLS was off.

| Commit | Runs | Operations | Acknowledged writes | Commits | Moves | Faults | Failovers | Copies |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `163d950` | All 13 named scenarios, seed 1001, 120 s | 4,442,142 | 2,927,224 | 4,935,550 | 2,257,091 | 149 | 147 | 232 |
| `163d950` | `random`, 38 seeds (1001 to 1030, 1041 to 1048), 360 s | 27,676,019 | 18,016,809 | 17,976,779 | 913,280 | 1,497 | 1,316 | 2,454 |
| `163d950` | `random` with `--set replication.imports=value`, seeds 1031 to 1040, 360 s | 7,232,906 | 4,706,786 | 4,691,126 | 238,811 | 399 | 358 | 463 |
| `163d950` | `interrupted-copy`, seeds 1002 to 1006, 300 s | 3,741,316 | 2,409,552 | 2,411,510 | 116,693 | 90 | 28 | 143 |
| `6dc59c6` | All 13 named scenarios, seed 1101, 60 s | 3,323,021 | 2,162,226 | 4,166,728 | 234,959 | 102 | 71 | 137 |
| `6dc59c6` | `random`, seeds 1101 to 1120, 300 s | 12,295,105 | 7,927,516 | 7,914,167 | 443,195 | 669 | 619 | 1,121 |
| `7b6f385` | The named scenarios except `failover-scaling`, seed 1201, 60 s | 2,481,799 | 1,583,920 | 1,562,326 | 205,797 | 91 | 66 | 119 |
| `7b6f385` | `random`, seeds 1201 to 1220, 180 s | 7,701,625 | 4,864,241 | 4,873,873 | 401,385 | 409 | 436 | 745 |

The build for `6dc59c6` was that of `163d950` with `lineal-store` recompiled, the only part of the
product that had changed.

Commits and moves include the 2 million records that `failover-scaling` loads. At `163d950` its
write gaps were 342 to 452 ms with 200,000 records, median 398, and 347 to 385 ms with 2 million,
median 356. The run with one machine per node was not repeated, so only the simulator has cut the new
code's links inside a site.

### Review of the core's changes

I read the changes to `lineal-core` from `c12201a` to `ec7959e` against the rules in
[the protocol](../docs/protocol.md), and found no safety bug.

| Change | Why it is safe |
| --- | --- |
| A standby applies pushes during its copy (B7, C4) | It applies only entries up to a position that the leader has applied, and only between pages. The next page is requested at that position or later, so it has whatever was omitted. Versions only rise, and the progress changes only at the end |
| A site copy resumes (S3) | A range advances only after its page is appended, and the progress is published after a later barrier commits. Copies are logged in full, so any later leader has them. The cursor must cover the base |
| A far-behind candidate is fenced; keep-alives; pushes on another lane (F1 to F3) | They change only when a replica tries to lead. The fence and the lease wait are untouched, and a handover is still tied to its epoch |
| Backlogs are sent in turns (X6) | A deferred turn sends nothing once its epoch or stream has ended |
| Cache misses are refused (T3) | The refusal takes the common reply path, which answers `UNKNOWN` if an attempt can still commit |

One limit: `Candidacy` gained a field under the same format version, so builds from before and after
`e0730ec` cannot share a cluster. Bugs planted in the copy code are in
[the simulator's entry](simulator.md#review-of-the-checks).

## Third check

It follows the change feed, backup, verify, rolling restart, site drain and rebuild, and node changes,
and is the first with security. Its author wrote none of the server.

### Security

`--secure` uses TLS and a token on every interface. The relay must read frames, so it terminates TLS
with a temporary CA of its own. A plaintext relay that adds the token was simpler, but would have been
an unauthenticated port into a secured cluster. A second identity, which may read all but the password,
probes P21. Its writes stay out of the history, so one that was denied and yet applied would break P9.

### Review of the new scenarios

| Check | Finding | Change |
| --- | --- | --- |
| P1 after a rebuild | Exempted the destroyed site's writes, and all `LATEST` reads, even after the rebuild | Only calls that began before the destruction; `detectsLossOfWriteAfterTheRebuild` |
| `resize`, `interrupted-resize` | Trusted the site's own word that it had settled, so they passed if nothing moved | An added node must hold a replica or a log |
| `feed-resume` | A feed of snapshots alone passed, and so did one that never skipped | Both kinds must occur |
| `feed-resume` | Compares fields only in the final state. A wrong value that is overwritten later goes unseen | None |
| `rolling-restart` | Accepts any `MOVED`, without following it | None; only the ratio of successes bounds that |
| `backup-restore`, `altered-record`, `site-drain` | Each compares with the history or a known answer | None |

`site-drain` had been changed to accept `MOVED` and to warm up for 20 s. Neither loosens M6: a redirect
applies nothing, which T3 checks, and the warm-up precedes the outage that M6 covers.

Two changes to the queue's tests were read for loosening, and both stand. `awaitQuorumOfAll` only makes
the setup wait for what the test already assumed, a single fault. It does leave a product limit
untested: a second freeze right after a resume can delay a failover by ZooKeeper's 3 s `initLimit`. The
retry of `joinCluster` covers only `IOException` in the setup, as `StorageNode` does; a
`QueueMismatchException` still fails at once.

### First runs

At `355ba91` with the new checker, on 8-core machines, with `-XX:TieredStopAtLevel=1` as before. That
option was a mistake with TLS: AES and GHASH have intrinsics only in the optimizing compiler. Five
secured sites were overloaded, and failed over up to 229 times in a run. It also exposed a bug.

| Runs | Result |
| --- | --- |
| Plain, seed 2002: `random`, `interrupted-resize`, `site-rebuild`, `storage-rebuild` | Passed |
| Secured, seed 2001: `frozen-leader`, `crash-before-publication`, `site-cut-off`, `site-rebuild` | Passed |
| Secured `interrupted-resize`, seed 2001 | **Failed**: the leak below. It passed with the optimizing compiler, and without it after the fix |
| Plain `rolling-restart`, seed 2002 | **Failed**, see below |
| Secured `empty-disk` and `feed-resume`, seed 2001 | **Did not recover** within their timeouts; stopped before their histories were checked |
| Secured `rolling-restart`, `resize`, `backup-restore`, `storage-rebuild`, `altered-record`, `interrupted-copy` and two of `random`; plain `failover-scaling` and one of `random` | Stopped unfinished, for their cost |
| Three secured sites with the optimizing compiler: `feed-resume`, `backup-restore`, `site-drain` | Passed |

**A storage node leaked direct memory whenever a log read was slow.** Two minutes after the traffic had
ended, every site still lacked about 1,000 writes of one origin (reported as P1, P11 and P13). I first
took it for overload, since thread dumps of a similar run showed only AES. But the logs had been quiet
for 76 s, and then one node had run out of its 1.1 GB of direct memory. BookKeeper 4.18.2's decoder
retains each response to a batch read once too often. The reader frees the entries of the response
that it uses, which hides that. A second, speculative response (after 15 ms) or a late one is never
freed. TLS only made reads slow; a busy disk would do the same.

| Option | Verdict |
| --- | --- |
| No speculative reads | A frozen queue node would stall every read for 3 s, and late responses still leak |
| Release in our own callback | A response that arrives after its timeout reaches no callback |
| A second client for reads | A failover would wait for its connections |
| A handler after the decoder | Chosen. Only an event loop group can reach the pipeline, and BookKeeper uses epoll only with a final class, so its client now uses NIO. That cost was not measured separately |

A batch that completed after our own deadline was not closed either. After the fix the same run passed,
with 234 failovers. The regression test, `ProcessFaultTest.freesTheLateAnswersOfAResumedNode`, leaked
25 MB a round without the fix. Its first form passed without the fix: it froze the node again before
that had answered. What
remains: a slow read is still sent to all three queue nodes, and every new leader searches its log
again, so a cluster that is short of CPU catches up slowly.

**`rolling-restart` reported 81 failed calls of 842,530.** 76 were HTTP connections that timed out
inside the checker, before the first restart (below). The other five were deletes of absent keys, whose
outcome became unknown in an unplanned failover at another site, when the saturated machine stalled for
a second. P20 cannot hold there, and the guarantees now say so. A run on a busy 32-core machine
had 108 such connection timeouts in its first 12 s, and no other failure. The scenario now warms up for
20 s, and P20 ignores calls that ended before the first restart.

### A flaky test of the checker

`CheckCommandTest` failed on two shared cores with too few successful HTTP calls. In a reproduced
history, calls with a connect timeout of 2 s had taken 66 s: they had waited in the checker itself,
which kept starting up to 4,000 reads. Each row adds to the one above, on two cores with 0 to 12 busy
loops beside the check. The thresholds, 10 writes and 25% for each interface, did not change.

| Change | Result |
| --- | --- |
| None | Failed 2 of 2 under load; 5 HTTP writes in one |
| Skip starts while the checker has a backlog; no separate connect timeout | Failed 1 of 4, with 8 relayed writes |
| Three sites in this test | Passed 5 of 5 |
| Skip only the background traffic; print the counts | 1 of 4 had only 8 relayed writes, of 40 calls. A count depends on the machine's speed |
| More rounds of faults until each interface has *sent* 80 writes | 5 of 5 had at least 77 writes and 59% |

The second reader accepted these and the change to P20, except the three sites: that made the test's
workload smaller, and the last row removes the cause. The test has five sites again.

The second reader accepted these changes except the three sites, which are a smaller workload. With five
sites again and the real thresholds, both scenarios passed 6 of 6 on two cores, twice beside four busy loops.

### Final runs

`56f7da7` replaced `7e3ee83` while they ran; it differs in one ZooKeeper setting. Each run had 8 cores
and one build. Plain runs had five sites and only the first-tier compiler. Secured runs had three sites,
the optimizing compiler and `--rate` 300 to 600. Exceptions: plain `rolling-restart` and `site-drain`,
and secured seed 3031, had five sites, the optimizing compiler and `--rate 300`; `failover-scaling` had
three sites and `--rate 300`, and no secured run. Named scenarios used seeds 3001, 3002, 4001 and 4002,
and the two commits together cover all 21. Random runs lasted 110 to 150 s.

| Commit | Runs | Operations | Acknowledged writes | Commits | Moves | Faults | Failovers | Copies |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `7e3ee83` | 11 named, plain; **one failed** | 3,309,244 | 2,051,676 | 5,048,657 | 2,219,493 | 68 | 32 | 96 |
| `7e3ee83` | 12 named, secured | 1,825,559 | 999,093 | 1,991,735 | 128,200 | 56 | 40 | 74 |
| `7e3ee83` | `random`, plain, seeds 3011 to 3016 | 1,986,655 | 1,244,631 | 1,246,702 | 116,772 | 114 | 119 | 204 |
| `7e3ee83` | `random`, secured, seeds 3021 to 3025 and 3031 | 1,115,490 | 618,581 | 619,440 | 66,258 | 65 | 111 | 73 |
| `56f7da7` | 14 named, plain | 1,365,934 | 854,895 | 853,605 | 185,055 | 45 | 58 | 72 |
| `56f7da7` | 10 named, secured | 569,037 | 288,863 | 289,764 | 63,953 | 31 | 16 | 26 |
| `56f7da7` | `random`, plain, seeds 4011 and 4012 | 624,057 | 408,731 | 408,828 | 38,069 | 26 | 22 | 49 |
| `56f7da7` | `random`, secured, seed 4022 | 172,017 | 89,072 | 89,215 | 9,548 | 10 | 10 | 14 |

Commits and moves include bulk loads. The restricted identity made 37,144 reads, and 42,410 of its
writes were denied. Secured `random` seed 4021 was stopped unchecked during its last fault, when the
time was up. These ran only at `7e3ee83`: `altered-record`, `backup-restore`, `failover-scaling`,
`feed-resume`, `interrupted-copy`, `rolling-restart`, `site-cut-off` and `storage-rebuild`.

**The failure: `rolling-restart` at five sites broke P20.** 23 of 651,130 calls timed out, all begun
within two seconds, at two sites, while a queue node of a third was starting. There was no failover and
no wrong answer. Writes at the other sites slowed down too, the checker started only half its calls,
and one 2 s timeout took 2.9 s. So the likely cause is that the whole machine was short of CPU, but no
scheduler trace proves it. It was not rerun. P20 held twice at three secured sites (seeds 2021 and
3002); **at five sites it has no passing run**, and needs one on a machine with idle cores. (It has
[two since](rolling-restart.md#the-five-site-failure-was-in-the-checkers-process).)

The run with one machine per node was not repeated, so real power loss, clock steps and cuts inside a
site have not been checked on this code.

## Power loss

Repeated at `fc51353`, because the journal's writes had moved to the queue node's I/O thread. Three sites had
15 machines of 2 cores, with round trips of 60 to 85 ms, and
`bin/lineal check --config FILE --duration 350 --rate 4000` ran on another one.

These machines keep `O_DIRECT` writes at a power loss, so the earlier run could not have shown a missing flush.
This time a preloaded library cleared that flag in the queue nodes, and only `fdatasync` could save the
journal. Its first version covered `open` alone; `/proc` showed the flag still set, because the JDK also sets it with
`fcntl`. The corrected one took effect as each node restarted, so in every node from the sixth fault on.

| Power loss of | Times | Of them without `O_DIRECT` |
| --- | --- | --- |
| One queue node | 4 | 3 |
| One storage node | 4 | 3 |
| A site | 6 | 3; one of them cut off for 4 s before |
| All 15 machines | 1 | 1 |

No violation, in 1,488,400 operations with 1,270,808 acknowledged writes, 11,206 of unknown outcome and 83
failovers. The worst write gap was 27.5 s.

As a control, the library then skipped `fdatasync` too, and all machines lost power once. The check failed:
the logs ended before the replicas' positions, and the replicas stopped instead of serving. It reported
that as a failure to recover, not as a lost write, since no replica could be audited.

## Fourth check

It follows the fixes to feeds, backups and rebuilds, the pacing of catch-ups, postponed imports, the warm-up
and the fixed ensembles. Its author wrote none of Lineal and changed no check. `dd1199a` replaced `deeee30`
after the first set of runs; it differs in when a checkpoint yields the CPU. **No run on either commit gave a wrong answer
or lost a write, beyond what a destroyed site may lose. One run on each failed.**

### Runs on one machine

Each had 8 cores. Named scenarios lasted 60 s, and `random` 150 to 180 s. Plain runs had five sites and only the
first-tier compiler, except that `rolling-restart`, `site-drain` and `failover-scaling` (three sites) had the optimizing one
and `--rate 300`. Secured runs had the optimizing compiler, `--rate 300` and three sites; those marked * had five.

| Commit | Runs | Operations | Acknowledged writes | Faults | Failovers | Copies |
| --- | --- | --- | --- | --- | --- | --- |
| `deeee30` | All 22 named, plain, seed 5002 | 4,982,480 | 3,102,720 | 132 | 83 | 207 |
| `deeee30` | All 22 named, secured, seed 5003; and 4* with seeds 5001 (40 s) and 5004 | 3,497,429 | 1,750,307 | 123 | 110 | 139 |
| `deeee30` | `random`, plain, 5011 to 5017 | 2,561,304 | 1,597,420 | 135 | 114 | 198 |
| `deeee30` | `random`, secured, 5021 to 5027, 5031* to 5033*, and 5042 with four threads at `--rate 600` | 1,985,695 | 951,881 | 143 | 265 | 200 |
| `deeee30` | `random`, secured, 4 MiB cache, 5041 and 5043 to 5045; **one failed** | 1,173,413 | 703,058 | 41 | 40 | 41 |
| `dd1199a` | All 22 named, plain, seed 6002; **one failed** | 4,822,730 | 3,042,072 | 132 | 96 | 194 |
| `dd1199a` | All 22 named, secured, seed 6003 | 2,971,902 | 1,496,571 | 113 | 77 | 123 |
| `dd1199a` | `random`, plain, 6011 to 6014 | 1,655,140 | 1,063,451 | 92 | 77 | 110 |
| `dd1199a` | `random`, secured, 6021 to 6024, 6031* and 6032* | 1,119,733 | 518,472 | 76 | 79 | 56 |
| `dd1199a` | `random`, secured, 4 MiB cache, 5041, 6041 and 6042 | 670,612 | 395,240 | 49 | 45 | 60 |

Seeds 5017, 5027, 6014 and 6024 imported by value. At `dd1199a` the median write gap of a plain failover was 398 ms with
200,000 records and 381 ms with 2 million. `SeedRunner 7000000 100000` at `deeee30` and `SeedRunner 8000000 100000` at
`dd1199a` had no failed seed.

**A standby did not catch up, at `deeee30`. The cause is not known.** The command was `check --scenario random --seed 5041
--sites 3 --secure --rate 600 --duration 150 --set storage.cache_size=4MiB`. Three minutes after the last fault, a
standby that had been restarted and had copied from its leader was still about 1,900 entries, or 12 s, behind. In one sample it
applied 254 entries while its leader added 333, with 1.41 cache misses per mutation against the leader's 0.86. The load average
was 50. The replicas were equal after the traffic had ended, and the history had no violation.

| Guess | Test | Result |
| --- | --- | --- |
| `Applier` bounds its pending loads, but not how far ahead they are. A backlog's keys evict each other, and are then loaded again one at a time | Freeze a node for 12 s under that load, with three builds in turn on three machines; 12 replicas each | Not reproduced. Current again after 5.5 to 21.3 s as shipped; 7.8 to 18.2 s with at most 1,024 unapplied loads; 3.2 to 15.4 s when only one entry's keys are loaded, as before `59aea89`. 15 of the 36 reported a copy, which blurs the comparison, and 1,024 records fill this cache anyway |
| Checkpoints that yield on busy CPUs kept the cache full, which `dd1199a` fixes | The same seed at `dd1199a` | It passed, but so did three other seeds at `deeee30`. Half of the standby's cache was dirty; one thread dump showed no yield |

Nothing was changed for it. The next test should have a store with a fixed capacity and latency: the simulator's has no capacity.

**`rolling-restart` at five plain sites broke P20, at `dd1199a`.** One HTTP write of 555,857 calls ended with an unknown
outcome. It began at 58.1 s, while a queue node of its site was starting and a standby there fenced a leader that was
alive. No CPU was idle, and 46 to 86 threads were runnable on 8 cores. That is the limit that the guarantees state for a
saturated machine. It was not rerun. The scenario passed at three secured sites, and at `deeee30` in both forms.

### One machine per node

Three sites had 17 machines of 2 cores; two sites had four queue nodes. `O_DIRECT` was cleared as above, and the check ran with
`--config FILE --rate 4000`, without TLS. A **cut** isolates a storage node with one queue node of its log's ensemble and the
spare, for 12 s. Clients and other sites still reach both sides.

| Build | Faults | Operations | Acknowledged writes | Result |
| --- | --- | --- | --- | --- |
| `deeee30` | 8 silent cuts: one of 25 s, one in one direction, one at both sites, one at the site of three. Clocks stepped by 1 h and ±10 min | 1,280,477 | 1,123,713 | Passed |
| Before the fix in `5db53d8` | The first 4 of those cuts | 660,576 | 584,889 | **Passed, though it has the bug** |
| Before the fix | 2 cuts with resets | 369,147 | 314,279 | **7,728 violations**, among them P3, P4, P6 and R2; no recovery |
| `deeee30` | 6 cuts with resets | 921,004 | 812,087 | Passed |
| `deeee30` | Power loss of 3 queue nodes, 4 storage nodes, 3 sites (one while cut off), and all machines | 1,262,652 | 1,086,359 | Passed |
| `dd1199a` | 4 cuts with resets; clocks stepped by 1 h; power loss of 3 queue nodes, 3 storage nodes, 3 sites (one while cut off), and all machines | 1,518,800 | 1,304,295 | Passed |

My first cuts proved nothing about [the split brain](library-assumptions.md#a-ledgers-ensemble-never-changes), and only the control
showed that. When packets are dropped, our 2 s append timeout ends the epoch before BookKeeper gives up on a bookie. Its adds must fail
at once: `ip route add unreachable ADDRESS` and `ss -K dst ADDRESS:PORT` on the leader, for both bookies, just before the cut. The
old leader then committed on the spare, and one key's version fell from 21 to 19. The fixed one stops with `BKNotEnoughBookiesException`.

A site that is split two queue nodes to two has logs whose majority is on the side without a ZooKeeper quorum. If their leader is on the
other side, they wait for the heal: the worst write gap was 26.9 s in the run with the cut of 25 s.

### What checks the new promises

The one changed check, `FeedCheck`, now accepts a first version that a rebuild has raised. It still compares the final versions with the store's.

| Promise | Under faults and load | Otherwise |
| --- | --- | --- |
| A feed or backup that has a lost write is refused or starts over (W5) | `feed-rebuild`; simulator | `FeedScenarioTest`, `RestorePointTest` |
| A log commits only on its ensemble | The cuts with resets; no scenario | `QueueNodeTest` |
| Pacing, postponed imports, aligned appends and the warm-up change no answer | Every scenario | Their scenario tests |
| `ANY` reads go to a standby during a backlog | Checked if it happens; not counted | `RoutingTest` |
| Another cluster's token or position is refused (F9); no rebuild exhausts the versions; a new epoch after 2^30 entries | No | `WatchAndBackupTest`, `RebuildScenarioTest`, `QueueLogTest` |
| A Redis port per thread; `SCAN` across a leader change | No: the check uses each node's first port, and sends no `SCAN` | `StockClientsTest`, `FrontendClusterTest`, `RedisCommandsTest` |
| `export` and `verify` refuse an identity with excluded fields; CSV has no formula | No | `ExporterTest`, `AccessRightsTest`, `RowFormatsTest` |
| Standbys are spread, and brief imbalances move nothing | No | `HostSpreadTest`, `RebalancerTest` |

No history checks pipelined writes, multi-reads, Redis hash commands, a site with five queue nodes, or TLS between separate machines.
Nothing checks two builds in one cluster, or how long deleted data remains.

## Fifth check

It follows the log-structured store, the health rules, back pressure and the queue's disk registration. Its author wrote none
of Lineal and changed no check. **No run gave a wrong answer or lost a write, beyond what a destroyed site may lose. One of ten
`rolling-restart` runs at `29cbb87` failed.** Every run is listed.

Each run had one 8-core virtual machine, with up to 17% of its CPU time stolen. Both commits ran all 34 scenarios, with seeds from
7001 at `ba3fdad` and from 8001 at `29cbb87`. The five-site runs with a 4 MiB cache had only the first-tier compiler.

| Commit | Options | Runs | Operations | Acknowledged writes | Faults | Failovers | Copies |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ba3fdad` | The five sets below | 42 | 7,746,007 | 4,294,043 | 193 | 117 | 141 |
| `29cbb87` | `rolling-restart`, five sites, `--rate 300`; **seed 8002 failed** | 10 | 5,661,350 | 2,465,826 | 250 | 2 | 156 |
| `29cbb87` | Five sites, 4 MiB cache: `random` (4), `site-cut-off` (2), `interrupted-copy` | 7 | 3,009,691 | 1,576,427 | 100 | 116 | 63 |
| `29cbb87` | `--sites 3` | 23 | 4,049,945 | 2,492,848 | 65 | 30 | 32 |
| `29cbb87` | `--sites 3`, 4 MiB cache | 12 | 2,621,214 | 1,489,553 | 82 | 61 | 59 |
| `29cbb87` | `--sites 3 --rate 300 --secure` | 9 | 1,362,016 | 509,813 | 66 | 48 | 63 |

At five sites a node had about 39 MB of records for its 4 MiB, and each run made 1.2 to 1.6 million disk reads. No metric counts deltas or
cleaning, so the flight recorder counted calls in one node for 25 s of `site-cut-off`: 2,388 deltas added, 2,100 applied, and 27 segments cleaned.

### Write gaps

These are in ms, with `--sites 3 --duration 1`; the limit is 2,000. `slow-queue-node` ran seeds 2 and 3, and then four new ones. It has little margin.

| Scenario | `ba3fdad` | `29cbb87` |
| --- | --- | --- |
| `full-disk` | 199 | 273; 334 |
| `slow-disk` | 1,390 | 855; 1,103 |
| `hung-disk` | 1,237 | 1,179; 1,179 |
| `cut-from-queue` | 1,234 | 1,377; 1,138 |
| `slow-queue-node` | 1,416; 1,386; 1,112; 1,279; 790; 1,824 | 1,773; 1,427; 1,534; 1,209; 912; 1,488 |

### A returning standby made its leader refuse writes

With seed 8002, 3 of 728,508 calls were refused as `OVERLOADED` after 0.44 s, while a restarted standby applied its backlog. That breaks P20.
The throttle (O3) started with no allowance, so writes depended on a cold process's first statuses, and a write waits for 400 ms at most.
Since `a42a283` it starts with a quarter of the maximum backlog. The new test in `SlowStandbyScenarioTest` fails without that.

The failed run logged nothing about the throttle, so the evidence is indirect. Seeds 8001 to 8008 passed with the fix and a temporary log of
each period in which the leader used the initial allowance. Two periods exceeded 400 ms, with 738 and 790 ms, and none used over 176 of the 1,024 KiB.

Ten new seeds, 9001 to 9010, then passed at `29cbb87` with only that fix: 5,785,504 operations and one failover, with up to 20% of the CPU time stolen.

### Power loss of a whole cluster

At `29cbb87`, three sites with a 4 MiB cache ran on one machine, which lost power twice. `O_DIRECT` was removed from the store and the
queue, and an unsynced control file lost its contents both times. `check --config FILE --duration 420 --rate 2000` on another machine
passed, with 1,424,019 operations and 970,387 acknowledged writes. The worst write gap was 15 s.

### What the histories do not show

- Only scans and the final audit read most uncached records. The keys that clients read during the faults are few, and probably cached.
- P15 checks the master that a reply names, not that the write then takes less than a WAN round trip.
- `rolling-restart` accepts a failover that fails no request. Three of the 18 runs from seed 8001 had one.
- No scenario has five queue nodes at a site, or measures whether a catch-up's disk reads follow the changed records.

## Sixth check

It follows increments at the master, relayed requests, the index's two lists, the checkpoint at a planned stop, multi-read frames and the
front ends' local path. Its author wrote none of Lineal and changed no check. **No run gave a wrong answer or lost a write, beyond what a
destroyed site may lose.** Each run had one 8-core virtual machine. `5077242` has the code of `8b463cd`.

### A second checker

It is not in the repository, and shares no code with `lineal check`. It sent reads at every level, multi-reads, conditional writes, deletes, moves, increments
and set-if-absent writes from three sites, through HTTP, Redis, the Java client and that of 0.1.0. There were 9,024 keys of 1 to 1,024 bytes,
with up to about 20 MB of records for a cache of 8 MiB. It then searched for a timeline of each key that explains every result, and compared all replicas and scans.
That covers P1 to P14, P25, R2, T3 and F6. The faults were SIGKILL, SIGSTOP, SIGTERM, wiped storage and queue disks, and cuts of sites and links.

| Commit | Calls | Acknowledged writes | Of them increments | Unknown outcomes | Faults | Power losses of the machine |
| --- | --- | --- | --- | --- | --- | --- |
| `cc0974e` | 369,893 | 162,910 | 37,643 | 275 | 5 | 0 |
| `43bb25c` | 563,954 | 255,951 | 58,422 | 564 | 13 | 2 |
| `8dcd23d` | 1,014,035 | 431,275 | 107,798 | 321 | 8 | 0 |
| `5077242` | 756,223 | 334,507 | 77,832 | 927 | 15 | 2 |
| `463bf8b` | 54,874 | 32,701 | 5,656 | 0 | 1 | 0 |

- The runs with power losses had `O_DIRECT` removed, and an unsynced control file lost its contents.
- The checker reports each of ten errors planted in a history. A build that does not detect repeated increments failed on five keys after four faults.
- At `8dcd23d` one node stayed down for 20 minutes. Its process was never launched: the script ran two `start-node` commands at once, which the cluster's lock
  does not allow, and discarded their errors. It caught up on a later build before the audit.

### Scenarios

All passed. Except for `rolling-restart` they had three sites, and most had a 4 MiB cache.

| Commit | Scenarios and seeds | Operations | Acknowledged writes | Faults | Failovers |
| --- | --- | --- | --- | --- | --- |
| `cc0974e` | 4, from 11001 | 692,815 | 352,912 | 24 | 18 |
| `43bb25c` (2), `8dcd23d` (4), `8b463cd` (2) | `rolling-restart`, five sites, `--rate 300`, 11101 to 11108 | 4,459,373 | 1,947,323 | 200 | 0 |
| `5077242` | 11, from 11201, one of them secured; `random` by reference, 11109 | 1,903,002 | 1,059,853 | 66 | 42 |

The worst write gaps were 1,187 ms with `slow-disk`, 1,089 ms with `hung-disk` and 214 ms with `full-disk`. `UpgradeTest` and the ten
reproductions of the release's faults passed at `5077242`.

### The review

A reading of the server's and the client's changes from `be05631` to `463bf8b` found no lost data, wrong answer or hang. `O_NOATIME` fails for a file
of another owner, and `1831e5f` removed it. Every changed test is at least as strict as before; `DamagedRecordTest` and `HealthScenarioTest` are stricter.

**The benchmark's check for late moves is less strict.** On a key that two sites wrote at once, it no longer counts a user's writes that overlap each other, so such a
user can need over five writes to become local. The exemption lasts until the key is idle for 12 s, while M7 ends 10 s after the last overlap. The benchmark
would therefore miss a busy record that never moves again. Nothing changed for a user who writes one at a time.

### Checks that changed with takeovers and prefixes

| Change | As strict as before? |
| --- | --- |
| `93f71caa`: the simulator requires no reported range for a lost reissue | No. It exempted every reissue, also one that survives. Now only those in a lost range, or of a replaced finalizer, are exempt. The writes below a reissue were always checked |
| `b9836d9f`: one "may be lost" line per partition after a rejoin | Yes. It is the same with one partition, and a range for the rejoin itself would still fail it |
| `d04995eb`: the simulator's `isInTransit` uses the key's own insert record | Yes, because it is the same without prefixes. A prefix's record never has version 0, so that step skips absent keys under a prefix; `checkPrefixesServeAlone` covers those |

## Seventh check

It follows the tombstone purge, erasure, expiry, takeovers, changes of sites and prefixes. Its author wrote none of Lineal and changed no check.
Every run had three sites, TLS, all three interfaces and, except for the `purge-*` scenarios, a cache of at most 24 MiB. `fadb9dd9` replaced `7ea9093a` after most of the runs; it
differs in how a pong is matched to its ping. **No run gave a wrong answer or lost a write, beyond what a lost site may lose. The check is not
clean: five runs at `7ea9093a` and two later ones of `cut-off-takeover` failed, on refused requests, timeouts or lag.** Every run on these commits is listed.

### A second checker

`lineal check --config` needs each key's versions to count from 1, so it cannot run on a cluster that purges. A second checker, which is not in the
repository, did. All sites insert a key at once, with and without conditions and prefixes. The key is then updated, and deleted or left to expire, and used again after
two minutes on average. Beside that it reads and writes 15,000 or 20,000 records of 2 KB, with a cache of 8 MiB. It searches for a linearization of each key's writes
and `LATEST` reads, checks every version and local read, and compares all replicas. That covers P1, P2, P4 to P10, R2, T2, T3, P29 and P30. Both retentions were 15 s.

These controls ran at `d850d45c`:

| Control | Result |
| --- | --- |
| `lineal check` on a cluster with `reads.default_level = "any"` | 164 violations |
| A build whose inserts ignore a purge's version floor | The second checker reported repeated versions |
| Nine kinds of error planted in its history, on 100 keys each | 892 reported. The other 8 were second inserts beside an unconditional write, which is a legal order |

### One machine per node

At `7ea9093a`, 15 machines, with 4 cores for a storage node and 2 for a queue node, had round trips of 60 to 150 ms. Each ran a node of two clusters, so both
got the same faults: one with the default retention for `lineal check --config --rate 1000`, and one for the second checker. From the second half's first restart
on, `O_DIRECT` was removed from the store and the queue. An unsynced control file lost its contents at each power loss.

| Fault | Times |
| --- | --- |
| Power loss of a storage node; of a queue node | 8; 2. One of each returned with an empty disk, one had a full disk, and one stayed down for 190 s |
| Power loss of a site; of all machines | 5, two of them during a cut of the site and one at 20 IOPS; 3 |
| A full disk; 20 IOPS | 4; 3 |
| A cut inside a site; of a site | 6; 2 |

| Checker | Seed | Calls | Acknowledged writes | Unknown outcomes | Result |
| --- | --- | --- | --- | --- | --- |
| `lineal check`, first half, 510 s | 21401 | 836,509 | 585,386 | 2,556 | Passed; 42 failovers, worst write gap 28 s |
| `lineal check`, second half, 530 s | 21402 | 852,907 | 568,607 | 4,174 | Passed; 67 failovers, worst write gap 30 s |
| Second checker, 1,150 s | 21401 | 1,493,452 | 419,687 | 3,665 | Passed; 66,585 deletes, 84,007 writes with an expiry time, 16,416 inserts after an observed purge |

A shorter run at `fadb9dd9` (seed 22401, 150 s) had half the cores, one cluster with the default retention, and so **no purge**. It had a power loss of two storage nodes and then of all
machines, a full disk, a slow one and a cut inside a site. Both checkers passed: `lineal check` with 223,001 calls, 150,538 acknowledged writes and 29 failovers, and the second
with 62,939 calls, 2,618 of them writes with an expiry time.

### Purges during changes of sites

At `7ea9093a`, on one machine with `writes.default_sites = 2`, the second checker ran for 600 s (seed 21301). Meanwhile a prefix moved, a site was added, another was killed,
taken over and rebuilt, and a third was removed. Reads that ended from 5 s before the kill to 2 s after it were not checked. It passed, with 447,296 calls, 130,585 acknowledged writes
and 5,805 inserts after an observed purge. After ten minutes no data file had the key or the value of any of 150 records that were deleted at the start; the search found all 50 that were kept.
That search was not made on the separate machines.

### Scenarios

Unless stated they had `--sites 3 --secure --rate 300 --duration 20`, and `random` 90 s. At `7ea9093a` each had an 8-core virtual machine and a 4 MiB cache; those for P22 had their own 8 MiB and `--duration 1`.
The `purge-*` scenarios, and all runs at `fadb9dd9`, shared a 32-core machine whose load average was 20 to 90.

| Commit | Runs | Calls | Acknowledged writes | Faults | Failovers | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `7ea9093a` | 35, seeds 21001 to 21040, 21201 and 21202 | 4,307,757 | 1,675,965 | 117 | 85 | 30 passed, **5 failed** |
| `7ea9093a` | Three of those five with a 24 MiB cache, to test the cause | 405,653 | 149,445 | 13 | 4 | 2 passed, **1 failed** |
| `fadb9dd9` | `expiry`, `random`, `site-add-remove`, `purge-clock-steps` and `full-disk`, seeds from 22001, and three repeats (below) | 1,795,591 | 583,322 | 43 | 28 | 7 passed, **1 failed** |

The worst write gaps were 885 ms with `slow-disk`, 1,407 ms with `hung-disk`, 1,232 ms with `cut-from-queue` and 1,088 ms with `cut-from-sites`.
At `fadb9dd9`, `full-disk` had 186 ms. The acknowledged writes omit those of the `purge-*` scenarios.

At `7ea9093a`, `site-add-remove` (21007) and `purge-clock-steps` (21203) were stopped unfinished. For lack of time these ran on neither commit: `backup-restore`,
`interrupted-copy`, `rolling-restart`, `site-destroyed`, `new-address`, `resize`, `short-cut`, `link-down`, `altered-record` and `failover-scaling`.

### The failures

A later pass does not cancel any of them. The repeats kept the seed, and changed the cache or the machine to test a cause.

| Scenario and seed | What failed | Cause, as far as known | Repeats |
| --- | --- | --- | --- |
| `cut-off-takeover`, 21002 | Before the takeover, a standby stayed behind for over five minutes. The audit reported what it lacked (P1, P2, P11, T5) | No record cache; see below | **Both failed**, with 24 MiB: `OVERLOADED` writes just after the takeover (P26). On the virtual machine, which had 12% of its time stolen, that aborted the scenario during its cut. At `fadb9dd9` it was 1 write of 276,772 calls |
| `draining-takeover`, 21004 | 660 writes failed after the takeover (P26); those printed were `OVERLOADED`, while records were adopted | No record cache | Passed with 24 MiB |
| `lagging-takeover`, 21005 | A burst of the scenario's own writes got `OVERLOADED`, before any takeover. It aborted with the cut in force, so the audit reported the cut site's lag (P1, P2, P11, T5) | No record cache | Passed with 24 MiB |
| `site-replace`, 21008 | 32 calls failed (P27); those printed timed out at the new site in its first second | Probably its cold JVMs, at a load average of 35 on 8 cores. Local reads there took 1.7 s | Passed at `fadb9dd9`, with 24 MiB and 15 cores |
| `prefix-inserts`, 21009 | 30 calls failed during a change of prefix (P28), which began as a killed site became ready | Probably the same, at a load average of 43. Local reads there took 0.6 s | Passed at `fadb9dd9`, with 15 cores |

**An index that outgrows the cache costs more than memory.** Choosing 4 MiB was my mistake: the index of 200,000 records took 7.5 MB per node. But the effect is worse than
[the storage page](../docs/storage.md#memory) says. The lagging standby had 5.6 cache misses per mutation against its leader's 0.9, and applied about 45 log entries a second,
even after the traffic had ended. That resembles the standby of the fourth check, and supports its first guess: prefetched records evict each other. Nothing was changed for it.

**`cut-off-takeover` has no passing run here with data beyond the cache.** Both repeats failed within 0.6 s of the takeover's end, when the scenario sends 2,000 writes to loaded records
at once through a client that also carries the checked traffic. The likely cause is that client's backlog limit. P26 does not say that an overloaded site may refuse writes, and the check does not allow it.

**A scenario that aborts does not heal its cut.** Its report then lists thousands of missing writes that are only lag.

### Further runs at `fadb9dd9`

These had default settings and no TLS, and ran two at a time on 32 cores. They are not part of the independent check, and do not cancel its failures.

| Scenario | Sites | Seed | Calls | Result |
| --- | --- | --- | --- | --- |
| `cut-off-takeover` | 5 | 9001 | 720,222 | Passed |
| `site-add-remove` | 5 | 9001 | 655,592 | Passed |
| `backup-restore` | 3 | 9002 | 310,835 | Passed |
| `rolling-restart` | 5 | 9002 | 1,195,361 | No verdict: my limit of 270 s stopped it while it checked the history |
| The same, alone, with more time | 5 | 9002 | 1,300,946 | Passed |

Of the simulator's seeds 1,100,000 to 1,199,999, one fails. In 1114282, with imports by reference, a rebuild waits for ever, which is [a known limit](../docs/sites.md).

## Eighth check

It follows the fixes for the seventh check's failures, the limit on forwarded requests, and the [salvage](salvage.md). Its author wrote none of Lineal and changed no check.
**At `13524c26` the check is clean: all 49 scenario runs passed, and so did both checkers on separate machines.** No run was repeated, and every run is listed.

### Scenarios at `13524c26`

Each had an 8-core virtual machine, with up to 13% of its CPU time stolen, and `--sites 3 --secure --rate 300 --duration 20`. `random` ran for 90 s, and those with write probes (P22) had `--duration 1`.
The `purge-*` scenarios send their own traffic, through the Java client only; the others use all three interfaces.

Together they had 7,153,343 calls, 2,851,749 acknowledged writes (without the `purge-*` scenarios), 27,773 unknown outcomes, 217 faults and 115 failovers.
A write gap includes the time for which a scenario keeps a site down or cut off.

| Scenario | Seed | Cache, MiB | Calls | Worst write gap, ms |
| --- | --- | --- | --- | --- |
| `storage-node-death` | 24001 | 8 | 54,954 | 748 |
| `crash-before-publication` | 24002 | 8 | 48,430 | 18,131 |
| `site-cut-off` | 24003 | 8 | 95,746 | 161 |
| `short-cut` | 24004 | 8 | 54,718 | 161 |
| `frozen-leader` | 24005 | 8 | 38,024 | 1,886 |
| `cluster-kill` | 24006 | 8 | 44,872 | 28,422 |
| `empty-disk` | 24007 | 8 | 124,019 | 1,233 |
| `old-disk` | 24008 | 8 | 197,321 | 1,242 |
| `link-down` | 24009 | 8 | 35,839 | 682 |
| `interrupted-copy` | 24010 | 8 | 311,188 | 806 |
| `rolling-restart` | 24011 | 8 | 465,023 | 577 |
| `altered-record` | 24012 | 64 | 658,367 | 97 |
| `expiry` | 24013 | 8 | 161,513 | 37,081 |
| `purge-recreate` | 24014 | 256 | 50,380 | Not measured |
| `purge-cut-off` | 24015 | 256 | 68,774 | Not measured |
| `purge-clock-steps` | 24016 | 256 | 68,147 | Not measured |
| `resize` | 24017 | 8 | 120,217 | 1,804 |
| `interrupted-resize` | 24018 | 8 | 141,129 | 443 |
| `site-destroyed` | 24019 | 8 | 44,027 | 12,258 |
| `site-drain` | 24020 | 8 | 84,864 | 34,118 |
| `site-rebuild` | 24021 | 8 | 84,526 | 43,155 |
| `storage-rebuild` | 24022 | 8 | 132,800 | 41,505 |
| `site-takeover` | 24023 | 24 | 146,950 | 22,413 |
| `cut-off-takeover` | 24024 | 24 | 185,968 | 35,585 |
| `interrupted-takeover` | 24025 | 24 | 189,314 | 113,400 |
| `draining-takeover` | 24026 | 24 | 131,291 | 20,371 |
| `lagging-takeover` | 24027 | 24 | 132,283 | 20,354 |
| `prefix-inserts` | 24028 | 8 | 148,799 | 23,712 |
| `site-add-remove` | 24029 | 24 | 183,367 | 171 |
| `site-replace` | 24030 | 24 | 171,219 | 344 |
| `failover-scaling` | 24031 | 256 | 526,593 | 707 |
| `feed-resume` | 24032 | 8 | 214,121 | 1,360 |
| `feed-rebuild` | 24033 | 8 | 100,349 | 29,510 |
| `feed-takeover` | 24034 | 8 | 101,126 | 26,523 |
| `backup-restore` | 24035 | 8 | 151,413 | 1,049 |
| `full-disk` | 24036 | 8 | 115,244 | 335 |
| `slow-disk` | 24037 | 8 | 117,876 | 772 |
| `hung-disk` | 24038 | 8 | 107,337 | 1,717 |
| `cut-from-queue` | 24039 | 8 | 122,194 | 950 |
| `cut-from-sites` | 24040 | 8 | 91,288 | 1,127 |
| `cut-from-standby` | 24041 | 8 | 91,554 | 184 |
| `slow-queue-node` | 24042 | 8 | 108,554 | 823 |
| `reused-address` | 24043 | 8 | 51,748 | 19,201 |
| `new-address` | 24044 | 8 | 328,703 | 1,084 |
| `suspended-leader` | 24045 | 8 | 46,045 | 1,975 |
| `suspended-client` | 24046 | 8 | 67,208 | 736 |
| `random` | 24047 | 8 | 153,532 | 1,309 |
| `random` | 24048 | 8 | 119,849 | 30,856 |
| `random`, by reference | 24049 | 8 | 164,540 | 19,700 |

The five scenarios that failed in the seventh check passed, but **not under the same conditions**: they had 24 MiB (`prefix-inserts` 8) instead of 4, and the machines' speeds differ by up to a factor of two.
`site-replace` with seed 21008 and 24 MiB had still timed out on a slower machine before the last change to `site add`, so [that limit](bursts-and-cold-sites.md#open) stays open.
`hung-disk` had the least margin: 1,717 ms of 2,000.

### One machine per node at `13524c26`

The 15 machines, round trips and two secured clusters were those of the seventh check, with 8 MiB caches. Both checkers ran for 480 s with seed 24401. From 238 s on, `O_DIRECT` was removed from the store and the queue.
An unsynced control file was empty after each of the 46 restarts, and no server exited by itself.

| Fault | Times |
| --- | --- |
| Power loss of a storage node; of a queue node | 3; 3. One of each returned with an empty disk, and one queue node had a full disk |
| Power loss of a site; of all machines | 2, one during a cut of the site and one at 20 IOPS; 2 |
| A full disk; 20 IOPS | 2; 2 |
| A cut inside a site; of a site; of a storage node from the other sites | 3, one of them in one direction; 1; 1 |

| Checker | Calls | Acknowledged writes | Unknown outcomes | Result |
| --- | --- | --- | --- | --- |
| `lineal check --config --rate 1000` | 1,036,669 | 587,518 | 4,740 | Passed; 46 failovers, worst write gap 36 s (the site's cut lasted 33 s) |
| Second checker | 641,682 | 177,757 | 2,061 | Passed; 26,375 deletes, 32,800 writes with an expiry time, 2,334 inserts after an observed purge |

### Earlier runs

These twelve ran while the code still changed, on one 8-core machine with `--sites 3 --secure`. All passed, and none was repeated. The ten that are not `purge-*` had `--rate 300`,
2,753,002 calls, 1,155,848 acknowledged writes, 59 faults and 18 failovers.

| Commit | Scenarios and seeds |
| --- | --- |
| `20e0a050` | `rolling-restart` (23001), `backup-restore` (23002), `resize` (23003), `interrupted-copy` (23004), `altered-record` (23009), `failover-scaling` (23010) |
| `3cbf5026` | `short-cut` (23104), `link-down` (23109), `purge-recreate` (23114), `purge-clock-steps` (23116), `site-destroyed` (23119), `new-address` (23144) |

### What it does not show

- No run had five sites, or purges during changes of sites. The data files were not searched for erased records.
- Only one `random` run had imports by reference. The salvage, and a takeover that waits for a drained site, are tested only in the simulator.
- The caches were chosen from [the documented sizes](../docs/storage.md#memory) to hold the index but not the records, except in the `purge-*` scenarios. Cache misses were not measured.

### Second reading of `bbc29980` to `13524c26`

I found no change that can give a wrong answer or lose data. These findings are from reading:

| Change | Finding |
| --- | --- |
| `StreamFinalizer` | Right: it no longer falls back to a successor whose moves only it has. A takeover can now wait until an operator undrains a site. Its comment says that no rebuild relies on a new site, but A3 merges from one. That exemption needs a single older survivor, which K1 allows only for a repeated fence; no script has that case |
| `Appender.isMoveOfExistingRecord` | Safe. It recognizes an insert by version 1, but new keys start higher after a purge, a takeover or a rebuild. From then on a bulk import by reference logs its moves in full. The comment of `CommitLog.addImport` omits moves and tombstones |
| `WarmUp` | It changes no answer. A leader skips it if the site's view names that leader before its own status does |
| `site add` | A leader without clients can be healthy while its code is cold, and the command does not wait for the warm-up. If a leader stays impaired, the progress does not name that as the cause of the wait |

No checker's rule changed, but **three tests cover less**:

| Test | What became weaker |
| --- | --- |
| `SalvageScenarioTest` | No script reaches a record that names a removed site any more. Deleting that condition from `Rebuilder.isMastered` failed the old test with the old `Appender`, and passes all seven now. The condition for taken-over sites was not covered before either. The two changed versions are exact, and the new `Appender` is needed for them and for the new test |
| `TakeoverScenarioTest` | Three tests lose an update instead of a move, with the same assertions. None now has a lost site's move that only one survivor logged. With the old input all three fail, on an expected path or a call and not in a safety check; the first converges before that |
| The simulated `Operator` | It undrains a site after any wait of 30 s by a takeover, also for a seal or a merge, and counts nothing. A takeover that wrongly waits for a drained site would therefore pass the random seeds. No script tests the undrain |

## Ninth check

It repeats the eighth check with new seeds, after [the fix in `EndFinder`](backup-completeness.md#a-drained-site-during-a-takeover). Its author wrote none of Lineal and changed no check.
**At `d24696b5` the check is clean: all 49 scenario runs passed, and so did both checkers on separate machines.** No run failed or was repeated.

The scenarios, options, machine sizes and faults were those of the eighth check, and each seed was 1,000 higher.

| Part | Seeds | Calls | Acknowledged writes | Unknown outcomes | Result |
| --- | --- | --- | --- | --- | --- |
| 49 scenario runs | 25001 to 25049 | 7,259,329 | 2,858,844, without `purge-*` | 33,387 | Passed; 207 faults, 106 failovers |
| `lineal check --config`, one machine per node | 25401 | 1,044,279 | 590,511 | 4,302 | Passed; 49 failovers, worst write gap 40 s (the site's cut lasted 33 s) |
| Second checker, on the same machines | 25401 | 638,996 | 177,522 | 2,301 | Passed; 26,151 deletes, 33,110 writes with an expiry time, 3,243 inserts after an observed purge |

Among the scenarios with write probes (P22), `slow-disk` had the least margin: 1,674 ms of 2,000. The worst write gap of `frozen-leader` was 1,923 ms.
No server exited by itself. The unsynced control file was empty after each of the 46 restarts; at one of them the file with its expected value was empty too.

The eighth check's [limits](#what-it-does-not-show) still apply. The fixed case, a feed's end with one site drained and another fenced, is tested only in the simulator.

### Second reading of `4fc6e2d9` and `d24696b5`

I found no defect. These findings are from reading; I ran no test and planted no bug.

| Change | Finding |
| --- | --- |
| `EndFinder` | Right, and it only makes more ends unknown. A site that has not logged the fence still counts the lost site. One that knows of the takeover's end also knows of an undrain before the seal, because a status carries every member's entry. The new script's end would be known without the fix. No script checks that a drained site is left out again after the takeover |
| `logMovesByReference` | The salvage, takeover and rebuild scripts have the inputs and assertions of `626b6942` again. The filter omits exactly the moves that `Appender` omitted then, so they are as strict. They now test older logs, which no random seed has |
| The simulated `Operator` | Stricter than at `13524c26`, but not as strict as at `626b6942`, where it never ended a takeover's wait. It now undrains only a site that lacks writes of the one undrained survivor. It compares current cursors and not the sealed sequence, so under load another wait of 30 s for that site can still count. A wait that continues after the site has caught up fails the seed |
| `undrainEndsTheWaitForADrainedSite` | It covers the undrain: the expected successor is the undrained site, which the end of the stall alone would not give |

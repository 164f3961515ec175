# 20. After a pause that stops both clocks, a replaced leader serves stale `MONOTONIC` reads

State: partly fixed; the rest is a limit

Known from [the deadline clock's entry](../deadline-clock.md), and shown on real processes by a model tester: 6 of 16 reads returned an overwritten password.

**Cause.** `Lease` ended by the deadline clock, which learns of a suspension only from the wall clock. A hypervisor that stops both leaves the process no sign of the pause.
No rule that reads a clock can work, because the resumed process is in the same state as one that was never paused.

**Fix of the reads.** A `MONOTONIC` read waits for the commit of an entry that was appended after it arrived. All waiting reads and writes share that entry. A site that is cut off has its own queue, so it still answers.
Without a majority of its queue it answers only `ANY` reads, as before.

| Option | Verdict |
| --- | --- |
| An answer from each standby that it has not begun a failover | Not built. The paused leader's placement is old too, so a replica that it does not know may lead |
| The barrier of `LATEST` reads | Built first. It also waits until earlier entries are applied, so a backlog of imports would delay every local read |
| **The commit alone** | Chosen. What is not applied yet has been neither acknowledged nor read |

**The same assumption in writes.** A replaced leader cannot order a write, but it could forward one that had waited in its socket. After a status from the master, the simulator showed it stating
that deadline 9.6 s late, so the write could overwrite a later one. A master now refuses a request whose sender's epoch is below the one that it knows for that site.
A first version compared the log's epoch with that of the statuses, which includes the incarnation, and so refused every request of a rebuilt site. `TakeoverScenarioTest` caught that.
A repeated write is still recognized: a paused master's write IDs last longer, not shorter.

**A whole site that is paused.** Nobody replaces its leader. After the pause it read the master's new statuses, and then stated the deadline of a waiting write relative to them, so the write overwrote a later one.
A round trip of statuses shows that the other leader's monotonic clock was at most x at a local time t. A later reading above x plus the time since t, with 2% for drift, can only follow a pause here; a delayed message gives a lower one.
`PauseDetector` then advances the process's `DeadlineClock` by the excess, as a forward step of the wall clock would. The bound is on the other site's monotonic clock, which nothing advances, so sites cannot drive each other.
The clock is raised to an offset, not by an amount, so the partitions and sites that witness one pause count it once. No message changed.

**What remains.**

- A master that is paused can order a waiting write before it has read any status. Its state is then the same as without a pause, so it would have to refuse or delay every write until a round trip to a process outside the pause.
  A cut-off site must write without one (F6), and a cluster's only site has none. `ClockScenarioTest.writeExpiresInASuspensionOfItsWholeSiteThatNoClockCounts` is expected to fail.
- A round trip bounds a clock no closer than its own length, so that much of a pause goes uncounted. Nothing is counted by a site whose leader has changed during the pause, since its new clock has no bound.

**Cost.** Every `MONOTONIC` read, and so every read with a session token, takes one commit at its site: the median of sequential Redis reads rose from 0.14 to 1.2 ms, which is what a local `LATEST` read takes. That is one run of each build on a loaded machine. [Under load](../speed-measurements.md#021-against-020), with all other fixes, the p99 of local reads is about five times that of 0.2.0, and above its limit. The same run before this fix met the limits.
A load of reads alone now appends entries, as `LATEST` reads do, and
waiting reads count against the replica's memory limit. A new leader still waits for `failover.lease`, although nothing depends on that any more.
In 0.3.0 a [fence check](../read-path.md) has replaced that commit, and the wait is gone.

**Tests.** `ClockScenarioTest.leaderAnswersNoStaleReadAfterASuspensionThatNoClockCounts`, `masterRefusesAWriteThatAReplacedLeaderForwards`, `siteForwardsNoWriteThatExpiredInASuspensionThatNoClockCounts` and `uncountedSuspensionAdvancesOnlyItsOwnSiteAndOnlyOnce`.

**Scripted scenarios that passed by chance.** The barriers changed the order of the simulator's random numbers, and four scenarios failed. On the unchanged code they also failed with other seeds.

| Scenario | Failures before the change | Cause | Change |
| --- | --- | --- | --- |
| `SlowCatchUpScenarioTest`, live imports | 9 of 50 seeds | The system | [Bug 180](180-import-limit-overshoots.md) |
| `SlowRequestScenarioTest` | Up to 6 of 12 | The simulated client repeats attempts at random, and each is a slow request | It sends one attempt |
| `ConfirmationScenarioTest`, two sites | 4 and 7 of 12 | A status from before a site's crash reached a process that started after it | The test lets those messages arrive first |
| `SlowLinkScenarioTest`, copy on a fast link | 4 of 12 | The limit of 2 s was about the mean, which the sources' random waits for spare time set | The sources are idle. The limit stays, and half of the copy must arrive within 1.2 s. That passes with 12 of 12 seeds. Without slow start it fails with 8, its own among them |

# 260. Sites that fill their queue disks during one cut never recover

State: partly fixed

Two model testers (histories, sites) found it on separate processes, as a gap in the fix of [bug 202](202-full-journals-stop-a-site.md).

**How it showed.** Two or three sites, with queue disks below `queue.max_size`, were all cut off from each other, and wrote until `QUEUE_FULL`. After the heal each imported a part of the others' writes, and stopped.
No site took a write again, and acknowledged writes never reached the other sites.

**Cause.** A site's unsent writes are trimmed only once another site has imported them, and its own imports lie behind them in the log. The reserve for imports was one segment. Each of n sites spends it on n - 1 origins,
and frees what one site has imported, so all ended at `CRITICAL`. With two sites, partly used segments had the same effect.

**Fix.** The reserve now grows with the backlog, which is a log from its first write that no other site has. Queue nodes report their capacity, and `BacklogLimit` refuses writes once the backlog takes 1/n of the log's share of it.
The site with the largest disks then has room for the backlogs of all, so it can always import, which frees the others. The limit applies only while no other site is within 2 s of this one. Entries that are only retained do not count.

Two other ways were rejected on paper. Trimming what only this site has checkpointed would end the deadlock, but acknowledged writes would no longer be in any queue. Importing from one origin only frees as much as it takes,
so any waste adds up, as it did with two sites.

A model tester then found a regression. A leader that took over during a cut had heard no site, so it counted the whole retained log as backlog, and refused every write. A second version counted only its own epoch's writes, so each failover during a cut allowed another 1/n.
Every entry and checkpoint now records the highest sequence that another site has, and a new leader counts from there. When a backlog ends, a barrier logs that, or a later leader would count it again.

**Result.** In one run of each, two sites recovered 4 s after the heal, three sites 9 s, and five 13 s.

**Cost.** A site that is cut off refuses writes earlier if its queue disks hold less than `queue.max_size` for each site. The disks of `docs/sizing.md` hold more. `queue_ledger_protocol` 2 has the capacity. `log_entry` 5 and `checkpoint` 5 have 8 more bytes.

**Limits.** Sites that are in this state already, or whose space another program takes during the cut, need more space at one site. `QueueSpaceScenarioTest.trimsAfterACutDuringWhichEverySiteHasLostItsReserve` is expected to fail.
A leader still counts only its own writes if the last entry is of an earlier release, or if it has applied no entry since it copied from its predecessor.

**Tests.** `QueueSpaceScenarioTest.isolatedSiteLeavesSpaceForTheBacklogsOfTheOthers`, `newLeaderOfAnIsolatedSiteDoesNotCountRetainedEntriesAsBacklog`, `newLeaderOfAnIsolatedSiteCountsTheBacklogOfItsPredecessor`, `isolatedSiteCountsItsBacklogAfterARestartFromCheckpoints`, `newLeaderDoesNotCountTheBacklogOfAnEarlierCut`, and `DiskSpaceTest.reportsEachLogItsShareOfTheDisks`. The simulator has no journal, so no test in CI fills the disks of several sites.

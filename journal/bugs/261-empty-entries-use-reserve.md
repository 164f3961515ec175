# 261. Empty entries use up the journals' reserve

State: partly fixed

A model tester (sites) found it on separate processes, as a gap in the fix of [bug 202](202-full-journals-stop-a-site.md).

**How it showed.** A site of 64 partitions refused writes because its queue disks were nearly full. One storage node was killed. After 160 s the journals were completely full, and no log could be opened again.

**Cause.** A leader's heartbeats for a silent standby were entries whatever the space, and so were the barriers of feeds. They lie behind unsent writes, and cannot be trimmed.
The confirmation that replaces a read's barrier added no entry, but wrote the last one again: a block of 4 KiB, which the last segment cannot reclaim.

**Fix.** While space is low, every barrier is a confirmation. A queue node answers a repeated entry from its index, after the check of the fence, and writes nothing.

**Result.** With [bug 260](260-full-sites-wait-for-each-other.md) fixed, writes are refused sooner, so a file took the disks' remaining space. The journals took their last write within 30 s, and the site recovered after 260 s of the outage. A feed was not run.

A model tester then found a regression: two storage nodes that were cut from each other saw no heartbeat in the log, and replaced each other's leaders again and again.
A queue node now counts the repeated entries in memory, and adds them to the tail that a standby probes (`DiskFaultTest.confirmationAdvancesTheTail`).

**Cost.** Queue nodes that have restarted or missed repeats have different counts, which can hide a heartbeat, or delay a failover by one timeout ([bug 323](323-old-repeat-count-hides-appends.md)).

**A completely full journal** stored no fence, so no log opened, and none was trimmed. With no spare, the last MiB of the last segment now takes only fences, trim points and each ledger's first entry.
In a temporary test, appends filled three journals until they failed. Without the reserve the next open timed out. With it, the log opened and freed space in two runs of three.
The third timed out, probably because the last entry was on one node only, and its copy was refused. That was not run with storage nodes.

**Limits.** A failover writes a fence and an entry, about 8 KiB, so that MiB lasts for about 120. No reserve lasts for any number: `SegmentReclaimerTest.storesTheFenceOfEveryFailoverWhileTheJournalIsFull` is expected to fail.
A recovery that must copy an entry cannot use the reserve either; letting it was not tried, and has no test. Such journals need more space before a log opens. `lineal status` names every queue disk with less than 2 GiB free.

**Tests.** `QueueSpaceScenarioTest.appendsNoHeartbeatsWhileSpaceIsLow`, `SegmentReclaimerTest.storesAFenceAfterEntriesHaveFilledTheJournal` and `LedgerStoreTest.acknowledgesARepeatedEntryWithoutAWriteUntilItIsFenced`.

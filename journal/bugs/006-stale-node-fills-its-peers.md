# 6. Healthy queue nodes copy a stale node's trimmed journal

State: fixed

Found by a model tester (queue).

**How it showed.** One queue node was down while the log was trimmed. After a restart of the whole site, the other two copied its journal
back, until all three disks had 0 MiB free. The site never served again.

**Cause.** Trim points were only in memory, and a node read those of ZooKeeper only once it served. A restarted node therefore took each
trimmed entry of a peer for one that it lacked.

**Fix.** A trim point is a record of the journal. Every segment begins with all of them, as with the fences, and `SegmentReclaimer` stores
them before it frees a segment. `CatchUp` applies the trim points of all peers before it copies from the first, which protects an empty node too.

**Rejected.** Trimming by the chains in the latest ZooKeeper history at the start. That history can end in a proposal that never commits,
and trim points spread between nodes and never fall.

**Cost.** `queue_segment` is version 2; version 1 is read, and 0.2.0 refuses version 2. One more journal write for each round that frees segments.
The first start on files of 0.2.0 knows no trim point yet, so all queue nodes should be up and caught up before the upgrade.

**Tests.** `DiskFaultTest.copiesNoTrimmedEntriesFromAStalePeerAfterARestart`, `LedgerStoreTest.remembersTheTrimPointOfFreedEntriesAfterARestart`.

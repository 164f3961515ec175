# 7. A repaired journal counts as a lost disk at every start

State: fixed

Found by a model tester (queue).

**How it showed.** A node repaired one corrupt batch and served. At its next start it found the batch again and counted as `INCOMPLETE`. With one
other disk lost, the site never served again.

**Cause.** `SegmentReclaimer` rewrote a damaged segment only once it was sealed, which a quiet site delays for a day. A batch that a running
node had found corrupt and copied again had the same effect, because nothing marked its segment at all.

**Fix.** After its catch-up, and before it serves, a node seals, rewrites and deletes its damaged files (`LedgerStore.discardDamagedFiles`). A read that
finds an entry corrupt has its segment treated alike, in the background. Before the catch-up has ended, no damaged file is rewritten or deleted any more.

**Cost.** A start rewrites up to 32 MiB for each damaged file. If the disk is full, the node serves, and the rewrite waits for space.

**Tests.** `DiskFaultTest.countsAsIntactOnceItHasRepairedACorruptJournal`, and `LedgerStoreTest.reportsNoDamageAfterTheCatchUpThatRepairedIt` and
`reportsNoDamageAfterARepairWhileItRan`.

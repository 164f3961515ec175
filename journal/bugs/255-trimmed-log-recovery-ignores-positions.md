# 255. The recovery of a trimmed log accepts a rolled-back queue

State: fixed

A model tester (queue) suspected it from reading. A test with real queue nodes confirmed it; it was not run on a cluster.

**How it showed.** A node had recorded position 20 in `committed-positions`. With the queue [rolled back](010-rolled-back-journal-votes.md) to 10, it refused to open the log, except in the way that `site rebuild` uses when no replica can replay the log.
That opening ended the log at 10 for good, although a queue node that was down had the rest.

**Cause.** The opening passes `Long.MAX_VALUE` as its first needed position, and `PartitionLedgers` then skipped both witnesses instead of one.

**Fix.** The recorded position always counts.

**Cost.** Such a rebuild waits for the queue node that is down. If that is lost too, the site's disks must be emptied.

**Test.** `DiskFaultTest.restartedWriterRefusesToEndALedgerBeforeItsLastCommit` now opens in both ways.

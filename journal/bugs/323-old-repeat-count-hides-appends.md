# 323. An old count of confirmations hides a leader's appends from its standby

State: fixed

It was suspected from reading the fix of [bug 261](261-empty-entries-use-reserve.md). A unit test shows the count; it was not run on a cluster.

**Cause.** A queue node adds its count of repeated entries to a log's tail, and kept that count until it restarted. A standby takes the highest tail that it has seen.
So after one answer of a slow node with a high count, the appends at the restarted ones showed no growth. A standby that was cut from its leader could then replace it, in every later epoch too. No write is lost by that.

**Fix.** A fence resets the count.

**Limits.** Within one epoch the counts can still differ, which can cost one needless failover.

**Cost.** None.

**Test.** `LedgerStoreTest.fenceResetsTheRepeatCount` failed without the fix.

# 257. The cleaner makes a delta's transient read error permanent

State: fixed

A model tester suspected it from reading the fix of [bug 18](018-transient-read-error-destroys-records.md). A test on a simulated disk confirmed it; it was not run on a cluster.

**How it showed.** A delta was unreadable while its store opened. After the error had ended, the record stayed damaged, also after a restart. With no other replica, it was lost.

**Cause.** Recovery puts a placeholder in the place of such a delta, and the store treated that as an intact placeholder. The cleaner wrote it over the record and the delta, and so did the next update. Nothing read the delta again.

**Fix.** The record counts as unreadable, like one whose own bytes are. The cleaner keeps both segments, an update waits as in bug 18, and `DeltaRetries` reads the delta every 5 s.

**Cost.** Any update of that record makes its partition wait until a read succeeds or a replica answers, for at most 5 minutes. A record that is never repaired keeps two segments.

**Tests.** The store's `DiskFaultTest.deltaThatWasUnreadableAtTheStartSurvivesTheCleaner` and `recordWithADamagedDeltaCountsAsUnreadable`.

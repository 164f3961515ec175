# 258. The reclaimer uses up the reserve of a full queue disk

State: fixed

A model tester (queue) suspected it from reading the fix of [bug 202](202-full-journals-stop-a-site.md). A unit test confirmed it; it was not run on a cluster.

**How it showed.** With no spare segment and 7 MiB left in the last one, the reclaimer began to copy 15 MiB into it. That frees nothing, and takes the space that a failover's fences need. Without a leader, no log is trimmed.

**Fix.** With no spare, a segment is rewritten only while its remaining entries fit and leave 1 MiB.

**Cost.** A damaged or expired segment on such a disk waits for a trim.

**Test.** `SegmentReclaimerTest`.

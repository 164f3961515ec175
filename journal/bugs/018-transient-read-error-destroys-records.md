# 18. A second of read errors destroys records that are updated meanwhile

State: fixed

The journal of 0.2.0 described it, and a model tester showed it on the real programs.

**How it showed.** With one site and `replicas = 1`, reads of a segment failed for a second while updates were being committed. The updated records stayed
unreadable for good, although no byte on the disk had changed.

**Cause.** A failed read caches a placeholder. `RecordRepairer.advancePlaceholder` applied an update by storing a newer placeholder, which was
then written back, and replaced the intact record.

**Fix.** The store tells a placeholder that stands in for a record on its disk (`isUnreadable`) from one that is stored. An update of the former becomes a delta,
as for any record that is not cached, so the first read that succeeds gives the updated record. A key's deltas are limited to 32 KiB. Beyond that the applier
waits until the record is read, a peer supplies it, or a peer shows that it has a later version.

**Limits.** After 5 minutes of failed reads with no such peer, the waiting update replaces the record by a placeholder, because one lost
record would otherwise stop its partition for good. A delta that is unreadable while its store opens was [bug 257](257-cleaner-destroys-unreadable-delta.md).

**Cost.** Only in that wait, the partition's other keys wait too.

**Tests.** `StoredPartitionTest.updateDuringATransientReadErrorKeepsTheRecord`, with a small and a large update, and `smallUpdateOfAnUnreadableRecordDelaysNoOtherKey`.

# 195. A lost insert stays on the disk for ever

State: fixed

A part of [bug 95](095-overload-and-disk-limits.md), known from [the journal](../tombstone-purge.md). Only a stopped replica has an insert when its master site is rebuilt. After its restart the key reads as absent, but the record stayed on its disk, and no delete could erase it.

**Cause.** `LostRecordFilter` hid such a record from everything, the removal of tombstones included.

**Fix.** `LostRecordRemover` removes it once the replica's checkpoint is past the lost range. A tombstone of an open purge round stays until the round completes, because copies need it (B10).
The simulated store refused to remove any present record. It now allows that for a version that the checker knows as lost.

**Cost.** After a rebuild or a takeover, and at each later start, a replica walks its key index once, at 1,024 keys per tick.

**Test.** `LostInsertScenarioTest.lostInsertIsRemovedFromTheDisk`.

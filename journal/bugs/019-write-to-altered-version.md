# 19. A write to a record with an altered version stops the healthy replicas, or is lost

State: fixed

Found by a model tester (leads).

**How it showed.** One bit of a record's version was flipped at its master's leader, with valid checksums, and a client wrote the record. With a higher version, the three
healthy replicas stopped at that entry at every start. With a lower one they discarded the acknowledged write as old, and `verify --repair` deleted its only copy.

**Cause.** `PartitionState` ordered a record's mutations by their versions alone.

**Fix.** A mutation also names its predecessor, by origin and sequence. If that is the stored record, the mutation applies whatever the versions are, and the replica logs an
error. All replicas then have the master's content and version. That also heals a standby whose own copy was altered. A replay can meet older mutations above a version
that was lowered; it skips those whose sequence precedes the record's. Reissued records are excluded, because they share their sequence.

**Rejected.** Having `--repair` spare a suspect with a later write. The write would have stayed on one replica, and a failover would have undone it.

**Limits.** The master has already issued the altered version. If that is lower, the record's versions repeat, and the other replicas cannot undo it. An altered field or expiry time is
[another matter](103-suspect-spreads-altered-record.md).

**Cost.** One comparison for each mutation.

**Tests.** `StoredPartitionTest.appliesTheWriteOfALeaderWhoseVersionWasAltered` and `replaysOverARecordWhoseVersionWasLowered`.

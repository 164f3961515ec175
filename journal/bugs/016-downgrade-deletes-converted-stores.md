# 16. One start of 0.1.0 on upgraded directories deleted every record

State: fixed

Found by a model tester of operations. After an upgrade, one start of 0.1.0 and a return to 0.2.0 left no record.

**Cause.** Both builds wrote `data_directory` version 1, so 0.1.0 opened the directory, found no store of its own, and created an empty
RocksDB database beside the segments. `PartitionPaths.prepareStore` then took the whole directory for an unconverted store, and deleted it after converting the empty database.

**Fix.** Two independent ones. A node raises `data_directory` to 2 before it opens a store, which both releases refuse without a change.
And a directory with segments, a manifest or a started conversion is never an unconverted store, which saves the directories
that 0.1.0 has already touched under 0.2.0. The stray RocksDB files stay. They cannot be newer than the segments, because 0.1.0 cannot read the later log entries.
The marker `partitions/N` is now synced too, which was a lead.

**Cost.** A format version. No downgrade to 0.2.0.

**Tests.** `ConversionTest.emptyVersion1StoreBesideTheSegmentsReplacesNothing` and
`StartupTest.directoryOfAnEarlierReleaseIsMarkedSoThatTheReleaseRefusesIt` failed before. With the real 0.1.0 in between, 100 of 100 records are readable afterwards.

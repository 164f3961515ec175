# 306. An export renamed its files without syncing their directory

State: fixed

A model tester of the operator's tools saw it by reading. It was not reproduced, which takes a power loss on a file system that reorders directory changes.

**Cause.** A new export deletes the old checkpoint, and replaces the partial file. If only the second change survived, `--resume` could pair the new file with the old checkpoint.

**Fix.** The directory is synced after the deletion, and after each rename, by `DurableFiles`. That costs one more sync for each checkpoint.

**Test.** `BulkExporterTest.syncsTheDirectoryAfterEachChangeOfItsEntries` reads the syncs from a flight recording, and failed without the sync after the deletion.

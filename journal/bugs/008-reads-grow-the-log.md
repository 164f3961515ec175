# 8. Reads alone grow the log, and the heap of every queue node

State: fixed

Found by two model testers (durability, volume).

**How it showed.** With one storage node down, `LATEST` reads left 6.4 MiB in a log whose `queue.max_size` was 2 MiB. A queue node's index grew by 8.1 bytes of heap for each entry,
without a bound, also with a site down, and with no fault at the sizes of `docs/sizing.md`.

**Cause.** A read's barrier is an entry with no change, and the log's size counted only changes. The index was on a heap of fixed size, although the number of entries follows `queue.max_size`.

**Fix.** It has three parts.

- `LogTrimmer` also computes the log's size with the entries' headers. When that is nearly `queue.max_size`, it asks for checkpoints, and keeps no older entries for a standby or a site that is down.
- A log behind a write that no other site has cannot be trimmed. Once its size with headers reaches `queue.max_size`, reads append nothing. The leader stores its last, empty entry on a majority
  again (`confirmEpoch`), which a fence refuses as it would a new one. The queue nodes reclaim the earlier copy.
- The index's pages are in a scratch file, with a checksum each, and the heap caches 128 of them (`IndexPages`). The heap keeps 4 bytes for each 511 entries. A trim releases the index's lock between steps.

**An attempt that failed.** Adding the headers to `loggedBytes` passed the reproductions, and broke five simulator tests. Barriers then counted towards the retention, so the heartbeats for a silent standby trimmed away
what it needed, and a log that was full of barriers stopped its imports for good. It would also have let reads get a cut-off site's writes refused.

**Limits.** Writes are still refused by the size of their changes alone, so a log that reads have filled can take up to `queue.max_size` of writes as well. A leader's heartbeats for a silent standby, which end after 10 minutes,
and the barriers of feeds, are still entries.

**Cost.** 8 bytes of disk for each retained entry. At a full log, a read's confirmation can wait for one round more.

**Tests.** `TrimmingScenarioTest.readsDoNotOutgrowTheLogWhileAStandbyIsDown` and `readsDoNotOutgrowTheLogOfASiteThatIsCutOff`, `PartitionLogContract.confirmsAnEpochWithoutAnEntryUntilItIsFenced`,
and `JournalIndexTest`.
Both simulator tests fail without the trimmer's limit on headers, and the contract's test fails if the confirmation ignores a fence.

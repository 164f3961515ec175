# A second reading of the store and of the changed tests

## Problem

The [log-structured store](log-structured-store.md) replaced RocksDB, and its author wrote its tests. A reader who wrote neither
read the code against what Linux promises, planted bugs, and read the tests that were changed between 0.1.0 and 69b13c4.

## Bugs

| Bug | Effect | Test |
| --- | --- | --- |
| An outline came from the index while a later stand-in was cached | A write ordered from a stale version | `changedStandInHasNoOutline` |
| The warmer cached a stand-in before the replica had set its damage listener | The core, which looks for stand-ins only after a report, takes it for a tombstone | `listenerThatIsSetAfterWarmingIsToldOfStandIn` |
| A version 1 store without its `MANIFEST` gave a plain I/O error | The replica restarts for ever, where 0.1.0 copied it from a peer | `ConversionTest.missingFileIsReported` |
| One unreadable sector failed a whole read of the cleaner | 122 records were reported as damaged, and kept their segment. They are now read singly after a failure | `unreadableSectorKeepsOnlyItsOwnRecordsFromBeingCleaned` |
| The same in the recovery of deltas | All 100 deltas of a run became stand-ins | `unreadableSectorCostsOnlyItsOwnDeltas` |
| A damaged delta was reported only when its key was read or warmed, and the cleaner merged it silently | Its repair could be a day late. Both the opened store and the cleaner now report it | `damagedDeltaIsReportedWithoutARead`, `cleanerReportsTheStandInThatItMakesOfADamagedDelta` |
| The parent of a directory that a killed process had created was not synced, nor that of a node's data directory | A power loss could remove the directory. All its ancestors in the file system are now synced | `DurableFilesTest` |

## Found by reading, not reproduced or fixed

- Beyond 1,024 repairs in progress, a damaged record or delta is reported again only when it is read or cleaned, which can take a day.
- A delta that arrives within 5 s of a transient read error makes the stand-in permanent. A peer must then have the record.
- A write thread can close a descriptor between `getDescriptor` and `io_submit`. If its number is reused meanwhile, the read goes to another file.
  The store discards the result.

## Planted bugs

One at a time, against the store's 69 tests of faults, contract, engine, model and crashes. They caught 14 of 20, and now catch all.

| Bug | Caught by | Test added |
| --- | --- | --- |
| No sync of a sealed segment | `DiskFaultTest`, `PowerLossTest` | |
| No sync of the directory after a segment's creation | The same | |
| No sync of a manifest | The same | |
| No sync of the directory in recovery | `PowerLossTest`, only its last seed | |
| A segment released before the manifest that drops it is durable | `PowerLossTest` | |
| Deltas combined in reverse order | `PowerLossTest` | |
| A flush omits the deltas | `PowerLossTest` | |
| The cleaner drops a removal | `PowerLossTest` | |
| A read ignores that its record has moved | `PowerLossTest` | |
| A failed sync is repeated | `DiskFaultTest` | |
| A miss ignores the checksum | `DiskFaultTest` | |
| The cleaner ignores a record's checksum | `DiskFaultTest` | |
| The cleaner ignores a summary's checksum | `DiskFaultTest` | |
| Checksums without salt and offset | `DiskFaultTest` | |
| Recovery does not sync the manifest that it read | None | `ManifestCrashTest` |
| Recovery overwrites the intact manifest first | None | `ManifestCrashTest` |
| Recovery ignores a delta's checksum | None | `damagedDeltaGivesStandInOfItsVersion` |
| A damaged delta is merged as if it were intact | None | The same |
| The cleaner writes a cached stand-in over its record | None | `cleanerDoesNotReplaceUnreadableRecordByItsCachedStandIn` |
| A short asynchronous read counts as complete | None | `AioReaderTest` |

`PowerLossTest` kills a process only between operations, and one operation writes both manifests. No test had damaged a delta.

## Changed tests and checkers

| Change | Verdict |
| --- | --- |
| `DamagedRecordTest` allowed 300 copied records | **Weaker, restored.** It now gives both replicas equal checkpoints, kills them, and allows no copy |
| `slowDiskOfAnIdleStandbyGetsNoLeadership` made every write read its record | **Weaker, restored.** It runs in both forms, and [the system was changed](health.md#testing-a-disk-before-its-symptoms-show) |
| `CorruptionTest` deleted | **Weaker, restored.** `DiskFaultTest` covers the new format, but the conversion still reads the old one. Its 12 cases of damage are now in `ConversionTest`. They truncate a file to half, not by 3 bytes, because this fixture's manifest ends with a record that names no data |
| The simulator's watermark check tolerates the clock skew of a drained site | **Weaker than W4 requires, narrowed.** It also excused watermarks from before the drain |
| `OrderCheck` and `FaultyHistoryTest` leave `ANY` reads out of P12; `SessionTokenTest` | Justified by the changelog. The token's version is recorded as such a read's minimum, which P5 checks |
| P14 | Stricter: it covers a session's `ANY` reads of unlisted keys too, and counts batches separately |
| P6, `Timeline`, `WriteGaps` | Stricter: default reads must be linearizable, and an outage that never ends counts |
| `FeedScenarioTest`, `HandoverScenarioTest` | Only additions |
| `needsANewEpochOnceItsLedgerIsFull` deleted | Justified: the limit was that of BookKeeper's client, and went with it |
| `SecuredPortsTest` | As strict, for the new protocol |
| `StoreEngineTest`: two tests of range rewrites deleted | Justified: rewrites are gone, and `DiskFaultTest` checks the new bound on space |
| `CoverageTest` deleted | Its ranges and its failure moved to `TimeRangeTest` and `BackupTest`. A backup no longer ends by the watermark (W4) |
| `HostResolverTest`, the Redis read levels | Moved |
| `ImporterTest` no longer expects a padded header or an array value to be refused | Follows the importer's wider input |
| `SimulatedStore` allows a put after a peek | Follows the contract of `RecordStore` |
| The rest | Format versions, signatures, locales and added faults |

## The tests that changed with admission, bulk loads and digests

This reading covers `6d720355` to `b7196acd`.

| Change | Verdict |
| --- | --- |
| The benchmark's audit by digests | **Weaker, restored.** A slot passed if any one replica had a digest for it. It now needs one from each, and `scansTheSlotsForWhichOneReplicaHasNoDigest` failed before. The audit still trusts the nodes to compute their digests |
| `ConnectionLimitsTest` made its long pipeline a `:bulk` one | **Weaker, partly restored.** The bound on the buffers is checked for an ordinary connection again. Its late reads may be refused, as documented |
| The limit on waiting writes moved from `PendingRequestsTest` to `LargeRecordScenarioTest` | **Weaker, restored.** It accepted 1 to 11 admitted writes, and did not check that their memory is released |
| `ForwardLimiterTest` deleted | **Weaker, restored.** Its replacement did not check that refusals resume after a stall. `WriteBurstScenarioTest` now does |
| `LedgerScenarioTest`: the expected failure of bug 93 passes | The writer's timeout changed, and the entry is as slow. The test now also requires commits to continue. No test is expected to fail for that delay any more |
| `LoadLimiterTest` deleted | Its rules are gone. `CallQueueTest` checks bursts, overload and deadlines of the general queue, but not with disk reads |
| `LivenessChecker` awaits a site's confirmation before its cut | Justified by F11. Without the wait, seed 381 cuts off a site that is `UNCONFIRMED` |
| The model of bulk loads | Both exemptions need a load in progress, so no earlier run is affected. A duplicate row that will be replaced is not compared with the row that was sent |
| `CheckThreadsTest`, `FenceCheckConnectionTest`, `BatchedReadOverloadScenarioTest`, `WriteBurstScenarioTest` | Stricter |
| `StaggeredHealScenarioTest` cuts for 200 s instead of 60 s | Justified: a relay now replays a cut of 60 s, which a new case checks |
| The rest | Signatures, file names and additions |

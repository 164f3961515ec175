# Tests that fail on 0.1.0

Each test was copied into a checkout of 0178a9a and run once, unless the row links to an earlier run. Methods and assertions that need
a newer API were removed. `QueueAddressTest` and `ServerOptionsTest` use only `bin/lineal`, commands and files, and ran unchanged.
Their lookups block for ever instead of for 5 s, so that no assertion depends on a latency.

| Fault | Test | On 0.1.0 |
| --- | --- | --- |
| A1, a queue node counted twice | `QueueAddressTest.queueNodeAtTwoMembersAddressesIsNoMajority`; the check `reused-address` | A write succeeds with one of three queue nodes alive; [P1](fault-sandbox.md#results) |
| A2, a suspension | `ClientPauseTest.retryHasExpiredIfOnlyTheServersClockCountedThePause`; the checks `suspended-client` and `suspended-leader` | The retry had not expired; [P9, P4 and R2](fault-sandbox.md#results) |
| A3, stale default reads | `ReadDefaultsTest.anotherSiteNeverShowsTheOldPassword` | [436 to 748 old passwords in 1,000 reads](read-defaults.md) |
| A4, `READONLY` lowers a required level | `RedisReadLevelTest.selectsLevel` | `ANY` instead of `LATEST` in three cases with `redis.reads_latest` |
| A5, imports by reference | `ImportDurabilityTest` | Both methods time out; after the power loss, records are absent or old |
| A6, a backup after a clock correction | `WatchAndBackupTest.backupEndsAtAPositionAlthoughThePreviousOneWasDatedAnHourAhead` | The backup lacks keys |
| A7, a broken chain | `WatchAndBackupTest.backupStartsAgainIfAnIncrementThatItNeedsIsDamaged` | No full increment is taken |
| A7, a half-restored cluster | `WatchAndBackupTest.halfRestoredClusterRefusesRequestsAndFailsVerifyUntilTheRestoreIsResumed` | No refusal names the unfinished restore |
| A8, the C locale | `LocaleTest` | All three methods fail; file names are not decoded as UTF-8 |
| A9, readable data files | `DataPermissionsTest` | The mode stays `rwxr-xr-x` |
| A10, a misread import | `ImporterTest.strayQuotesThatJoinRowsStopImportBeforeAnyWrite`, `straySpacesAndRepeatedHeadersAreReported` | All 10 cases fail; joined rows raise no error |
| A11, replaced nodes | `RetirementTest` | The old node is readable |
| B1, a full or hung disk | `HealthScenarioTest.leaderWithFailingDiskIsReplacedAndReturns`; the checks `full-disk` and `hung-disk` | No write for over 28 of 30 s; [189 s and 21 s](fault-sandbox.md#results) |
| B2, a slow disk or a cut | The same method, and `leaderCutFromItsQueueIsReplacedAndReturns`; the checks `slow-disk`, `cut-from-queue` and `cut-from-sites` | A gap of 2.5 s for the cut; [20.4, 3.8 and 22.3 s](fault-sandbox.md#results) |
| B3, small updates of large records | `LargeRecordLoadTest.smallUpdatesSucceedOrAreRefused` | Unknown outcomes instead of `OVERLOADED` |
| B4, a slow standby | `SlowStandbyScenarioTest` | Three of four methods fail; [gaps of 14.6 and 39.7 s on real processes](back-pressure.md) |
| B5, `timeout_ms=1` | `ExtremeRequestTest.httpReadsWithTheShortestTimeout` | A request gets no reply for 60 s |
| B6, a multi-get overflows its token | `HttpReadLevelTest.multiGetIsNotRaisedByItsOwnKeys` | Five of six cases fail, four because the reads are raised to `LATEST` |
| B7, a silent connection | `QueueAddressTest.leaderFollowsAQueueNodeFromASilentAddressToANewOne`; the check `new-address` | No write for 60 s once a second queue node is dead; [a gap of 12.5 s](fault-sandbox.md#results) |
| B8, a slow lookup | `QueueAddressTest.writesSucceedWhileTheLookupOfADeadQueueNodeBlocks` | A write times out, with the lookup on the thread `shard0-7-1` |
| B8, a reverse lookup under TLS | `QueueAddressTest.tlsConnectionToARestartedQueueNodeNeedsNoReverseLookup` | A write times out, with the lookup on `BookKeeperClientWorker` |
| B9, a flipped byte in each replica | `DamagedRecordTest` | In both cases a node still waits for a readable replica after 60 s |
| B10, another site's disk | `QueueAddressTest.onlyTheQueueNodeWithAnotherSitesDiskExits` | The node with that disk still runs after 60 s |
| B11, seeds | `RoutingTest.returnsToItsSeedOnceEveryListedNodeIsGone` | No read succeeds in 10 s |
| B11, names with `_` | `ServerOptionsTest.commandReachesAHostNameWithAnUnderscore` | `address is 'app_store_1:15605'; expected host:port` |
| B11, `listen_host` | `ServerOptionsTest.nodeListensOnItsListenHostInsteadOfItsHost` | The node exits: `unknown key` |
| B12, a catch-up on a slow link | `SlowLinkScenarioTest.catchUpUsesTheLinkAndStarvesNoRequest` | Requests exceed the limit of 1.5 s, or end as `UNKNOWN` or `UNREACHABLE` |
| B13, live leaders are replaced | `HealthScenarioTest.starvedLeaderIsKept`, `HandoverScenarioTest.stoppingLeaderHandsOverToAStarvedStandby` | Epoch 6 instead of 1; an `UNKNOWN` outcome |
| B13, a standby stays behind | `BacklogScenarioTest` | 98 of 1,000 changes are applied |
| B13, a rolling restart at five sites | `DrainTest.runsNoPipelinedRequestAfterTheReplyThatEndsKeepAlive`, and the two tests of live leaders above | A draining node runs all three pipelined requests, answers each with `Connection: close`, and does not close. These are causes of failed runs: the check `rolling-restart` itself [passed twice](health.md#live-leaders-that-were-fenced), before it sent pipelines |
| B14, a drained site that is off | `SiteCommandTest.siteIsDrainedThenDestroyedAndRebuilt` | `backup` exits with 1 |
| B15, probes on a full port | `ConnectionLimitsTest.answersProbesWhileTheHttpPortIsFull` | No reply in all three cases |
| B15, `-Xmx1g` | `ServerOptionsTest.nodeStartsWithAMaximumHeapBelowTheDefaultInitialHeap` | With 32 GB of memory: `Initial heap size set to a larger value than the maximum heap size` |
| B15, a cache above the memory limit | `ServerOptionsTest.nodeRefusesACacheAboveTheMemoryLimit` | The node starts with a cache of 100,000 GiB, and accepts a write |

## Two false failures

- The first port of the simulator stated deadlines on `DeadlineClock`, which 0.1.0 does not read, so no write succeeded and 26 of 33
  cases failed. With the monotonic clock, 24 of 39 fail, and `BacklogScenarioTest` gives the 98 of [health.md](health.md).
- The first `DataPermissionsTest` did not wait for the node to start, and failed on both builds.

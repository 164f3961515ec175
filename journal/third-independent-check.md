# A third independent check of 0.3.0

A model tester who wrote none of the code looked for tests that fail by chance, and tested the newest features.

## A seeded test that failed once

`PowerLossTest.transientReadErrorsLoseNoRecord` failed once in CI, in `putRecord`, on code that had passed before.

**Why a seed did not repeat.** `Key` draws its hash seed for each process, and the hashes decide what the cache evicts. Of 54 runs of one test seed with a small cache, 35 to 54 differed.
With the hash seed fixed they were equal. The build now sets `lineal.test.keyHashSeed` for all tests; servers that a test starts still draw theirs.

**Why it failed.** 4,959 runs of the test's own seeds with other hash seeds all passed. Without the crash images, which take most of the time, 1 of 21,751 runs with other seeds failed with the same stack.
The store had stopped: the unreadable sector was in a segment's summary, and moved into its records before the store read those to rebuild the summary. The store is meant to stop then, and the reopened one had every record.
CI had kept no cause, so its failure is only inferred to be the same one.

**The change.** The test was wrong to exclude that stop. It now accepts it only if two different sectors of the named segment failed a read, and then restarts and verifies the store.
Any other stop fails at once. Before, one went unnoticed if a restart came before the cache was full. `DiskFaultTest` has the schedule as a fixed case.

Wrong guesses: the page pool's background thread, uninitialized memory, and the segments' random salt. None changed a run.

## Other seeded tests

| Suite | Comparison between separate JVMs | Result |
| --- | --- | --- |
| Simulator, seeds 0 to 299 | Event counts and coverage, with another hash seed, and with other identity hashes | Equal |
| The simulator's 628 scripted tests | Event counts of those that extend `ScriptedScenario`, with both changed | Equal, and all passed |
| Ledger and fence check simulations, 2,000 seeds each | The next random number after each run, with both changed | Equal |
| The alias simulation, 60 seeds | The counts of results, with another hash seed | Equal |
| `PowerLossTest` with encryption, 8 cases | The next random number, in three runs | Equal |
| lineal-store's 233 tests | Three runs with the fixed hash seed | All passed |

So `loadsStayParallelIfTheBacklogExceedsTheCache` cannot fail by chance. A change of the core's timing can fail it, and then does so in every run.
The queue's tests on real threads and processes were not repeated.

## Idempotency keys and aliases

An outside checker judged HTTP, Redis and Java calls at three sites against the change feed, which supplied each key's versions. The scripts are not in the repository.
Keyed writes were repeated at other sites and through other interfaces: at once, concurrently, with another body, and up to 75 s later. 24 records competed for 30 aliases, and 2 to 6 new records raced for up to five at a time.
The load average was 20 to 160 on 32 cores, so no run judges a latency.

| Promise | Check |
| --- | --- |
| A keyed write is applied at most once | Each write leaves its ID in a field or a sum. Deletes are only counted, and moves only compared by their replies |
| A repeat gets the first result | All results of a key agree in outcome, version, sum, alias and master site, and with the feed |
| Another request with the key fails | At most one of the two takes effect or gets a result |
| A refusal is true | No write whose attempts were all refused or rejected has a version |
| At most one record has an alias | The intervals in which two records certainly had it do not overlap |
| Aliases change with the fields | Each version's list follows from its write, and a version without a write changes nothing |
| One of concurrent claims wins | No race has two winners, and one whose writes all got a result has one |
| "Taken" and `LATEST` lookups are true | Another record may have had the alias during the call; no miss while one certainly had it; no replaced version |
| No alias stays blocked | At the end, every alias without a record is claimed again |

The checker reported each of seven kinds of altered history. Calls that overlap a takeover are judged only for double application, true refusals and `SITES 2`.
Unless a row says otherwise, the faults are kills, pauses, cuts, slow links and nodes, empty and old disks, drains, and steps of the wall clock by 4 s to a day at a node, a site or everywhere.

| Code | Load | Faults | Calls |
| --- | --- | --- | --- |
| Aliases, just before 189bfd15 | Aliases | 0 | 15,574 |
| The same | Aliases | 22 | 52,103 |
| Keys, just before 1985f5a4 | Keys | 19 | 75,294 |
| The same, with aliases | Both, with a tombstone retention of 15 s | 0 | 83,739 |
| The same | Both | 26 | 103,662 |
| The same | Both: a takeover, kills, pauses and cuts | 10 | 95,329 |
| d7dab306 | Both, with backups: slow nodes and links, kills, pauses and cuts | 16 | 42,401 |
| e0e25e31 | Both | 25 | 78,325 |
| b71ebf44 | Both: a takeover, a drain, kills, pauses and cuts, with the short retention | 19 | 56,100 |
| f8d0e09d | Both | 27 | 66,820 |

No write was applied twice or lost, no two results of a key differed, no alias had two records or stayed blocked, and no lookup was wrong.
One more takeover run could not be judged, because its feed was read afterwards and skipped. No takeover happened to lose an alias, so `verify --repair` did not run on one.

| Finding | State |
| --- | --- |
| One node that starts with its clock ahead forgets the results in its checkpoint and log. When it leads, repeats of applied writes are refused as expired: 6 of 12 at an age of 21 s, and none with a right clock | Fixed as [bug 852](bugs/852-start-with-clock-ahead-forgets-keys.md) |
| A keyed write with aliases got 412 with a version that met its condition, 33 times | Fixed in e0e25e31, and not seen again |
| From another site, a write with aliases failed 3 of 5 times while its record took 20 other writes a second | Fixed in 1cdfa1b0: 0 of 5, also at 50 a second |
| A Redis string with an alias refused `INCR` and took `HSET` | Fixed in 1cdfa1b0 |
| `+` was a space in `?alias=`, and a plus sign in `/v1/aliases/` | Refused since 1cdfa1b0 |
| From reading: one failed keyed write during a forward step of all clocks could later raise the key floor by that step | Changed before 1985f5a4; the rest is a documented limit |
| A replacement by an identity with key prefixes frees aliases that it cannot see | Documented |
| After a drain, a repeat of a write that had changed nothing on an absent key is refused as expired | Documented |
| Seed 7000392 with keys in every seed, at c1e007a5: "stale UNCHANGED" | The simulator's checker was wrong. It judged a repeat at a site that was taken over by the floor of the first attempt at a survivor |

The simulator ran new seeds at c1e007a5: 2,300 with keys in every seed, 800 of them with more takeovers, lost sites, purges and expiry, and 2,000 of the alias simulation. Only that one failed.
On a secured cluster at d7dab306, a key gave one result through HTTP, Redis and Java at both sites, and another for a second identity. Identities with prefixes or allowed fields saw no other alias in reads, lookups or `watch`.

## Gaps of the second check

| Gap | Result |
| --- | --- |
| Slow nodes, hedged reads, and the fixes of bugs 660 and 670 | The general history at d7dab306: 406,337 calls, with 7 nodes stopped for 90% of the time, 2 pauses, 2 cuts of 25 to 45 s, and 2 restarts of a site with one clock a day behind. The checker assumes exact clocks, and reported three times to live that ended 32 to 36 ms early while a clock was wrong, within the tolerance of 2 s. It reported nothing else. Nodes logged handovers for slowness in another run with the same fault; no counter shows that a read was hedged or that the credit of bug 670 was used |
| Compressed backups, `restore --part`, `--key` and `--prefix` | Five increments were taken under faults. A restore in three parts to a time within the load equalled the feed at that time: 442 records and 208 aliases. Two prefixes and a key from an earlier time did too, except for one record whose alias another had, as documented. The summary counts that one as "written meanwhile" |
| Seed 5001102, and the placeholder | [Bug 850](bugs/850-last-voter-confirms-backward-step.md) and [bug 851](bugs/851-delta-removes-awaited-placeholder.md), both fixed |
| `OutboundStream.mayReplay` | Still untested. Without it, 3,000 seeds with lost sites, half of them with takeovers, replayed 102 runs that it forbids, and all passed. A scripted relay of a lost incarnation passed with and without it, and was dropped |
| The slow queue node of bug 93 | Still without an expected failure. It has not been reproduced, and the part that a simulation shows is a limit |

## A review of the changes since 5440e196

Another model tester read every changed test and checker, the new formats and the manual. It ran only the simulator.

| Subject | Result |
| --- | --- |
| The checker's exemption for a keyed repeat of a purged version | The reply is right: it must equal the logged result, and the replica's cursor covers the delete. But the exemption also accepted a store with an earlier version of the key. It now needs an absent key. That passed the 1,000 default seeds, 1,000 with keys, and the properties of 150 with keys and purges |
| The other changed tests | None lost an assertion about code that still exists. The model of a replacement without fields was corrected to what the master already did |
| A writer that waits 10 s while a majority answers | No promise is affected. One hung queue node leaves a majority that commits, and without an answering majority the timeout is still 2 s |
| The impairments of [the changes for jitter](jitter.md#two-impairments-that-load-caused) | **They weaken P22**, whose 2 s no longer hold for a cut of only the outbound direction, or a full cache on a disk that still writes. The promise and the changelog now say so. Neither case was timed on processes |
| The previous format level | Keys, aliases, key floors, encryption and delay reports are refused or absent there. An overload's cause uses a count that 0.2.1 ignores. It rejects a write frame with a key or an alias, and so stores neither |
| Data of 0.2.1 | Only a key or field name that starts with a zero byte and `lineal:alias` can be taken for an alias, as the changelog says. No command looks for such names before an upgrade, and afterwards the record under such a key can be neither written nor deleted |

## Not run

The SDKs' retries, which were only read. A rebuild of a site, a full table of results, and a rolling upgrade with keys or aliases on processes. The sweep of unused entries, and `import --alias-column`.

## Another test that failed by chance

`DiagnosisTest.masterCountsTheRequestsThatOtherSitesForward` failed once, when the master had sampled one request of 300. The test sent `LATEST` reads, which are forwarded only until a probe allows [batches](default-reads.md) that name no key.
It now sends as many writes, which are always forwarded.

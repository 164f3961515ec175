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
| lineal-store's 233 tests | Three runs with the fixed hash seed | All passed |

So `loadsStayParallelIfTheBacklogExceedsTheCache` cannot fail by chance. A change of the core's timing can fail it, and then does so in every run.
The queue's tests on real threads and processes were not repeated.

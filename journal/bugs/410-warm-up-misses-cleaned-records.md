# 410. The warm-up misses the records that the cleaner moves meanwhile

State: fixed

`WriteBackBenchmark` showed it; it was not run on a cluster.

**How it showed.** After a restart, a store whose records all fit in its cache stayed short of fully cached. The missing records each cost a disk read later.

**Cause.** The warmer walks the segments that were durable at its start. The cleaner moved uncached records from those that it had not reached into new ones.

**Fix.** While the cache needs warming, the cleaner caches each record that it moves.

**Test.** `WriteBackTest.warmUpCachesTheRecordsThatTheCleanerMovesMeanwhile`.

# 348. After READONLY, a RECORD.GET at a higher level passed the retry of a write

State: fixed

Found by a model tester of the clients. It is a remainder of [bug 278](278-read-retry-follows-later-write.md).

**How it showed.** After `READONLY`, a client pipelined an `HSET` and `RECORD.GET key MONOTONIC` during a cut. The write got `TRYAGAIN`, and the read returned the value from before its retry.

**Cause.** Only a read at `ANY` may pass such a write, but the level of the connection decided, and not the one that the command names. So `RECORD.GET key ANY` on a default connection was also refused without need.

**Fix.** The level at which the command runs decides. Redirects still follow the connection's level.

**Cost.** None beyond that of bug 278.

**Test.** `RedisRetryTest.refusesARecordGetBehindAWriteThatWillBeRetriedUnlessItsLevelIsAny`.

Since 0.3.0 only `MOVED` invites a retry, and the test of the read is `RedisRetryTest.redirectsAReadBehindARedirectedWriteUnlessItsLevelIsAny`.

# 215. A pipelined write ran after a refused retry to its key

State: fixed

Found by a model tester of histories, about three times in each run. It came with the fix of [bug 29](029-redis-retry-overwrites-later-write.md).

**How it showed.** In `HSET k`, `DEL k`, `HSET k`, the `DEL` was taken for an overtaken retry and got `REFUSED`, and the last write ran.

**Cause.** `WriteGate` did not pass that refusal to `RefusedWrites`.

**Fix.** It does. A repeated `REFUSED` records no pending retry, because no client sends one.

**Cost.** On a busy connection, this refusal too can refuse the writes to its key for 2 s.

**Test.** `RedisRetryTest.refusesThePipelinedWritesBehindAnOvertakenRetry`.

Since 0.3.0 no reply is `TRYAGAIN` ([the design](../redis-resends.md)). `PendingRetries` and its tests are gone; `RedisRetryTest.invitesNoClientToRetry` shows that no such retry is invited.

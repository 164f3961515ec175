# 270. Identical pipelined writes counted as one missing retry

State: fixed

A model tester of the clients suspected it from reading the fix of [bug 29](029-redis-retry-overwrites-later-write.md). It was shown in a unit test, not on real processes.

**How it showed.** Two identical pipelined writes got `TRYAGAIN`, and a later write to their key ran. The first retry was refused. The second one, over 1 s after its error, was admitted, and would have overwritten the later write.

**Cause.** `PendingRetries` took every command with the same words for a retry, also the second write of the pipeline. So the count of missing retries never exceeded 1.

**Fix.** A command that arrived before the first of those errors is no retry.

**What remains.** An identical new command that arrives after the error still counts as the retry. Nothing tells them apart.

**Cost.** If a client repeats none of N such writes, and then changes the key, up to N new commands with the old words are refused within the next minute, where it was one.

**Test.** `PendingRetriesTest`.

Since 0.3.0 no reply is `TRYAGAIN` ([the design](../redis-resends.md)). `PendingRetries` and its tests are gone; `RedisRetryTest.invitesNoClientToRetry` shows that no such retry is invited.

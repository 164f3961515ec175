# 278. The retry of a pipelined read ran after the write behind it

State: fixed

Found by a model tester of the clients.

**How it showed.** redis-py's cluster client sent one pipeline of `GET k`, `DEL k` for 128 values of 1 MB. It got no error, but three `GET`s returned null, and their values were deleted.

**Cause.** Those reads did not fit into the port's buffers and got `TRYAGAIN`, which the client repeats. Only refused writes stopped the later writes to their keys.
The reverse was open too: a read behind a write that got `TRYAGAIN` returned the value from before the write's retry.

**Fix.** `WriteGate.runRead` records a read's `TRYAGAIN` or `MOVED` in `RefusedWrites`. A read also repeats the refusal of an earlier write whose retry was invited, unless its level is `ANY`.

As for writes, this covers what arrived before the error was sent. A command that is sent later, while the client waits to retry, is concurrent with the retry.
Remembering refused reads as [bug 29](029-redis-retry-overwrites-later-write.md) does for writes was rejected on paper: after any failed read and a write, the next plain read of that key would be refused.

**Cost.** A refused read refuses the pipelined writes to its key. On a busy connection, a write's `TRYAGAIN` can refuse the reads of its key for 2 s.

**Test.** `RedisRetryTest.refusesTheWriteBehindARefusedRead` and `refusesTheReadBehindAWriteThatWillBeRetried`. On real processes, all 384 values are now returned.

Since 0.3.0 only `MOVED` invites a retry, and the test of the read is `RedisRetryTest.redirectsAReadBehindARedirectedWriteUnlessItsLevelIsAny`.

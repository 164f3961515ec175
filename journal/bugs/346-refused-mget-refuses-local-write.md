# 346. During a cut, a refused MGET refuses the pipelined writes to its local keys

State: open

A model tester suspected it from reading the fix of [bug 278](278-retried-read-runs-after-write.md). It was shown in a test with sockets, and not on real processes.

**How it showed.** In the pipeline `MGET local remote`, `SET local 1`, the master of `remote` was unreachable. The `SET` was refused too, although its own master was at hand. The refusal is definite.

**Cause.** The `MGET` gets `TRYAGAIN`, and its retry must not see the later write. So that refusal is repeated for the writes to all its keys.

**An attempt that was dropped.** A read of several keys got `REFUSED`, which no stock client repeats, and stopped no write. The `SET` then ran.
But so did the `DEL` of `MGET local remote`, `DEL local`, which deleted a value that its client had failed to read. That is worse than a refusal that the application can repeat, and cluster clients would also lose their retries of `MGET`.

**To avoid it.** Wait for the reply to an `MGET` before writing its keys, or write them on another connection.

**Test.** `RedisRetryTest.runsTheWriteToALocalKeyBehindAnMgetThatARemoteKeyFails` is expected to fail.

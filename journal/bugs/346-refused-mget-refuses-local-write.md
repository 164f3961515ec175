# 346. During a cut, a refused MGET refuses the pipelined writes to its local keys

State: fixed

A model tester suspected it from reading the fix of [bug 278](278-read-retry-follows-later-write.md). It was shown in a test with sockets, and not on real processes.

**How it showed.** In the pipeline `MGET local remote`, `SET local 1`, the master of `remote` was unreachable. The `SET` was refused too, although its own master was at hand. The refusal is definite.

**Cause.** The `MGET` gets `TRYAGAIN`, and its retry must not see the later write. So that refusal is repeated for the writes to all its keys.

**An attempt that was dropped.** A read of several keys got `REFUSED`, which no stock client repeats, and stopped no write. The `SET` then ran.
But so did the `DEL` of `MGET local remote`, `DEL local`, which deleted a value that its client had failed to read. That is worse than a refusal that the application can repeat, and cluster clients would also lose their retries of `MGET`.

**Fix.** No client repeats a refused read any more ([bug 277](277-go-redis-resends-pipeline.md)), so the attempt came back in a narrower form. A read of several keys that fails at a key's master stops no write.
A refused read of one key, and any that full buffers refuse, still stop the writes behind them.

**Cost.** The `DEL` of `MGET local remote`, `DEL local` runs during a cut, as it does in Redis behind any failed read.

**Test.** `RedisRetryTest.runsTheWriteToALocalKeyBehindAnMgetThatARemoteKeyFails`.

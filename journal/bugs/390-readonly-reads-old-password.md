# 390. After READONLY, a Redis connection read an old password

State: fixed

Found by a model tester, from the source of redis-rs, whose cluster client sends `READONLY` on every connection in some versions.

**How it showed.** Two sites, no fault. After `READONLY`, 40 of 40 reads returned a password that the other site had just changed, and the connection missed its own writes.

**Cause.** `READONLY` selected `ANY`. On a Redis master it has no effect, and Lineal lists only masters, so a client that sends it has not asked for stale data.
`RECORD.GET key ATLEAST version` had the same fault: the minimum version lowered the level to `MONOTONIC`.

**Fix.** Only a named level lowers a read. `READONLY` has no effect, and `ATLEAST` only adds a minimum. A connection names its level by a client name that ends in `:any`, `:monotonic` or `:latest`.
A new command was rejected on paper: every stock client can name its connections, but few can send a command on each of them.

**Cost.** A program that relied on `READONLY` gets slower reads, which a cut can refuse, until it sets a name.

**Test.** `RedisReadLevelTest.selectsLevel`.

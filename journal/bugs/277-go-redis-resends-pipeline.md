# 277. go-redis applied the writes of a pipeline four times

State: fixed

Found by a model tester of the clients.

**How it showed.** While a site was cut off, go-redis 9 sent one pipeline: an `HSET` of a record of that site, and an `INCR` of a local counter. The counter ended at 4, on the standalone port and on a cluster port. No connection was lost.

**Cause.** go-redis takes the error of a pipeline's first command for that of the whole pipeline, and sends all of it again after `TRYAGAIN`. Redis rarely gives that error, and never as a standalone server. Lineal gives it for every definite refusal, and runs the other commands.

**The first fix, which was replaced.** A client that named itself go-redis got `REFUSED`, and so did an unnamed one whose pipeline looked like go-redis's. That missed pipelines that arrive in parts, commands in upper case,
and the asynchronous cluster client of redis-rs, which sends a whole pipeline again for `TRYAGAIN` or `MOVED` at any position.

**Fix.** No reply is `TRYAGAIN`, for any client, and a command behind an unanswered write to its slot is forwarded in place of `MOVED`. [The design](../redis-resends.md) has the options.

**Cost.** No stock client repeats a refusal by itself.

**Test.** `RedisRetryTest.invitesNoClientToRetry` and `forwardsTheCommandsBehindAWriteWhoseSlotHasMoved`.

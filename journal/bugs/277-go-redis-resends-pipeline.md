# 277. go-redis applied the writes of a pipeline four times

State: partly fixed

Found by a model tester of the clients.

**How it showed.** While a site was cut off, go-redis 9 sent one pipeline: an `HSET` of a record of that site, and an `INCR` of a local counter. The counter ended at 4, on the standalone port and on a cluster port. No connection was lost.

**Cause.** go-redis takes the error of a pipeline's first command for that of the whole pipeline, and sends all of it again after `TRYAGAIN`. Redis rarely gives that error, and never as a standalone server. Lineal gives it for every definite refusal, and runs the other commands.

**Fix.**

- A connection that names go-redis in `CLIENT SETINFO LIB-NAME` gets `REFUSED` in place of every `TRYAGAIN`.
- On the standalone port, the first command of any pipeline does so too if a write behind it may run, or if the pipeline has not arrived whole (`PipelineResend`).

**What remains.** A go-redis that does not name itself, because it is old or has `DisableIdentity`, on a cluster port. There the same bytes come from ioredis and redis-py, which repeat only the refused command and would lose that retry;
Redis Cluster's own `TRYAGAIN` has this effect on go-redis too. The second rule would work there, and was not applied for that cost.
On the standalone port, such a client is also missed if its pipeline arrives in parts, and the first ends exactly at the end of a command and has no write.

**Cost.** go-redis no longer repeats a refused command by itself.

**Test.** `RedisRetryTest.invitesNoRetryOfAClientThatResendsWholePipelines` and `RedisIdentityTest.standalonePortInvitesNoResendOfAPipelineWithAWriteThatRuns`.

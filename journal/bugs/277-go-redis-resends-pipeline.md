# 277. go-redis applied the writes of a pipeline four times

State: partly fixed

Found by a model tester of the clients.

**How it showed.** While a site was cut off, go-redis 9 sent one pipeline: an `HSET` of a record of that site, and an `INCR` of a local counter. The counter ended at 4, on the standalone port and on a cluster port. No connection was lost.

**Cause.** go-redis takes the error of a pipeline's first command for that of the whole pipeline, and sends all of it again after `TRYAGAIN`. Redis rarely gives that error, and never as a standalone server. Lineal gives it for every definite refusal, and runs the other commands.

**Fix.**

- A connection that names go-redis in `CLIENT SETINFO LIB-NAME` gets `REFUSED` in place of every `TRYAGAIN`.
- go-redis does not name itself if it is old or has `DisableIdentity`. So on a connection without a library name, the first command of a pipeline gets `REFUSED` too if a write behind it may run, or if the pipeline has not arrived whole (`PipelineResend`).
  On a cluster port, whose other clients repeat only the refused command, this needs a command name in lower case, as go-redis sends it.

**What remains.** A go-redis without a name is missed if its pipeline arrives in parts, of which the first has no write and ends exactly with a command: the node has then seen the same bytes as for a complete pipeline of reads.
So is one on a cluster port whose first command is a `Do` with a name in upper case.
`RedisRetryTest.invitesNoResendOfAPipelineThatArrivesInParts` and `invitesNoResendOfAPipelineThatBeginsInUpperCase` are expected to fail.

**Cost.** go-redis no longer repeats a refused command by itself. Nor does an ioredis that names no library, in the case above.

**Test.** `RedisRetryTest.invitesNoRetryOfAClientThatResendsWholePipelines`, `invitesNoResendOfALowerCasePipelineOfAnUnnamedClient` and `RedisIdentityTest.standalonePortInvitesNoResendOfAPipelineWithAWriteThatRuns`. On real processes, both counters now end at 1.

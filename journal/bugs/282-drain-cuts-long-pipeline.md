# 282. A planned stop cut a long Redis pipeline, which its client would resend whole

State: partly fixed

A model tester of the clients suspected it from reading the fix of [bug 35](035-restart-cuts-busy-redis-connection.md).

**How it showed.** A pipeline of 11,001 `INCR`s reached the standalone port of a node that was stopping. The connection ended after 2,739 replies, 1,716 of them to applied writes. With the fix, all were answered.
Both builds had [an attempt that was later undone](276-pipeline-to-one-key-is-refused.md), which let writes outlast 2 s. Without it, the case needs a long pipeline of reads, or a client that reads its replies late.

**Cause.** After 4 s, a draining node dropped the commands that had not started, and ended the connection. That is safe for a client that resends only unanswered commands. redis-py and go-redis resend the whole pipeline.

**Fix.** A connection that has waiting commands at that time answers them, and all further ones, with `REFUSED`. It ends after 100 ms without input, or after 2 s once none waits.
The first version did so for every client, and a model tester showed that a restart then failed 76,733 reads of a busy ioredis. Clients that name themselves ioredis, Lettuce or node-redis are now exempt.

**What remains.** A pipeline whose next part is still on its way at that moment, or that is still arriving after those 2 s. The process must exit, and the node cannot tell where a pipeline ends ([bug 87](087-redis-resend-and-incr-on-hash.md)).
`DrainTest.answersAPipelineWhoseNextPartIsStillOnItsWay` is expected to fail; the second case has no test of its own.

**Cost.** Another multiplexed client, with over 128 reads or 1,024 commands in flight, gets refusals for up to 2 s, where it used to reconnect and resend.

**Test.** `DrainTest.answersTheWholePipelineThatItInterruptsUnlessItsClientMultiplexes`.

**Since 0.3.0** no client is recognized by its name. A connection that has written since it was last idle, and has waiting commands, is served until it is next idle, or for 2 s, in which everything that had arrived ends.
Nothing is refused, so a multiplexed client needs no exemption. The test is `DrainTest.answersTheWholePipelineThatItInterrupts`. What remains is a limit of the protocol.

# 391. A pipeline of remote reads outlasted its client's timeout, and its write was repeated

State: fixed

Found by a model tester, from the source of go-redis, whose timeout covers a whole pipeline.

**How it showed.** Two sites 150 ms apart, no fault. One `INCR` and 5,000 reads of remotely mastered keys took 6.3 s. The client sent the pipeline again after 5 s, and the counter ended at 4.

**Cause.** A connection ran 128 reads at a time, and each had 2 s from its start, so a pipeline had no upper bound. A single write could also be answered just after Jedis's timeout of exactly 2 s.

**Fix.** Once a connection has written, its reads count their timeout from their arrival, until it is idle. Up to 1,024 of them run at once while their replies are small. The timeout is 1.8 s. [The design](../redis-resends.md) has the options.

**Cost.** The late reads of such a pipeline are refused, unless its connection is a `:bulk` one.

**Test.** `RequestDeadlineTest.endsTheReadsOfAPipelineWithAWriteByTheirArrival`, which replaces `readThatWaitedBehindWritesIsServed`, and `leavesAMarginForTheReplyWithinTwoSeconds`.

# 36. A large Redis pipeline deadlocks

State: fixed

Found by a model tester of the Redis interface.

## How it showed

A client wrote a pipeline of 12 MB, with 12 MB of replies, before it read. Both sides blocked until the node's stall timeout, with a part applied. The tester saw redis-py send it 11 times.

## Cause

`PipeliningHandler` stopped reading whenever commands were waiting, and started none while the client did not read.

## Fix

`ReadAhead` keeps reading from a Redis client that does not read its replies, up to 40% of the port's buffers. If the client then reads nothing for 2 s, it is blocked in its write, and closing
the connection would make it resend the pipeline. So its further commands are dropped and only counted, and each gets `REFUSED` in its turn. That lasts until none waits, so that no write overtakes a dropped one.
Commands without arguments are kept, so that `MULTI` and `EXEC` still pair.

The first version read ahead from every client, up to half of the buffers. That is where each large connection is cut to one command at a time. A model tester showed that one streaming job then
got 1,303 of another connection's 1,500 writes refused. Now a client that reads its replies is read at most 4 MiB ahead, and reading ahead stops below that threshold: 0 of 1,500.

## Cost

A pipeline can hold 40% of the port's buffers. Its writes must still start within 2 s ([bug 27](027-queued-redis-write-outlives-deadline.md)).

## Test

`ReplyBudgetTest.answersAPipelineThatIsWrittenBeforeAnyReplyIsRead`, `refusesTheExcessOfAPipelineAndKeepsItsConnection` and `leavesTheBudgetToOthersWhileALongPipelineWaits`. On real processes all 12,001 replies arrived in 1.4 s.

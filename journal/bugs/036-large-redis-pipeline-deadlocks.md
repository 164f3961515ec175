# 36. A large Redis pipeline deadlocks

State: fixed

Found by a model tester of the Redis interface.

## How it showed

A client wrote a pipeline of 12 MB, with 12 MB of replies, before it read. Both sides blocked until the node's stall timeout, with a part applied. The tester saw redis-py send it 11 times.

## Cause

`PipeliningHandler` stopped reading whenever commands were waiting, and started none while the client did not read.

## Fix

A Redis connection keeps reading, within the port's buffer limit. Once half of that is in use, a client that reads its replies is slowed down as before. One that does not
cannot be, and closing its connection would make it resend the pipeline. So its further commands are dropped and only counted, and each gets `REFUSED` in its turn.
Commands without arguments are kept, so that `MULTI` and `EXEC` still pair.

## Cost

A pipeline can hold half of the port's buffers. Its writes must still start within 2 s ([bug 27](027-queued-redis-write-outlives-deadline.md)).

## Test

`ConnectionLimitsTest.answersAPipelineThatIsWrittenBeforeAnyReplyIsRead` and `refusesTheExcessOfAPipelineAndKeepsItsConnection`. On real processes all 12,001 replies arrived in 1.4 s.

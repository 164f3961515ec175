# 35. A planned restart cuts a busy Redis connection

State: fixed

Found by a model tester of the Redis interface.

## How it showed

One connection to the standalone port sent 200 increments a second during a restart of its node. Ten increments were applied and got no reply. ioredis resends such commands, which doubles them.

## Cause

A draining node closed a connection only when it was idle, and kept starting its commands. A multiplexed connection is never idle, so the node exited in the middle of some.
The HTTP and Redis ports also waited one after the other, for up to 20 s, while the process exits after 10 s.

## Fix

Both ports drain together. A connection has 4 s to become idle, so that a pipeline is not split. Then it starts no further request, answers those that have started, and shuts down
its output. So a command without a reply was not applied, and a resend is safe. An idle connection is shut down the same way, and closed after 500 ms: an immediate close would
reset it if a request were on its way, which can discard the last reply.

A model tester later blocked an ioredis application for 1 s at a time during a stop, and 10 increments doubled. It sent again before it read, the closed socket answered with a reset, and the unread replies were lost.
A Redis connection now stays half open until its client closes, or for 4 s after its last reply, within the first 8 s of the drain. A client that is blocked for longer still resends ([bug 87](087-redis-resend-and-incr-on-hash.md)), because the process must exit.

## Cost

A stop takes up to 4 s longer if a Redis client does not close its connection. A client that does not resend, such as node-redis, fails the unanswered commands; the Redis protocol has no way to announce a close.

## Test

`DrainTest.answersEveryAppliedWriteOfAConnectionThatIsNeverIdle` and `leavesABusyRedisClientFourSecondsToReadItsLastReply`.

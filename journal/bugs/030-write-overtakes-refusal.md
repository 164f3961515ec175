# 30. A write overtakes a repeated refusal, or one that was sent while it was in the socket

State: fixed

Found by model testers of the Redis interface and of histories.

## How it showed

In `HSET a`, `DEL a b`, `HSET b`, the first was refused and the second repeated that, but the third ran. The retry of the `DEL` then deleted it.
In a pipeline of 130 KB, the first write to a key was refused and the last one ran, so the retry reversed them.

## Cause

A repeated refusal was not recorded. And "arrived before the error was sent" counted only decoded commands, while the node had stopped reading at 128 waiting ones.

## Fix

`RefusedWrites` records repetitions, for all their keys. It compares times instead of command numbers: a command that waited in a socket which the node had not emptied counts as
received when that backlog began (`Arrival.receivedNanos`). The lower bound of [bug 25](025-paused-node-applies-abandoned-write.md) would not do. It is up to 20 ms early, so a prompt retry would be refused again.

Repetitions of repetitions could go on for ever on a busy connection, so they end 2 s after the first error. Automatic retries are safe without them ([bug 29](029-redis-retry-overwrites-later-write.md)).

## Cost

On a busy connection, one refusal can refuse the writes to its key for 2 s.

## Test

`RedisRetryTest.repeatedRefusalCoversItsOtherKeys`, `refusesAWriteThatArrivesBeforeARepeatedRefusalIsSent` and `refusesAWriteAtTheEndOfALongPipeline`.

# 280. Full buffers closed a Redis connection, and its client resent an applied write

State: fixed

Found by a model tester of the clients.

**How it showed.** 24 redis-py clients each pipelined an `INCR` and `HGETALL` of 100 hashes of 100 KB, and read their replies at once. Some connections closed, redis-py sent those pipelines again, and 6 of 192 counters ended at 2.

**Cause.** A reply is larger than the record for which it was admitted. If it exceeded the port's budget while the channel was not writable, the client was taken for one that does not read. Any large reply makes a channel unwritable for a moment.
Input that arrived while the budget was full ended its connection too, after one `REFUSED`, with the rest of the pipeline unanswered. That was found by reading.

**Fix.** Neither closes a connection.

- Such a reply to a read is replaced by `REFUSED`. That to a write is sent; its record was charged before.
- The decoder skips a command beyond the budget, which gets `REFUSED`. As after any shed command, so does every write that arrives before that error is sent.

A client that never reads is still disconnected by the stall timeout.

A command without arguments, or an incomplete inline one, at first still ended the connection, because `MULTI` and `EXEC` could not be skipped. Now the decoder itself follows transactions, so every later stage may drop any command.
Beyond the budget it keeps 512 bytes of such a command, and skips a longer one. A skipped line could be that of an HTTP request, so a `Host:` line ends the connection too.

**Cost.** The replies to writes can exceed the budget by their framing.

**Test.** `ReplyBudgetTest.refusesAReadWhoseReplyExceedsTheBudgetAndKeepsItsConnection` and `answersEveryCommandOfAPipelineThatArrivesWhileTheBudgetIsUsed`. Also `answersEveryCommandWithoutArgumentsThatArrivesWhileTheBudgetIsUsed`, `answersTheCommandBehindALargeInlineOneWhileTheBudgetIsUsed` and `runsNoCommandOfATransactionWhoseStartWasRefused`. On real processes, all 192 counters now end at 1.

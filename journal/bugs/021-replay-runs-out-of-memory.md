# 21. The replay after a site's crash runs out of memory

State: fixed

Found by a model tester (volume).

**How it showed.** Both storage nodes of a site were killed after 8 million increments. The first to start, with 384 MiB of heap, exited with `OutOfMemoryError`.

**Cause.** A replica remembers each applied write's ID for 11 s of its own clock. A replay applies minutes of writes in that time. A standby learns from its leader which
positions have expired, but a replica that is about to lead has no leader.

**Fix.** `WriteExpiry` also keeps a log time, the sum of the intervals between the entries' creation times, and forgets an ID after 13 s of it. A replay then holds about as many
IDs as the leader did. Each interval counts for at most 200 ms, so a step of a wall clock, or a new leader's clock, cannot expire an ID whose retry may still come; ten steps
within one retention are tolerated. Writes that a copy applies ahead of the log suspend the rule. It covers standbys too.

**Rejected.** Comparing an entry's time with the present, which one wrong clock turns into writes that apply twice. Logging the expired position, which would not have helped a log of 0.2.0.

**Cost.** None in speed or format.

**Tests.** `StoredPartitionTest.replayForgetsTheWriteIdsThatHaveExpiredInTheLog` and `replayKeepsTheWriteIdsBeforeAStepOfTheClock`.

# 308. After one stall, a busy Redis connection's writes were refused without end

State: fixed

Found by a model tester of the fixes. A connection kept 12,000 commands in flight, over keys that recur. After the queue had paused for 2.6 s, all its writes still failed 16 s later. Nothing was lost.

**Cause.** A refusal is repeated for the next write to its key, for at most 2 s ([bug 30](030-write-overtakes-refusal.md)). That time was measured by when the node had read the write. While the socket is never emptied, every command counts as read at the start of that backlog, so the 2 s never passed.

**Fix.** The lower bound on a write's arrival, which does advance, ends the repetitions too. It costs nothing.

**Test.** `RefusedWritesTest`, which failed before the fix.

# 220. The last entry of an idle log was never trimmed

State: fixed

A model tester of expiry suspected it from reading. In the simulator, idle logs still had an entry with changes after 15 minutes, at a feed retention of two.

**Cause.** A log keeps its last entry. That can have several versions of one key, so an overwritten value stayed in the queue until the next write. A deleted key's values stayed until its purge, which adds entries.

**Fix.** Once nothing else keeps a last entry that has changes, `LogTrimmer` appends a barrier. The next checkpoint lets it trim the entry.

**Cost.** One empty entry and one checkpoint, each time that a partition has been idle for `feed.retention_time`.

**Test.** `ExpiryScenarioTest.idleLogDropsItsLastChangesAfterTheFeedRetention` failed before. It was not run on real processes.

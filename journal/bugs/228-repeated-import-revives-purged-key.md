# 228. A repeated import inserts a key again that was deleted and purged since

State: open

A review of the documents found the conflict: one page called a repeat harmless, and another said that `import` inserts a purged key. The simulator shows the insert.

**Cause.** An import skips a key that has a tombstone. A purge must leave no trace of the key, so afterwards the cluster cannot tell it from a new one.

No fix was built. These were rejected by reasoning:

| Option | Why not |
| --- | --- |
| Keep a hash of each purged key | It shows whether a given user existed, and grows without a bound |
| Refuse a file that is older than the retention | A copy or a pipe hides its age, and the first import of an old file would be refused |
| A receipt beside the file | It covers only that path, and needs a writable directory |

The manual now gives the time for which a repeat is harmless.

**Test.** `PurgeScenarioTest.repeatedImportRevivesNoPurgedKey` is expected to fail.

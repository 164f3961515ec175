# 279. `BoundedFeed` dropped a batch when it threw

State: fixed

Found by a model tester of the clients. It came with the fix of [bug 174](174-slow-watch-never-ends-during-cut.md), and the check of a snapshot had the same mistake.

**How it showed.** A consumer read for longer than `maxSiteDelay`, was interrupted or met an outage of two minutes, and resumed from the feed's position. 126 of 2,000 writes were never returned, and no site was reported as missing.

**Cause.** After the deadline, `nextBatch` took a batch, which advances the position, and then asked the site whether the partition had ended. That request can throw.

**Fix.** The next call makes that request, before it takes a batch. A failed one is repeated.

**Cost.** None.

**Test.** `BoundedFeedTest.failureAfterTheDeadlineDropsNoBatch`. On real processes, no write is missing any more.

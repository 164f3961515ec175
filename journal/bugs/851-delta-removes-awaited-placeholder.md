# 851. A waiter's delta removed the placeholder that a later waiter expected

State: fixed

Found by `PowerLossTest` with read errors. It showed no wrong answer.

**Cause.** A delta of an unreadable record removes its placeholder from the cache. If one waiter of a load added it, the next found the key not cached, against the contract of `RecordStore.load`. From reading, a repair then ended early.

**Fix.** `Loader` loads the key again for such a waiter.

**Tests.** `DiskFaultTest.laterWaiterFindsTheKeyAfterAnEarlierOneAddsADeltaToItsPlaceholder` failed before. `PowerLossTest` has lost its exception for this case.

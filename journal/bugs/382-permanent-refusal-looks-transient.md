# 382. Requests that could never succeed were told to try again

State: fixed

Found by reading, after a model tester had shown the same for a Redis `SCAN`.

**How it showed.** HTTP answered 503 to a minimum version that the master never committed, and to the keys beyond a multi-get's size limit. The Java client
answered `OVERLOADED` to a request that alone exceeded `maxInFlightBytes`, and its manual advised a retry after every refusal, even on a closed client.

**Cause.** "Was not applied" and "can succeed later" were one class.

**Fix.** They are 409, 413 and `TOO_LARGE`. `RefusedException.isTransient()` tells the two classes apart.

**Cost.** None.

**Test.** `HttpReadLevelTest.versionThatWasNeverCommittedIsAConflict`, `ClientOperationsTest.onlyFaultsAndOverloadsAreTransient` and `callsBeyondInFlightLimitsAreRefusedAtOnce`.

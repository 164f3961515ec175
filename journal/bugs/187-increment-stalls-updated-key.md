# 187. An increment behind a pending update holds its key for 100 ms

State: fixed

Found by a model tester (review of fixes). The fix of [103](103-suspect-spreads-altered-record.md) caused it, and no release has it.

**How it showed.** With one client that incremented a field and one that updated another field of the record, 45 of 411 increments took over 95 ms.

**Cause.** The leader applied the pending update before the standby's digest arrived. `RecordChecker` dropped that reply as one for another mutation, and asked again only after 100 ms. All writes of the key waited meanwhile.

**Fix.** A reply that matches the leader's digest at the time of the request ends the check. After any other reply for another mutation, the leader asks again at once if its record has advanced since the request.
That ends, because the check holds the key's new writes. A lagging replica is still asked only every 100 ms.

**Test.** `RecordCheckScenarioTest.incrementBehindAPendingUpdateWaitsForNoRetry`.

# 226. While the expiry clock was unconfirmed, a retried increment was applied twice

State: fixed

Found by a model tester of histories. A site's two nodes started an hour apart, the leader was killed while the client was paused for 9.3 s, and 200 of 200 counters exceeded their calls.

**Cause.** An unconfirmed clock dates entries no earlier than the deletion limit, which ran at twice the uptime towards the wrong clock. A replay forgets write IDs by the intervals between entries, so it forgot them after half the time.

**Fix.** On an unconfirmed clock the limit advances by the uptime. [Bug 47](047-start-with-wrong-clocks.md) needed the same change, and has its cost. The tester's case passes on real processes.

**Test.** `ExpiryScenarioTest.entriesAgeAtTheRealRateOnAnUntrustedClock`.

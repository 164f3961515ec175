# 46. After a jump of all clocks, a new replica deleted records at once

State: fixed

Found by a model tester of expiry: 24 of 50 records after a restart, and 7 of 30 after `node add`.

**Cause.** A pong had the raw wall clock, so a new replica adopted the jump that its peers were slewing towards.

[The design](044-wrong-clock-at-one-site.md) has the fix and its cost.

**Test.** `ExpiryAfterStartScenarioTest.restartAfterAStepOfAllClocksExpiresNothingAtOnce`.

# 48. A node that was suspended served and revived expired records

State: fixed

Found by a model tester of expiry: 12 of 20 records, 12 s after their time.

**Cause.** The monotonic clock misses a suspension, so the right wall clock looked like a jump, and was followed only at double speed.

The clock now steps at the first pong whose confirmed time agrees with the wall clocks. [The design](044-wrong-clock-at-one-site.md) has the fix and its cost.

**Test.** `ExpiryScenarioTest.masterCatchesUpAtOnceAfterASuspension`.

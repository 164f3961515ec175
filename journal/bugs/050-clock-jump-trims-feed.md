# 50. A jump of one node's clock trimmed the feed

State: fixed

Found by a model tester of expiry.

**Cause.** `FeedRetention.compute` read the leader's wall clock.

It now uses the deletion limit. [The design](044-wrong-clock-at-one-site.md) has the fix and its cost.

**Test.** `ExpiryScenarioTest.stepOfTheLeadersClockTrimsNoFeed`.

# 170. Entries written under a clock that was ahead stopped the erasure of the log

State: partly fixed

Found by a model tester of the operator's tools, from a lead. A purged password was still in the queue after 600 s; in the control it was gone after 199 s.

**Cause.** An entry had the leader's wall clock as its time, feeds keep an entry until a day after that, and only a prefix is trimmed.

An entry now has the median of the wall clocks. [The design](044-wrong-clock-at-one-site.md) has the fix and its cost. If the clocks of most sites are ahead, entries still get that time, which stays open without a test. The slewed expiry clock would cover a jump too, but doubled retried writes (see the design).

**Test.** `ExpiryScenarioTest.entryHasTheTimeOfTheExpiryClock`.

# 170. Entries written under a clock that was ahead stopped the erasure of the log

State: fixed

Found by a model tester of the operator's tools, from a lead. A purged password was still in the queue after 600 s; in the control it was gone after 199 s.

**Cause.** An entry had the leader's wall clock as its time, feeds keep an entry until a day after that, and only a prefix is trimmed.

An entry now has the expiry clock. [The design](044-wrong-clock-at-one-site.md) has the fix and its cost. If most sites start with clocks ahead (bug 47), entries still get that time.

**Test.** `ExpiryScenarioTest.entryHasTheTimeOfTheExpiryClock`.

# 20. After a pause that stops both clocks, a replaced leader serves stale `MONOTONIC` reads

State: open

Known from [the deadline clock's entry](../deadline-clock.md), and shown on real processes by a model tester.

**Cause.** `Lease` ends by the deadline clock, which learns of a suspension only from the wall clock. A hypervisor that stops both leaves the process no sign of the pause.

**No fix was attempted yet.** No rule that reads a clock can work, because the resumed process is in the same state as one that was never paused. The read must wait for a message
that was requested after it arrived: a barrier, or an answer from each standby that it has not begun a takeover. That puts a round trip within the site on every `MONOTONIC` read.

**Test.** `ClockScenarioTest.leaderLosesItsLeaseInASuspensionThatNoClockCounts` is expected to fail.

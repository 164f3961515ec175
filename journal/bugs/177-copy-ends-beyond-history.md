# 177. A slow standby could need a second copy directly after its first

State: fixed

`SlowStandbyScenarioTest.standbyThatHasLeftTheHistoryNeedsOneCopyUnderLoad` failed once the fix of bug 44 had made each entry 8 bytes longer. With 60 other seeds it failed 6 times.

**Cause.** A copy's last target was first reported after the copy's end had been applied. The status in between had the position from before the copy, so the leader's window stayed closed.
It pushed nothing for 100 ms, in which its history passed the next entry.

**Fix.** `Follower` sends one more status, with the last target, before it ends the copy. The unchanged test then passed with all 60 seeds. It costs one message per copy.

The throttle is also inactive while a copy applies only pages, which let the backlog grow so far. Throttling by applied entries then would stop all writes, so that was left.

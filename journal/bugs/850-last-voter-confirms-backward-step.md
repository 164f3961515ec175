# 850. A replica that became the only voter adopted a backward step of its wall clock

State: fixed

Found by the simulator, as "wrong expiry time" (seed 5001102 at 6d720355, with expiry in every seed).

**How it showed.** A wall clock stepped back before the replica's expiry clock was confirmed, and then its only peer was suspended or taken over. A time to live started in the past, against E5, so the record would expire early once the clock was corrected.

**Cause.** The fix of [bug 422](422-last-voter-confirms-clock-step.md) confirmed the lower estimate of the time, which slews only a forward step.

**Fix.** If no peer agrees, the replica confirms at least its slewed time. Records still expire by the lower estimate.

**Cost.** If the step corrected a clock that had started ahead, records that are written until the slewed time has come down expire late, as they do on a replica that was the only voter from its start.

**Tests.** `LoneClockScenarioTest.backwardStepBeforeATakeoverStartsNoTimeToLiveInThePast` failed before. The seed passes at 6d720355 with the fix.

# 422. A replica that became the only voter adopted a step of its wall clock at once

State: fixed

Found by the simulator, as "deleted too early" (seed 825 at 94114b62). The scenario fails at 0.2.1 too.

**How it showed.** A site of one node restarted while the only other site, which was still being added, was down. Its wall clock then jumped forward, and a takeover dropped the other site.
Every record with an expiry time before the wrong time was expired at once, and an update deleted its record.

**Cause.** An unconfirmed clock slews a forward step (E5), but `confirmByMajority` replaced the slewed time by the median. After the takeover the own wall clock was the whole majority, so the step confirmed itself.
It is no case of [bug 47](047-start-with-wrong-clocks.md): the process started with a right clock, and saw the step.

**Fix.** If no peer agrees, the replica confirms its slewed time, and goes on as if it had been the only voter from its start. The first synchronization by a time daemon still takes effect at once.

Slewing at every confirmation was rejected. A node that started behind and was corrected would confirm its old time, and peers with right clocks would adopt that.
So a step that most voters make together, before any of them is confirmed, still counts like a start with clocks ahead.

**Cost.** If the step was the correction of a clock that started behind, records expire late until the clock has caught up, or the node restarts.

**Tests.** `LoneClockScenarioTest.forwardStepBeforeATakeoverExpiresNothingAtOnce` failed before. `timeDaemonsStepBeforeATakeoverTakesEffectAtOnce` passed before too, and keeps that case.

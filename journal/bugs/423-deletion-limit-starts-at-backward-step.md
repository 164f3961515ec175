# 423. A new log's deletion limit started at a backward step of the wall clock

State: fixed

Found by the simulator, as "hidden at LATEST without a delete". The scenario fails at 0.2.1 too.

**How it showed.** The wall clock of a new cluster's only node jumped back by 254 days just before the node first led, and was corrected seconds later.
Expired records were then absent, but not deleted, which lasts for an hour. No record expired early.

**Cause.** The first leader started the limit (E6) at the lower median, which follows a backward step at once. From then on the limit follows the slewed time, at twice the uptime's rate at most.
My first suspect was the fence check, with which a `LATEST` read commits no entry. It has no part in this.

**Fix.** On a confirmed clock the limit starts at the slewed time, as it would have if the node had led before the step.

**Cost.** If the clock started ahead and is corrected before the first leader, the limit starts ahead, as it does for any later correction. Deletes still wait for the expiry clock.

**Test.** `LoneClockScenarioTest.backwardStepBeforeTheFirstLeaderDelaysNoDeleteAfterItsCorrection`.

## The same report from an entry of 0.2.0

With both this fix and that of [bug 422](422-last-voter-confirms-clock-step.md), 2,999 of the seeds 1 to 3,000 passed with `-Dsimulator.expiryProbability=1`. Seed 71 gives the same report for another reason.
Its logs have the format of 0.2.0, in which an entry's time stands in for the limit (E6), and the first limit came from an entry that was written while its leader's clock was 115 days behind.
That looks like an outage of 115 days, so hiding is the specified behavior. `ExpiryChecker` assumes that no random run has such a lag, and was left as strict as it is.

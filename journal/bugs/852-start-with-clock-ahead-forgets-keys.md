# 852. A replica that started with its clock ahead forgot its idempotency keys

State: fixed

Found by a model tester's history, in which a step of 30 s hit a starting node. It was never released.

**How it showed.** One storage node started with its wall clock a day ahead, and later led. Of 12 repeats of applied writes, 6 were refused as expired at an age of 21 s. None was applied again.

**Cause.** Each replayed entry removed the results that had expired by the expiry clock, which is the wall clock until the replica has read its peers' (E4).

**Fix.** While a new clock awaits its peers, the replica removes results only if their table is full.

**Limit.** A replica that reaches no peer within that time, or whose replay fills the table, still forgets by its own clock.

**Test.** `WrongClockScenarioTest.idempotencyKeyOutlastsTheStartOfAReplicaWhoseClockIsAhead` failed before.

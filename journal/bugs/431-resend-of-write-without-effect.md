# 431. The resend of a write without effect undid a later write, despite its ID

State: fixed

Found by a model tester of the fixes. No release had it.

**How it showed.** A `DELETE` of an absent key, with `Lineal-Write-Id`, got 200. A `PUT` followed, and a second copy of the `DELETE` then removed it.

**Cause.** A master remembers only the writes that take a version.

**Fix.** At first, such a write took an ID only with a version condition. [Idempotency keys](../idempotency-keys.md) have replaced that ID, and the master logs their results even without a version.

**Test.** `IdempotencyScenarioTest.nextInsertSiteDoesNotApplyADeleteOfAnAbsentKey`, and the simulator's `KeyChecker`.

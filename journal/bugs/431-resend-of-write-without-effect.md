# 431. The resend of a write without effect undid a later write, despite its ID

State: fixed

Found by a model tester of the fixes. No release had it.

**How it showed.** A `DELETE` of an absent key, with `Lineal-Write-Id`, got 200. A `PUT` followed, and a second copy of the `DELETE` then removed it.

**Cause.** A master remembers only the writes that take a version.

**Fix.** A write that may succeed without effect takes an ID only with a version condition, which any later write fails. Giving it a version instead was rejected on paper: it would create a tombstone for a key that never existed, and needs a new flag in the protocols.

**Test.** `WriteDeadlineTest.refusesAnIdForAWriteThatMayChangeNothingUnlessItNamesAVersion`.

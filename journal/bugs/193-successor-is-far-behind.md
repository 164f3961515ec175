# 193. A takeover can choose a successor that is far behind

State: fixed

A lead from reading, by a model tester of sites. The test then showed it.

**Cause.** If the finalizer is drained, `StreamFinalizer.selectSuccessor` took the lowest ID. A successor writes only once it has passed the lost ranges (K6), so no answer was wrong, but the records could stay unwritable for a whole catch-up.

**Fix.** It takes the site that lacks the fewest of the finalizer's mutations. That costs nothing.

**Test.** `SuccessorChoiceScenarioTest`.

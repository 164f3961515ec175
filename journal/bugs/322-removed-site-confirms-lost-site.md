# 322. A removed site confirms a site that was taken over

State: fixed

A model tester (sites) suspected it from reading the fix of [bug 233](233-outdated-answers-confirm-a-site.md). It was shown in the simulator, not on real processes.

**How it showed.** Of four sites, the last was removed and kept running. The first lost power before it had logged that, and the other two took it over.
It started again, reached only the removed site, and acknowledged a write that was lost. It served for the few milliseconds between its election and its logging of the removal.

**Cause.** `IncarnationGuard` counted the removed site as one of four, and two with the lowest ID are enough. But no site tells a removed one of a takeover.

**Fix.** A site that answers that it is removed is no voter, as if the removal had been logged.
Counting it as silent was rejected on paper, because the remaining site of two would then wait.

**Cost.** None.

**Test.** `RemovedWitnessScenarioTest.removedSiteDoesNotConfirmASiteThatWasTakenOver` failed without the fix. Its first two versions passed, because they looked too late, and then too seldom.

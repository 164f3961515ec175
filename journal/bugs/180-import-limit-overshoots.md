# 180. The limit on imports overshoots, and delays local writes for twice its target

State: fixed

Found in the simulator during the fix of [bug 20](020-lease-outlasts-uncounted-pause.md).

**How it showed.** At a leader with a slow applier, a local write took 560 ms, although imports should delay it by about 300 ms (X6). The scenario had passed with its own seed, and failed with 9 of 50.

**Cause.** `ImportLimit` doubled while entries waited for up to the target, so the wait reached twice the target before the limit fell.

**Fix.** It grows only while the wait is at most half of the target. The scenario then passed with 30 of 30 seeds.

**Cost.** None was measured. The limit holds only while the applier has a backlog anyway.

**Test.** `SlowCatchUpScenarioTest.localWritesDoNotWaitForLiveImportsThatExceedTheApplier`, unchanged.

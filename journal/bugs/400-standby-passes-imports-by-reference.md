# 400. A standby's copy passed imports that its leader had read by reference

State: fixed

Found by a model tester, in 3 of 1,000 seeds of the simulator, once its nodes ran the production code on logs of 0.2.0.

**How it showed.** A standby's cursor covered a mutation, but its record kept the previous version. As the leader it later served that version to a `MONOTONIC` read.

**Cause.** For a standby beyond its history, a leader reads entries from the queue (S7). Since 0.2.1 it assumed that they have all imports, although a log can still hold entries of 0.1.0 or 0.2.0.
A standby that applies such an entry in order becomes incomplete (B4), which is safe. One that takes a copy applies it between two pages, and then adopts the leader's cursor.

**Fix.** `BacklogReader` pushes no entry of those formats, so the standby takes a copy instead.

**Cost.** A copy in place of a replay, until the old entries are trimmed.

**Test.** `OldBacklogScenarioTest.leaderPushesNoEntryThatLacksItsImports`.

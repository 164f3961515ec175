# 326. `node add` waits for a dead voter if the addition lowers the number of votes

State: open

Found by a model tester of the queue's fixes, in 3 of 3 runs on separate processes. No data is at risk.

**How it showed.** Of five queue nodes placed 4+1, one on the first host was killed. `node add` of a node on a third host exited with 1 after its `--wait`. `node remove` of the dead node ended the change.

**Cause.** Six nodes on those hosts get three votes. No vote changes while a voter that stays is down, because it could form a second quorum after missing two changes (Q3). Five voters are not the final state, so the membership is not stable.

**No fix was attempted**, for lack of time to test one.

**Test.** `QueuePlannerTest.isStableAfterADeadVoterGetsAReplacementOnAThirdHost` is expected to fail.

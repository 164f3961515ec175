# 326. `node add` waits for a dead voter if the addition lowers the number of votes

State: fixed

Found by a model tester of the queue's fixes, in 3 of 3 runs on separate processes. No data is at risk.

**How it showed.** Of five queue nodes placed 4+1, one on the first host was killed. `node add` of a node on a third host exited with 1 after its `--wait`. `node remove` of the dead node ended the change.

**Cause.** Six nodes on those hosts get three votes. No vote changes while a voter that stays is down, because it could form a second quorum after missing two changes (Q3). Five voters are not the final state, so the membership is not stable.

**Fix.** An addition lowers the number of votes only if it creates or worsens a layout that one host dominates, here 4+1+1. That is now refused at once ([bug 204](204-minority-of-large-queue-loses-log.md)), with the step to take instead.

**Cost.** The operator removes nodes from the large host first.

**Test.** The row `000012` of `QueueLayoutTest.checksTheAdditionOfTheLastNode` replaces the planner's test of that addition.

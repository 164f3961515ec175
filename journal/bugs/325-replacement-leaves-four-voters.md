# 325. Replacing a dead observer on a new host left four voters

State: fixed

Found by a model tester of the queue's fixes, on separate processes. No data was at risk.

**How it showed.** Four queue nodes were placed 2+2, and the one without a vote was killed. `node add` of a node on a third host never ended, and four nodes voted until the dead one was removed.

**Cause.** The planner moves a vote by adding one and then removing one. Five nodes call for five voters, so it took the fourth vote for a step of that growth, which waited for the dead node.

**Fix.** No vote moves for its host while a growth waits.

Rounding four voters down to three was rejected on paper: each new voter restarts ZooKeeper, which makes nodes briefly not ready, so a healthy growth could oscillate ([bug 204](204-minority-of-large-queue-loses-log.md)).

**Cost.** The new host gets its vote only once the dead node is removed or returns.

**Test.** `QueuePlannerTest.isStableAfterADeadObserverGetsAReplacementOnANewHost` failed without the fix.

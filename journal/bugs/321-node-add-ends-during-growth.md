# 321. `node add` reports success although a growth has stalled

State: fixed

A model tester of the queue's fixes saw it once, as a gap in the fix of [bug 209](209-stalled-growth-leaves-four-copies.md). No release has it.

**How it showed.** A site of 16 partitions grew from three queue nodes to five, and an old one was killed meanwhile. `node add` exited with 0, and `node list` said "balanced".
Two logs had five copies, the others three, and one of the three voters was dead. The site of five nodes would not have survived a second failure.

**Cause.** A growth waits while too few nodes are ready, and the planner took a state without a next step for a finished one.

**Fix.** A membership is not stable while some ensembles, or the voters, have grown and others have not.
A growth that never began, because a node was down already, is still stable: that is how a dead node is replaced, and `node list` shows it.

**Cost.** `node add` waits until the failed node returns or is removed. So does the addition of a replacement for it.

**Test.** `QueuePlannerTest.isNotStableWithFiveHoldersAndThreeVoters` failed without the fix.

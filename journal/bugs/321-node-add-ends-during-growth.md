# 321. `node add` reports success although a growth has stalled

State: fixed

A model tester of the queue's fixes saw it once, as a gap in the fix of [bug 209](209-stalled-growth-leaves-four-copies.md). No release has it.

**How it showed.** A site of 16 partitions grew from three queue nodes to five, and an old one was killed meanwhile. `node add` exited with 0, and `node list` said "balanced".
Two logs had five copies, the others three, and one of the three voters was dead. The site of five nodes would not have survived a second failure.

**Cause.** A growth waits while too few nodes are ready, and the planner took a state without a next step for a finished one.

**A fix that was undone.** A membership was not stable while some ensembles, or the voters, had grown and others had not. Two model testers then showed that `node add` never ended if a voter was dead before it,
and the additions let the logs grow. That broke the manual's way to replace a dead node, which is to add first and remove afterwards. The planner's state is the same in both cases.

**Fix.** The planner is unchanged, so a dead node can still be removed after the addition. The command compares the votes with the number that the site's nodes should have (`QueueGrowth`), since votes grow after the logs.
It waits while they are fewer. If the planner has no step left and a node has not been ready for 20 s, it exits with 1, and names that node, the votes and the logs. An addition that needs no growth, as from three nodes to four, ends as before.

**Cost.** A script that replaces a dead one of four queue nodes by adding first sees the exit code 1 before its `node remove`. `node list` still calls a stalled site balanced, beside the node that is not ready.

**Tests.** `QueueGrowthTest` and `NodeCommandTest.additionFailsWhileADeadQueueNodeStallsTheGrowth` replace the planner's test that expected an unstable membership. `isStableAfterAdditionsWhileAVoterIsDead` failed with the undone fix.

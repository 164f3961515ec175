# 321. `node add` reports success although a growth has stalled

State: open

A model tester of the queue's fixes saw it once, as a gap in the fix of [bug 209](209-stalled-growth-leaves-four-copies.md). No release has it.

**How it showed.** A site of 16 partitions grew from three queue nodes to five, and an old one was killed meanwhile. `node add` exited with 0, and `node list` said "balanced".
Two logs had five copies, the others three, and one of the three voters was dead. The site of five nodes would not have survived a second failure.

**Cause.** A growth waits while too few nodes are ready, and the planner took a state without a next step for a finished one.

**A fix that was undone.** A membership was not stable while some ensembles, or the voters, had grown and others had not. Two model testers then showed that `node add` never ended if a voter was dead before it,
and the additions let the logs grow. That broke the manual's way to replace a dead node, which is to add first and remove afterwards. The planner's state is the same in both cases.

The early success is the smaller harm: the site tolerates no fewer failures than before the command, `node list` shows the dead node, and the growth continues once that node returns.

**Tests.** `QueuePlannerTest.isNotStableWithFiveHoldersAndThreeVoters` is expected to fail. `isStableAfterAdditionsWhileAVoterIsDead` failed with the undone fix.

# 320. A drain while a host is down puts two of three copies on one host

State: fixed

A model tester (sites) saw it once, as a gap in the fixes of bugs [207](207-drain-keeps-dead-holder.md) and [208](208-growth-puts-majority-on-one-host.md). No release has it.

**How it showed.** A site had six queue nodes, placed 3+2+1. The third host was down, and a node of the second was drained. Each log shrank from five copies to three, two of them on the first host.
With the second host stopped too, the first acknowledged a write alone, so the loss of its disks would have lost that write.

**Cause.** A log shrank once enough of its staying holders were ready, on whatever hosts.

**Fix.** It shrinks only if those holders give no host a majority that the staying nodes can avoid, which is the rule for a growth.
That alone would not do, by reading: the waiting log would move its draining copy to the first host, as the third of five. So a relocation creates no such majority either.

A temporary test ran 12,000 random sequences of additions, drains and failures through the planner. With the fix, each still ended stable. The steps that gave a host a majority fell from 620 to 61.

**Limits.** Those 61 all began with six or more holders, which needs seven nodes. Some are intermediate steps of a shrink. In 37, two drains at once left five nodes placed 3+1+1 with five copies,
as in a site that was created so: it survives any two nodes, but not that host ([bug 204](204-minority-of-large-queue-loses-log.md)).

**Cost.** Such a drain keeps its copies until the host returns, or is drained too. Its vote waited for that already.

**Test.** `QueuePlannerTest.drainGivesNoHostAMajorityWhileAnotherHostIsDown` failed without the fix.

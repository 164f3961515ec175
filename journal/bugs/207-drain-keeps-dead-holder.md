# 207. A drain shrinks logs onto a dead queue node

State: fixed

A model tester of the queue's fixes found it. The fix of [bug 204](204-minority-of-large-queue-loses-log.md) caused it, and no release has it.

**How it showed.** One of five queue nodes was dead, and a healthy one was drained. Three of four logs shrank to three copies that included the dead node. After one more lost disk, 4 of 12 acknowledged keys were gone.

**Cause.** `QueuePlanner` chose the holders to drop by drain, host and load, never by readiness. Two live copies of three passed its majority check.

**Fix.** A log shrinks only if enough holders for its final size are ready and not draining. Holders that are not ready go first, then the draining ones. Each step cannot require that all of its holders are ready:
with two dead nodes of five, the step to four always keeps one.

**Cost.** A drain waits while too few of the other holders are ready.

**Tests.** `QueuePlannerTest.shrinksALogOnlyOntoReadyHolders`, `keepsAllCopiesWhileTooFewStayingHoldersAreReady` and `drainsTwoDeadNodesOfFive`. All failed without the fix.

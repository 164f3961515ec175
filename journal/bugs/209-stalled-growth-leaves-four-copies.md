# 209. A crash during a growth to five queue nodes leaves a log on four

State: fixed

A model tester of the queue's fixes found it, as a gap in the fix of [bug 204](204-minority-of-large-queue-loses-log.md). No release has it.

**How it showed.** A new node crashed just after it had become a log's fourth holder. The other new node was ready, but never became the fifth, so a second crash stopped the partition. No write was lost.
Also, `node add` returned while there were four voters, seconds before the fifth vote.

**Cause.** `QueuePlanner` grew an ensemble only while five nodes were ready, also from an even size. The fourth vote restarts ZooKeeper, which makes nodes briefly not ready, and four voters then counted as finished.

**Fix.** An ensemble of an even size takes any ready node that gives no host an avoidable majority. A membership with an even number of voters is not stable.

**Cost.** None. The failure of one of four voters was [bug 259](259-failed-fourth-voter.md).

**Tests.** `QueuePlannerTest.addsAFifthHolderAfterTheFourthHasFailed` and `isNotStableWithFourVoters`. Both failed without the fix.

# 327. Replacing a dead voter left three copies, and a majority of the votes on one host

State: fixed

Found by a model tester of the queue's fixes, in 3 of 3 runs on separate processes.

**How it showed.** After the replacement of [bug 326](326-addition-waits-for-dead-voter.md), the site was "balanced" with three copies of each log, and three of five votes on one host.
It survived neither any two nodes nor that host: without the host, restarted storage nodes took no write.

**Cause.** Five nodes keep five copies or votes of which a host has a majority already. That was decided for each log and for the voters separately, and only the logs had shrunk meanwhile.

**Fix.** Five are kept only while every log has five. The tester's script now ends with one vote on each host, and the site serves without the first. A model tester has only read this fix.

**Cost.** One more change of the voters in that case. By that reading, a site of 3+1+1 nodes in which some log has fewer than five copies now also waits for a dead voter, as in bug 326, and a drain there waits while a host of one node is down.

**Test.** `QueuePlannerTest.keepsFiveVotesOnlyWithFiveCopies` failed without the fix.

# 15. After a drain, two of three votes stay on one host

State: fixed

Found by a model tester (operations).

**How it showed.** Six queue nodes ran on three hosts. One host was drained and added again. The logs returned to it, but its ZooKeeper vote did not, and the
loss of the host with two votes stopped the site for good.

**Cause.** `QueuePlanner.changeVoter` added a voter only to replace a draining one.

**Fix.** Votes follow the limit per host that logs have. If a host exceeds it, a ready node on a host below it becomes a voter, and the next step removes a voter of the
host that has most. The membership is not stable while it has a surplus voter. A site that is in this state already is corrected once it runs this build.

**Cost.** ZooKeeper restarts twice for each such move.

**Test.** `QueuePlannerTest.returnsAVoteToAHostWhoseDrainHasEnded`.

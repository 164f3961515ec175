# 259. A voter that fails during a change of the voters leaves no tolerance

State: fixed

A model reviewer suspected it from reading, and [bug 209](209-stalled-growth-leaves-four-copies.md) named it as a limit. A unit test confirmed it; it was not run on a cluster.

**Cause.** A growth to five voters, and the replacement of one of three, pass through four. No vote changed while a voter that is not draining was down. So if one of the four failed, ZooKeeper needed all of the other three
until it returned, and a second failure, which a site of five must survive, stopped every failover and trim.

**Fix.** If the number of voters is even, one is down, and all others serve with the current list, the one that is down loses its vote. The change continues once enough nodes are ready.
Only a node that does not answer its peers counts as down, so the restart of ZooKeeper at each change cannot undo that change.

**Cost.** One more election. Two failures within the second that this takes still stop ZooKeeper until one of the nodes returns.

**Tests.** `QueuePlannerTest.dropsTheVoteOfOneOfFourVotersThatFailsDuringAGrowth` and `dropsTheVoteOfOneOfFourVotersThatFailsDuringAReplacement`.

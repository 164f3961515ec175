# 204. A minority of five or more queue nodes can hold most copies of a log

State: fixed

A model reviewer found it as a conflict between the documents.

**How it showed.** A site is promised to survive the loss of any minority of its queue nodes. But a log had three copies and ZooKeeper three voters, unless the site was created with exactly five nodes. So two of
five nodes after a `node add`, or two of six, could hold the only copies of an acknowledged write.

**Fix.** The number of copies and of voters is the largest odd number up to that of the nodes that are not draining. `QueuePlanner` adds or removes one holder of one log at a time, with a new epoch as for a relocation, and
only if a majority of the result has every closed ledger. Voters change one at a time, as before. Growth starts only when enough nodes are ready, so replacing a dead node causes none.

A first version also undid a growth that had stalled. By reading, it could have oscillated, because each new voter restarts ZooKeeper and so makes nodes briefly not ready. A stalled growth now waits.

This fix caused bugs [207](207-drain-keeps-dead-holder.md), [208](208-growth-puts-majority-on-one-host.md) and [209](209-stalled-growth-leaves-four-copies.md). Since 208, hosts limit the number of copies too. A site whose host has three of five nodes therefore keeps three copies, and does not survive every two nodes:
no layout of the copies survives both that and the loss of the host.

**So that layout is refused** (`QueueLayout`): whenever the hosts would lower the number of copies below what every minority needs. The check runs when a site's queue is created, and on an operator's change of the members.
A check of the configuration file was rejected, because it would stop the nodes of an existing site in an upgrade. Such a site may make any change that does not widen the lead of its largest host, so it can reach an even layout one node at a time.
Sites on one or two hosts stay allowed: they keep all their copies, and no layout survives a host there. Replacing a dead node of 4+1 by one on a third host now needs removals first.

**Cost.** More queue nodes no longer spread the load, beyond one spare node: at six nodes each stores 5/6 of the logs instead of half. Existing sites of five or more nodes grow after the upgrade, and need that space.
Five copies on three hosts put two on a host. A site of five may now be drained to three.

**Tests.** `QueueLayoutTest` and `MembershipTest.refusesAnAdditionThatLeavesThreeOfFiveNodesOnOneOfThreeHosts` replace the planner's test that expected five copies of 3+1+1. Before that: `MembershipTest.siteThatHasGrownToFiveNodesSurvivesTheLossOfTwoNodes`, and `QueuePlannerTest`. Its test of [bug 15](015-votes-stay-on-one-host.md) now has four nodes instead of six, so that it still has three votes. `returnsVotesAndCopiesToEachHostOfTwoNodes` covers six. Two cases of `FirstStartTest` have four nodes too. They stop a voter, so they wait for ZooKeeper's quorum before their one open.

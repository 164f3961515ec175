# 43. A cut between two storage nodes failed requests at ready nodes

State: partly fixed

Found by a model tester (following a lead from reading).

## How it showed

With the link between the two storage nodes of a site cut, 48 of 96 HTTP and Redis writes failed 40 s later, at nodes that reported ready. With one of three nodes isolated, 48 of 96 failed too.
In a cluster of one site, two idle nodes also fenced each other again and again. No write was lost and no answer was wrong.

## Cause

Each leader still reached the queue, so its standby did not fence it (H4). A front end sends a request only straight to the key's leader. `SiteView.isReady` looked only at a node's own replicas, and kept a node with a healthy leader ready
if no node was fully healthy. A leader that neither a client nor another site reaches stops appending on purpose, so that its standby replaces it; that one then did the same.

## Fix

`CutPolicy` (H5) picks a side from the nodes that each node hears. No agreement through ZooKeeper is needed: two sets that each hold a majority, or half with the lowest ID, intersect, and the log's fencing makes a wrong choice safe.

- On the leading side, a standby fences an unheard leader after 1 s although it appends, and idle leaders keep appending. The other side is left with impaired standbys, and is not ready.
- Announcements list the nodes that their sender hears. Otherwise both ends of one cut link among three nodes would count a majority, and fence each other for ever. There no leader moves, and both ends are not ready while a third is.
- Of two nodes, the lower may be the one that clients cannot reach. So it leads only if it reaches other sites or, in a cluster of one site, has had client input since the cut began.
  Input from its own host counts only if it reaches a replica, so a local probe proves nothing.
- If it has none, the higher node gets the partitions as before. After 5 s it keeps appending although it is idle, which ends the mutual fencing.
- A standby does not do this within 5 s of losing its queue, because after a full cut the queue can return before the leader does.
- A node that lacks the leader of one of its own partitions is never ready.

Rejected on paper: only reporting both nodes as not ready, which turns half of the failures into all, and forwarding through a third node, which does not help a site of two.

The first version left one end of a single cut link ready. It asked whether the third node was healthy, which needs the leaders that this end cannot hear. It now asks only whether that node's replicas are impaired.

A model tester then showed three more faults on real processes:

- With a cut in one direction, the node that heard everybody but reached nobody was the only ready one, which was worse than before. Hearing a node shows that it reaches this one, and a front end needs the reverse.
  Announcements now also list their senders, and `OneWayCuts` drops the messages of a node that has not listed this one for 2 s. The cut is then symmetric, and the rules above apply.
- An isolated node became ready again once its replicas had been relocated, because all of none are healthy. A node without replicas now needs every leader.
- After a minute of one cut link, both ends took each other for failed, and relocated each other's replicas for ever. A node that a reachable one hears no longer counts as failed.

## Result

Both original cases have no failed write at a ready node. Two idle nodes changed leaders three times in the first 8 s, and not in the next 16 s. With writes at the higher node alone, that node took both partitions within 1 s. Each case healed within 8 s.

## What remains

- A partition with all its replicas on the other side, which needs four nodes. The nodes that lack it stay ready for their other keys. `SiteViewTest.readyNodeKnowsTheLeaderOfAPartitionThatItLacks` is expected to fail.
  No choice of ready nodes avoids those failures. If one side had every leader, a node on the other would lack the leader of one of its own partitions, and not be ready. So this arises only if no node can serve every key.
  To such a node, the cut also looks like the death of both replicas, and taking all survivors out of the balancer would turn the failures of one partition into those of all.
- A cut while another node is down can leave no side with half of the members. No leader moves then. `CutPolicyTest.lowerOfTwoSurvivorsLeadsDuringTheirCut` is expected to fail.
  Leaving a dead node out of the count was rejected on paper. The lower survivor cannot see that node return on the other side, which is then a majority, and both sides would fence each other for as long as the cut lasts.
- An idle leader learns of its replacement only at its next append, so the lower of two idle nodes can stay ready. Eight writes there all succeeded, in 1.6 s together.

## Cost

A cut that outlasts 1 s now costs a failover, which can leave some writes unknown, and one side takes all the load. A Java client that reaches only the other side loses the partitions that it could use before.
`node_message` 3 has the lists of heard nodes and of senders.

## Test

`CutPolicyTest` and `OneWayCutsTest` (the rules), `CutWithinSiteScenarioTest` (the replicas, in the simulator), and `SiteViewTest.readyNodeKnowsTheLeaderOfEveryPartition` and `nodeThatIsCutFromAnotherIsReadyOnlyIfNoHealthyNodeHearsBoth`, with the two tests after it.
No test in CI cuts real processes and checks readiness.

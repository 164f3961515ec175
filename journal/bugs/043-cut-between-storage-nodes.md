# 43. A cut between two storage nodes fails requests at ready nodes

State: open

Found by a model tester (following a lead from reading).

## How it showed

With the link between the two storage nodes of a site cut, 48 of 96 HTTP and Redis writes failed 40 s later, at nodes that reported ready. In a cluster of one site, two idle nodes also fence each other again and again.
No write is lost and no answer is wrong.

## Cause

Each leader still reaches the queue, so its standby does not fence it (H4). A front end sends a request only straight to the key's leader. `SiteView.isReady` keeps a node with a healthy leader ready
if no node is fully healthy. A leader that neither a client nor another site reaches stops appending on purpose, so that its standby replaces it; that one then does the same.

## Why it is open

No fix was built. These were considered:

- Reporting such nodes as not ready leaves a load balancer with no node in a site of two, which turns half of the failures into all.
- Letting the lower node ID take every partition works for two nodes. With three, that node may be the isolated one, and would take partitions from the majority.
- Forwarding through a third node does not help a site of two, nor a node that is cut from all others.

A fix needs the nodes to agree, through the queue's ZooKeeper, on which side leads, and the other side to report not ready. That changes failover, and there was no time to test it.

## Test

`SiteViewTest.readyNodeKnowsTheLeaderOfEveryPartition` is expected to fail. A simulated site of two idle replicas kept one leader during a cut, so the repeated fencing has no test.

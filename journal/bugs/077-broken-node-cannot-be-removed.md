# 77. A node with a failing disk, or cut from its queue, cannot be removed

State: fixed

Found by a model tester (operations). In three cases `node remove` never ended.

| Case | Cause | Fix |
| --- | --- | --- |
| The node's disk failed while a replica was relocated to it | `RelocationProgress` cancelled a relocation only for a silent target | A drain of the target cancels an unfinished relocation. A relocation also no longer waits for another replica that drains and does not serve; that one leaves instead |
| The node was cut from the queue, and had the lowest ID | It was the coordinator, but could not store a placement. No dead node's replicas would have been rebuilt either | The coordinator is the lowest node that leads a partition, which a node without its queue does not |
| Another node was cut from the queue | It could not read the placement, so it kept announcing the replicas that had been rebuilt elsewhere | A drain does not wait for an impaired replica that may be deleted (`SiteView.holdsReplica`) |

A node that reaches the queue's journals but not its ZooKeeper ports keeps leading, and so can still be a coordinator that changes nothing. That was not run.

## Cost

The coordinator changes more often, and a new one needs a few seconds of load reports before it balances.

## Test

`RelocationProgressTest`, and two tests in `SiteViewTest`: `nodeThatIsCutFromTheQueueDoesNotCoordinate` and `drainDoesNotWaitForTheDeletionOfAnImpairedSurplusReplica`.

# 67. A node that knows no cluster ID trusts another cluster of the same name

State: fixed

Found by a model tester, from a limit in [the journal](../identities-and-addresses.md).

## How it showed

A site was rebuilt on machines that a test copy of the cluster still dialed. It took the copy's ID and addresses, `site rebuild` exited with 0, and `LATEST` reads returned
the copy's records. In a second case, a new node without replicas stored the copy's addresses of `east` in its own cluster's ZooKeeper, which split the sites for good.

## Cause

A node learned its cluster's ID only from its replicas, and an ID of 0 matched every peer. So the first cluster to connect decided.

## Fix

- The placement stores the cluster's ID, so a node has it as soon as it has read ZooKeeper.
- An empty site has only its configuration file to go by. Until it knows the ID, `PeerNetwork.isTrusted` drops another site's messages, unless the sender's queue ID or cluster ID
  has answered a connection that this node opened. The accepting end now greets again when it learns an ID, because the first answer may have had none.
- A wrong placement no longer lasts; see [bug 71](071-placement-without-an-owner.md).

I did not let a node adopt the ID of a greeting. A new cluster whose file still pointed at a running old one would have stored that ID for good.

A file that lists the other cluster's addresses still leads to that cluster. Nothing else tells an empty site which one is meant.

## Cost

`placement` is 4; 2 and 3 are read. An empty site's first contact waits for a connection in each direction.

This first broke a case that 0.2.0 handled, as a tester showed: an emptied site whose file had outdated addresses of all other sites stayed `JOINING`, although they dialed it. To the node, that is indistinguishable from the bug.
The operator's file tells the two apart. So `site rebuild` now reads the cluster's ID from the other sites of its own file, if the empty site knows none and they agree, and stores it there (`set-cluster-id`).
With `--address`, or an outdated file for the command too, the site still waits, and its nodes log the cause after 15 s.

## Tests

`PeerSessionTest.nodeWithoutAClusterIdTakesMessagesOnlyFromASiteThatItHasDialed`, `NodeAddressTest.nodeWithoutAReplicaKnowsItsClusterId`, and `SiteTakeoverCommandTest.checkRebuildSendsClusterId`.

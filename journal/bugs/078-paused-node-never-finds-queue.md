# 78. A node that was paused while all queue nodes were replaced never finds them

State: fixed

Found by a model tester (leads).

**How it showed.** A storage node was paused while three queue nodes were added and the old three removed. 45 s after it resumed it still reported `does not reach a majority of its queue nodes`.

**Cause.** `QueueClient` learned the members only from the members that it knew.

**Fix.** Every 2 s the site's coordinator sends the other storage nodes the queue nodes' addresses, with the membership's version. A client that knows only an earlier version asks those
addresses. It still reads the membership itself from ZooKeeper, in sessions that verify the queue ID, so a wrong list cannot change an ensemble.

**Cost.** A new type of node message, in `node_message` version 3.

**Test.** `MembershipTest.keepsEveryEntryWhenAMajorityOfTheFirstNodesIsReplaced`, whose last part covers the client.

# 39. A running client wrote into a later cluster of the same name

State: fixed

Found by a model tester of the client: 148 records of the old cluster's client were in the new one.

**Cause.** A node that does not know its cluster's ID admits any client to shard 0, so that it can get the topology. The client's writes then waited in the leader until the new cluster served.

**Fix.** The connection refuses reads and writes with `NOT_LEADER` until the node's ID is the one in the client's hello. It is on the server, so it protects released clients too.

**Cost.** None: a node without an ID serves nothing anyway.

**Test.** `StartupTest.clientOfAKnownClusterCannotWriteBeforeTheNodeKnowsItsOwn`. Its first version sent one write and passed on the unfixed code, because a node refuses everything in its first 3 s. Sending for 4 s made it fail.

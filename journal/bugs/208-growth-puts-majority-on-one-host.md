# 208. More queue nodes put a majority of the copies and votes on one host

State: fixed

A model tester of the queue's fixes found it. The fix of [bug 204](204-minority-of-large-queue-loses-log.md) caused it, and no release has it.

**How it showed.** A site had three queue nodes on three hosts, and got two more on the first. That host then had three of five copies and votes, and the loss of its disks ended the site. 0.2.0 survived the same steps.

**Cause.** The number of copies followed the number of nodes alone, and the limit per host rose to whatever the copies needed.

**Fix.** The number is the largest that keeps every host below a majority. With fewer than three hosts there is none, and the nodes alone decide. A growth also waits until the nodes that are ready permit that spread.
A limit on growth alone would not do, by reading: replacing a node of 3+1+1 passes through 3+2+1, which has five copies, so the drain must return to three.
A site that is created with exactly five nodes has five copies on any hosts, as in 0.2.0. It keeps them while it has five nodes, so the upgrade takes no tolerance from it.
A first version kept five copies at any number of nodes. By reading, 4+1+1 then grew while a single node was drained, and kept the majority on one host after its return.

**Cost.** No layout of 3+1+1 survives both the loss of a host and that of any two nodes. A site that has grown to it, or that has 4+1+1, keeps the first, as in 0.2.0, and so bug 204 remains there. No command warns of it.

**Tests.** `QueuePlannerTest.givesNoHostAMajorityAsNodesJoinAndLeave`, `doesNotGrowWhileTheReadyNodesWouldGiveAHostAMajority` and `keepsThreeCopiesIfFourOfSixNodesShareAHost` failed without the fix.
`keepsTheCopiesOfASiteThatWasCreatedWithFiveNodes` and `returnsToOneCopyPerHostAfterAnIntervalOnTwoHosts` guard the exception and its limit.

# 194. A new node of a rebuilt site confirms an old one

State: fixed

A lead from reading, by a model tester of sites. The test showed it in the simulator; it was not run on real processes.

**Cause.** Any confirmed replica of the same site confirmed a restarted one (F11). Links within a site compare the queue's ID, but a node that has not read that ID yet matches every peer.
An old node that reached a new one in that moment would answer `LATEST` reads with replaced data.

**Fix.** The answer counts only if it has the same incarnation and log ID.

**Cost.** An empty replica is confirmed only once it has its log's membership.

**Test.** `RetirementScenarioTest.newNodeOfTheSiteConfirmsNoOldNode`.

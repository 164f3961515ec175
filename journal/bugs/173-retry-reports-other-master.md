# 173. A retried write reports a later version's master site

State: open

Found by a model tester of the clients, from a lead. A write commits as version 2 at one site, the record moves, and the retry returns version 2 with the new master. The version and the data are right.

**Cause.** `Sequencer.acknowledgeDuplicate` names its own site, because `RecentWrite` has no master.

**No fix was attempted yet.** It needs one more byte for each remembered write, in moves, copies and checkpoints.

**Test.** `MultiSiteScenarioTest.retryAfterAMoveReportsTheMasterOfItsOwnVersion` is expected to fail.

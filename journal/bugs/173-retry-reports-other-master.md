# 173. A retried write reports a later version's master site

State: fixed

Found by a model tester of the clients, from a lead. A write commits as version 2 at one site, the record moves, and the retry returns version 2 with the new master. The version and the data are right.

**Cause.** `Sequencer.acknowledgeDuplicate` named its own site, because `RecentWrite` had no master.

**Fix.** A remembered write has its master, in memory, moves, copies and checkpoints. It takes the highest byte of the version, which was always 0, so no size changes. A separate byte would have made the move of a very hot key 250 KB larger.

**Cost.** None. A write ID from an older format has no master, and its retry names the answering site as before.

**Test.** `MultiSiteScenarioTest.retryAfterAMoveReportsTheMasterOfItsOwnVersion`.

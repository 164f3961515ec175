# 940. An incomplete leader does not serve its own expiring records during a cut

State: open

Found by a model tester, with simulator seed 41000435 at 764f0600. Three of 15,600 seeds failed by it, as `mastered key not readable`. It needs a log that an earlier release wrote by reference.

**How it shows.** All replicas of a partition at a site restart during a cut, and lack imports. The operator confirms the site. Its own records are then served (B5), except those with an expiry time:
their requests time out until the cut ends. No answer is wrong.

**Cause.** `PartitionReplica.runTick` extends the wait for the peers' clocks (E4) while the replica is not readable. An incomplete leader serves without being readable, so `Records.isExpiryUndecided` stays true.

**Next step.** Stop extending the wait once the replica leads and its site serves.

**Test.** `IncompleteLeaderScenarioTest.servesItsOwnRecordWithAnExpiryTime` is expected to fail. The same script passes without the expiry time.

# 243. A site that was taken over counts in a dispute

State: fixed

A model tester (sites) suspected it from reading. The simulator showed it; it was not run on real processes. The fix of [185](185-minority-replaces-healthy-record.md) caused it, and no release has it.

**How it showed.** One of three sites was taken over, and a leader had an altered record. All three other replicas agreed, but every update of the record was refused.

**Cause.** The majority was of all replicas in the placement, which keeps a lost site until `site remove`.

**Fix.** `RecordChecker` asks and counts only the replicas of active sites. It has no cost.

**Test.** `AlteredRecordScenarioTest.replicasOfASiteThatWasTakenOverDoNotCountTowardsTheMajority`.

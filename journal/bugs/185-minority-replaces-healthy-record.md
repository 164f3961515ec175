# 185. Two of six replicas replace a healthy master's record

State: fixed

Found by a model tester (review of fixes). The fix of [103](103-suspect-spreads-altered-record.md) caused it, and no release has it.

**How it showed.** One site's leader had an altered password, and its standby had copied it. With the master's standby down, an update with `sites=2` replaced the healthy master's record and spread the altered password to all three sites.

**Cause.** `RecordChecker` replaced the record at the second equal reply. The nearest site's two replies arrive first, and after a copy they are not independent.

**Fix.** A replacement needs more than half of the partition's replicas at all sites, reachable or not. Otherwise the check waits for a replica that agrees with the leader, and refuses the write after 1 s.

**Cost.** With too few replicas reachable, a write that builds on a leader's altered record is refused instead of repairing it. An unconditional replacement or delete still works.

**Test.** `AlteredRecordScenarioTest.minorityDoesNotReplaceTheRecordOfTheMaster`.

# 96. A peer message that contradicts a replica's state stops it

State: partly fixed

Known from [the journal](../malformed-peer-messages.md).

**How it showed.** A well-formed mutation whose version skips some, and whose predecessor is not the stored record, made the replica throw. It stopped again at each replay of that entry.
The one case that a tester produced on the real programs was [an altered version](019-write-to-altered-version.md). This one needs a second altered field, a bug, or a peer that lies, and was shown only on a real store.

**Cause.** `PartitionState` cannot tell which side is wrong, and a delta on the wrong base would be a record that no master committed.

**Fix.** The replica logs an error and goes on.

| Case | Action | Why |
| --- | --- | --- |
| Another site's mutation of a record that this site masters | The record stays | Its last writes may be nowhere else |
| Any other whole record | It is stored | A copy with that version would be stored too |
| Any other delta | A placeholder, which a peer's copy of exactly that version replaces (C7) | The replica that ordered the mutation has the record, and no wrong content is served |

The simulator still fails a run at the first such mutation, by a counter, so a gap in a stream is not repaired unnoticed.

**Limits.** If the delta itself is wrong, no peer has its version. That key then stays unreadable at the replicas that applied it, and their scans stop before it, until they are rebuilt.
If its master's own log has the wrong delta, the record must come from a backup. Before, such an entry stopped the whole partition for good.

**Cost.** None.

**Tests.** `StoredPartitionTest.goesOnAfterAMutationThatContradictsItsRecord` and `masterKeepsARecordThatAnotherSiteContradicts`.
For the limit, `WrongDeltaScenarioTest.keyIsRepairedFromAnotherSite` is expected to fail: a minute after a wrong delta, the key is unreadable at that site, although two others have the right record.

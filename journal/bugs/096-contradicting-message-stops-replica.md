# 96. A peer message that contradicts a replica's state stops it

State: open

Known from [the journal](../malformed-peer-messages.md).

**How it shows.** A well-formed mutation whose version skips some, and whose predecessor is not the stored record, makes the replica throw. It stops again at each replay of that entry.
The one case that a tester produced on the real programs, an altered version, is [fixed](019-write-to-altered-version.md). What remains needs a second altered field, a bug, or a peer that lies.

**Cause.** `PartitionState.checkSuperseded`. The replica cannot tell which side is wrong, and a delta on the wrong base would be a record that no master committed.

**Considered.** Replacing the record by a placeholder, and fetching it from a peer. If the message is the wrong side, that overwrites a right record at every replica
that gets it. It would also turn the check by which the simulator finds gaps in a stream into a silent repair. A fix needs a way to set one key aside and keep its record.

**Test.** `StoredPartitionTest.goesOnAfterAMutationThatContradictsItsRecord` is expected to fail.

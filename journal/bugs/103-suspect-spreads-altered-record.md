# 103. A suspect that leads spreads its altered record

State: partly fixed

Found by a model tester (history).

**How it showed.** One bit of a password was flipped at the master's leader, with valid checksums, as bad memory would do it. An update of another field with `sites=2`, or a move, then
replaced the password at all three healthy replicas. `verify --repair` passed.

**Cause.** Those mutations carry the leader's whole record, so that a site can apply them without the earlier ones. A receiver stores it without a comparison. Updates of a record with an expiry time
do the same, and an increment logs a sum of the leader's value.

**Fix.** Before it orders such a write, the leader asks a current standby for the record's hash (`RecordChecker`, C9). If that differs, it asks every replica for the record. One that agrees with the leader ends the dispute,
and the write then repairs the standby. A majority of all replicas ([185](185-minority-replaces-healthy-record.md)) replaces the leader's record, and the write builds on theirs. If nothing decides within 1 s, the write is refused. An unconditional replacement or delete
needs no decision. Without a standby, an explicit move and a multi-site write ask another site, since they need one anyway.

| Rejected | Why |
| --- | --- |
| A checksum in the record | An update of an uncached record could no longer skip its disk read, and every stored and wire format would change |
| A hash of the previous record in the mutation | The receivers would notice only after the acknowledgement, and feeds and backups would still get the altered field |
| Always asking another site when no standby is current | An increment or a session's update would cross the WAN, which a cut-off site cannot do |

**Limits.** A write proceeds unchecked if no replica can be asked, or none answers within 400 ms. Refusing it would make a standby's failure stop writes. Memory that changes after the check is not noticed. A copy from a suspect,
for an empty standby or a site that is far behind, is not checked either: `verify` then finds two replicas that differ from the others.

**Cost.** One round trip within the site for those writes, shared by the writes of a key that overlap, and a disk read at the standby if the record is not cached there. In one run on a loaded machine, a sequential `HINCRBY` took 0.9 ms more than an `HSET`, and 0.1 ms more before.
Plain updates, replacements and deletes pay nothing.
Without a standby, explicit moves, multi-site updates and expiries take one more round trip between sites. There are two new peer messages.

**Tests.** `AlteredRecordScenarioTest`: an update, a move with the standby down, an altered standby, and a dispute that no third replica decides.
Its `updateDoesNotSpreadAnAlteredFieldWhileTheStandbyIsDown` is expected to fail. The copy from a suspect has no test.

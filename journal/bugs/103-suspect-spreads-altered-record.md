# 103. A suspect that leads spreads its altered record

State: open

Found by a model tester (history).

**How it showed.** One bit of a password was flipped at the master's leader, with valid checksums, as bad memory would do it. An update of another field with `sites=2`, or a move, then
replaced the password at all three healthy replicas. `verify --repair` passed.

**Cause.** Those mutations carry the leader's whole record, so that a site can apply them without the earlier ones. A receiver stores it without a comparison.

**Why it is open.** No fix was attempted. A receiver cannot tell a changed field from an altered one, since the mutation does not say which fields the client wrote. A hash of the previous record in the mutation would
let it notice, but only after the leader has acknowledged the write, and at the price of a disk read for each uncached record. Prevention needs a checksum that stays with the record in memory and is
verified before the leader builds on it, which changes the record format, the deltas and the copies.

**Avoiding it.** Use ECC memory. When `verify` names a suspect, stop that node or repair it at once.

**Test.** `AlteredRecordScenarioTest.wholeRecordWriteDoesNotSpreadAnAlteredField` is expected to fail.

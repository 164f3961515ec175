# 104. One altered expiry time deletes the record at every replica

State: open

Found by a model tester (operator's tools).

**How it showed.** One bit of a record's expiry time was cleared at one of four replicas, with valid checksums. Within seconds of that replica's becoming the master's leader, all four had a tombstone, and
`verify` passed.

**Cause.** `RecordExpirer` deletes by the leader's copy alone, and the delete is an ordinary mutation.

**Why it is open.** No fix was attempted. A replica that refused the delete would differ from its master, and replicas cannot judge an expiry by their own clocks. It needs the checksum that
[bug 103](103-suspect-spreads-altered-record.md) needs.

**Test.** `AlteredRecordScenarioTest.alteredExpiryTimeDeletesNoRecord` is expected to fail.

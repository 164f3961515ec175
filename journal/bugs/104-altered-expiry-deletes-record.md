# 104. One altered expiry time deletes the record at every replica

State: fixed

Found by a model tester (operator's tools).

**How it showed.** One bit of a record's expiry time was cleared at one of four replicas, with valid checksums. Within seconds of that replica's becoming the master's leader, all four had a tombstone, and
`verify` passed.

**Cause.** `RecordExpirer` deleted by the leader's copy alone, and the delete is an ordinary mutation.

**Fix.** That delete takes the check of [bug 103](103-suspect-spreads-altered-record.md), which has the limits and the cost. A leader that the other replicas outvote repairs its record, and deletes nothing.

**A first attempt failed.** It repaired the record and then resumed the waiting delete, whose only condition was the version. The delete now tests the expiry time again.

**Tests.** `AlteredRecordScenarioTest.alteredExpiryTimeDeletesNoRecord` and `disputedExpiryTimeDeletesNothingAndAllowsAReplacement`.

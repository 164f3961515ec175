# 60. `import --overwrite` skipped a record that had expired between passes

State: fixed

A model tester of the leads found it.

## How it showed

A first pass imported a session with an expiry time, which passed. The last pass had a later time for it, exited 0, and the key stayed absent.

## Cause

`--overwrite` replaces only a record that is marked as imported. The delete of an expired record wrote a tombstone without the mark, like a client's delete.

## Fix

The master's delete of an expired record keeps the mark. The call says that it is an expiry; testing the record's time instead could take a client's delete for one.

A client's delete of the already expired record changes nothing, and so does not protect the key, as with a key that never existed.

## Cost

None. Tombstones that 0.2.0 wrote have no mark, and are still skipped.

## Test

`MigrationTest.overwriteReplacesOnlyRecordsThatNoClientHasWritten`.

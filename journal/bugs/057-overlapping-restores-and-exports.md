# 57. Overlapping restores revived deleted keys, and overlapping exports published a partial file

State: fixed

A model tester of backups found both.

## How it showed

With `restore --resume` beside a running restore, 40,044 deleted keys were present in the opened cluster. Of two exports to one file, the first
exited 0, and the file had 1,024 of 60,000 records.

## Cause

Neither command took a lock. A restore wrote a tombstone as an insert and a later delete, so the cluster could open between the two.

## Fix

A restore locks `restore-N.lock` in the backup's directory. That does not exclude a restore from a copy of the directory, so a restore's delete of a key that
never existed now creates the tombstone in one write. Two runs then write the same records, in whatever order.

An export locks `FILE.lineal-lock`, and deletes it at its end. `watch` had the same gap for its position file, and now locks it likewise.

## Cost

A restored tombstone has the generation's first version instead of its second.

## Tests

`RestoreFaultTest.passesKeepMastersAndOpenOnlySitesThatHaveEveryRecord`, `BulkExporterTest.refusesSecondExportToAFileThatIsBeingWritten`.
With a tombstone restored in two writes again, the first fails on the tombstone's version.

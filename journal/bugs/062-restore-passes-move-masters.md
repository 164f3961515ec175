# 62. Later passes of a restore moved records to the restoring site

State: fixed

A model tester of backups found it.

## How it showed

After three passes that connected to the west, 40 of 40 records of the east had another master.

## Cause

A later pass sent its updates with an automatic master, and three consecutive writes from one site move a record there.

## Fix

Every write of a restore names the master that the record had in the old cluster.

A lead pointed to a second way to lose the master: site names came from the last increment's manifest only, so a restore to a time before a site's removal
could not name that site. They now come from the whole chain.

A model tester of this fix found that `--resume` then failed for good after a takeover, because its updates named the lost site. Only active sites are chosen now.

## Cost

A later pass fails while the master site of one of its records is drained, as a first pass always did.

Updates of later passes load their record at the master, as any write that names a master does.

## Tests

`RestoreFaultTest.passesKeepMastersAndOpenOnlySitesThatHaveEveryRecord`, `RestorePointTest.namesASiteThatWasRemovedWithinTheChain`, `RestorePassTest`.
`RestorePassTest` fails if inactive sites may be chosen.

# 53. `restore --resume` skipped an increment whose number had been used before

State: fixed

A model tester of backups found it.

## How it showed

After `restore --keep-closed`, an applied increment was deleted. The next backup took its number. `restore --resume` took that one for
applied, exited 0, and opened the cluster without its writes.

## Cause

The note named increments only by number, and a backup's number is one above the highest in its directory.

## Fix

The note has a digest of the end position beside each number, for applied increments and for an interrupted pass. A mismatch refuses the resume.

A note of 0.2.0 has no digest. File times could tell a replaced increment, but do not survive a copy of the directory. So the first pass after
an upgrade applies the whole chain again. That gives the right records whichever increment the number stood for, and unchanged records take no version.

The note is now replaced atomically. It was created and appended to in place, so a full disk left an empty note that blocked both a new restore and `--resume`.

## Cost

One pass after an upgrade reads the whole backup.

## Tests

`RestoreFaultTest.passesKeepMastersAndOpenOnlySitesThatHaveEveryRecord`. `RestoreUpgradeTest` resumes a restore of 0.2.0 whose increment was replaced.

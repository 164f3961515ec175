# 63. A full backup kept a deleted value, and an interrupted restore left plain records behind

State: fixed

Model testers of backups and of the leads found these.

## How it showed

A full backup at one site, begun during a short cut, exited 0 and held a value that the other site had deleted before. After SIGTERM and a
finished `--resume`, the temporary directory still had 4,272 passwords.

## Cause

The backup began its snapshot at once, and waited for other sites' writes only at its end. Nothing deleted the temporary files at a signal, and the next run used a new directory.

## Fix

A full backup first waits until its site has every write before its start. If that times out, the backup proceeds, because an incomplete backup is better
than none. If the writes then arrive during the copy, it would exit 0 with the old values, so it discards the copy and takes another.

`ScratchDirectory` deletes its files in a shutdown hook. It holds a lock, and a later restore deletes each directory of the same user whose lock is free, which covers SIGKILL and power loss.

## Cost

A full backup starts one round trip later, and 10 s later if a site is unreachable. Directories that 0.2.0 left have no lock, and are not deleted.

## Tests

`RestoreFaultTest.fullBackupHasNoValueThatAnotherSiteDeletedBeforeItsStart`, `BucketsTest`.
Without the shutdown hook and the deletion of stale directories, both cases of `splitsWithinTheDescriptorLimitAndLeavesNoFileAfterASignal` fail.

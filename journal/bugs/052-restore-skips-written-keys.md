# 52. `restore` exited 0 without the keys that a client had written

State: fixed

Model testers of backups and of the leads found it, in three forms.

## How it showed

A client wrote one field of a key into the new cluster: while `restore` verified the checksums, between a failed attempt and its
`--resume`, or at a site that was cut off. `restore` exited 0, and the key lacked its backed-up password (8 of 12 keys in the third form).

## Cause

`Restore` scanned only the connected site, once, before the checksums. `--resume` did not check at all. Each record was then an
insert whose failed condition was ignored, because that is also what a repeated write gets.

## Fix

1. A write that changes nothing tests the identity's rights, so that an attempt cannot close a cluster that it cannot fill.
2. Emptiness is read from a snapshot through `BoundedFeed`, which ends only after every site's acknowledged writes. A silent site refuses
   the restore while the cluster is still open. The check runs before and after the checksums, and the note keeps its cursors.
3. Once every site has logged the start, `restore` asks each where its log ends; a closed cluster now answers that one pull. An end beyond
   the noted cursors means that something was written. `restore` then notes the refusal, opens the cluster again, and exits 1.
   Comparing cursors needs no reads of a closed cluster, and `--resume` can repeat it after a crash.
   A master also refuses a client's write that was forwarded or waiting when it logged the start, so no such write follows that end.
4. `--resume` of an attempt that never closed the cluster starts from the beginning, with all checks.
5. A failed insert condition fails a first pass, unless an earlier attempt of that write had an unknown outcome. A resumed pass writes
   unconditionally, and the master takes no version for a record that it already has with that content.

A model tester of the first version found two faults. It lacked the master's refusal in step 3: a write that was forwarded over a slow link was ordered six seconds after the closing, and
replaced a restored record. And it took any mutation for a client's, so a restore from a copy of the backup that had been interrupted before the closing opened a cluster that another restore kept
closed. The second version reopened only a cluster that it had closed itself, which it learned from a status request directly before its command, and noted.
If it was killed between that command and the note, and a client had written in that same moment, the cluster stayed closed. Noting the intention first only moves the window: `--resume` cannot tell whether the command was sent.

So the cluster now knows. The stored phase has a further value, `CLOSING`, in which no restore has written. A restore compares the cursors in that phase, and writes only once every site has logged `STARTED`.
A mutation that any run sees while the phase is `CLOSING` is a client's, whoever closed the cluster, so the note needs no owner.

A rebuild between the last check and the comparison raises a cursor, and so counts as a write. That is kept, because the rebuild hides whether a client wrote at that site; nothing is lost, and the message names both causes.

## Cost

A cluster that was written to in the moment before it closed takes no further restore. A restore takes one more round of all sites. The new phase is in version 5 of entries, checkpoints and messages. The note has new lines; 0.2.0 refuses to resume it.
A restore that 0.2.0 began is resumed with unconditional writes, so the backup's keys are right, but nothing can show any more whether a
client had added other keys before it closed. A resumed pass now loads each record at its master to compare it.

## Tests

`RestoreFaultTest.refusesClusterThatAClientWritesToAndLeavesItOpen`, `RestoreUpgradeTest`,
`RestoreFaultTest.resumeOpensAClusterThatAClientWroteToJustBeforeTheKilledRestoreClosedIt`,
`RestoreScenarioTest.masterRefusesWriteThatAnOpenSiteForwardsAfterItsStartOfARestore`.

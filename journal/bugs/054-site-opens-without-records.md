# 54. A site opened before it had the restored records

State: fixed

A model tester of the leads found it.

## How it showed

With one link limited to 100 KB/s, `restore --resume` exited 0, and a third site returned the old password for 20 of 20 keys, for 14 s.
A minimum version from the old cluster does not protect a reader, because every version of the new generation is higher.

## Cause

The phase travels in statuses, which overtake the streams. `RestoreAdmin.finishRestore` waited only for the phase.

## Fix

After its last write, `restore` asks every site where its log ends, and waits until each leader of the connected site has applied that end
and awaits no other site. A closed leader now awaits each site whose cursor is behind its own. A pass with `--keep-closed` waits too, so
"applied" in the note means applied everywhere. The wait has no limit while all sites are reachable, and prints the sites that are behind.

A rebuild or takeover during a pass can lose acknowledged writes of that pass. `restore` compares the incarnations in the ends before and
after, and fails if they differ. No test covers that branch on real processes.

## Cost

A pass lasts until the slowest site has its records.

## Tests

`RestoreFaultTest.passesKeepMastersAndOpenOnlySitesThatHaveEveryRecord` compares both sites' cursors at the moment of the command to open.
`RestoreScenarioTest.closedSiteAwaitsTheSiteThatLacksAMutation`.

# 58. A generation was used twice from two backup directories

State: partly fixed; the rest is a limit

The documents stated this limit, and a model tester of the journal showed it.

## How it showed

`week-02` was restored into generation 1, and later `week-01` into generation 1 of another cluster. Version 1000000000001 then had two contents, and a
condition on the first one committed.

## Cause

Only the notes in the restored directory counted, although the documents advise a new directory from time to time.

## Fix

`UsedGenerations` also reads the directories beside the backup's, and beside the target of its symbolic links. It counts those of the same lineage: a backup of the same
cluster, or one that the notes connect to it through any number of restores. Backups of unrelated clusters do not count. The check is repeated after the note is written,
so that of two simultaneous restores at least one sees the other.

A model tester of that fix saw by reading that one unreadable note, such as another user's, hid its whole directory. The note's name now counts; `countsANeighborWhoseNoteIsUnreadable` failed before.

## What no fix can remove

Take two copies of a backup on two machines, and two new clusters with `restore.generation = 1`. Each restore has exactly the inputs that it would have if it were the only one, so
it cannot be refused without refusing the only one too. The clusters that could know of each other may both be gone. Only versions that the operator does not choose would
help: a random or clock-based offset within the generation. That would break the promise that generation g starts at g × 10^12 + 1, and make a collision unlikely, not impossible.

The same holds if the directory with the note has been deleted. Three ways to narrow the rest were rejected by reasoning:

| Option | Why not |
| --- | --- |
| A list of restores in the user's home directory | It covers one user on one machine, and a restore after a disaster often runs on a new one. It also makes a command's result depend on a file that no backup shows |
| A search of further directories | Any depth misses a mount or another machine, and a restore would read unrelated trees |
| A note in the old cluster | It is usually gone, and a restore has no address of it |

## Cost

A drill that restores each week's directory into generation 1 now needs a new generation each time, as two drills from one directory already did.

## Tests

`UsedGenerationsTest`, whose last test is expected to fail for a directory elsewhere; `RestoreFaultTest`.

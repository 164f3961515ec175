# 109. A restore that found the backup's disk full used up the generation

State: fixed

A model tester of the operator's tools found it.

## How it showed

`restore` failed with "No space left on device" before it wrote to the cluster. With space again, both `restore` and `--resume` were refused.

## Cause

The note was created in place and left empty. Its name marked the generation as used, and its content named no restore.

## Fix

The note is written to another file and renamed; see [bug 53](053-resume-skips-renumbered-increment.md). An empty note that 0.2.0 left still counts, because nothing shows that it is no truncated one.

## Cost

None.

## Test

`RestorePointTest.noteThatFindsTheDiskFullDoesNotUseUpTheGeneration`.

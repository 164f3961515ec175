# 107. With a backup of 0.1.0, `restore --resume --time T` kept writes from after T

State: fixed

A model tester of the operator's tools found it.

## How it showed

Increment 2 was taken with 0.1.0 while a site was down, so its range of times ended before its last write. After `restore --increment 2 --keep-closed`, a last pass to a time
before that write exited 0, and opened the cluster with it.

## Cause

`RestorePoint.skipIncrements` refuses a time before the applied increment's end. A manifest of format 2 has no end, which read as 0.

## Fix

For such an increment, the end is the latest time of any event in the applied increments.

## Cost

A last pass with `--time` after an increment of 0.1.0 reads the applied increments again.

## Test

`RestorePointTest.refusesTimeBeforeAWriteOfAnAppliedIncrementOfFormat2`.

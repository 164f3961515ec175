# 64. One unreadable increment failed every later backup

State: fixed

A model tester of the leads found it.

## How it showed

With EIO in an old increment, each later backup exited 1 with "Input/output error", and named no file.

## Cause

Only a missing file or a wrong checksum counted as damage, after which the next increment is a full one.

## Fix

Any failure to read an event file, a manifest or `SHA256SUMS` counts as damage, and names the file. Nothing is deleted.

## Cost

A transient read error causes a full increment.

## Test

`RestorePointTest.reportsUnreadableFileAsDamage`.

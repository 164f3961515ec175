# 12. A kill during a start, or `chown -R`, makes a disk count as a copy

State: fixed

Model testers found it, one from public reports and one of the queue.

## How it showed

With one queue node down, another was killed during its start, or stopped and given to `chown -R`. It then counted as `COPIED`, and
waited for the dead node.

## Cause

A start replaced two markers, and only then the stamp with their inode numbers and change times. `chown` alters the change time too.

## Fix

`DiskStamp` first writes a stamp that accepts both the old and the new markers. It can describe the new ones before their rename, by
inode number, birth time and modification time. A clean stop replaces the markers again and keeps that description, which `chown` does not alter.

After a crash, `chown -R` still makes the disk `COPIED`. That is deliberate. A backup of the running node that `cp -a` writes back in
place also changes nothing but the change time, and taking it for the original could lose writes. The same holds on a file system without birth times.

## Rejected

Keeping the markers from one start to the next has no window, but would hide an older backup that `rsync` restores in place.

## Cost

A start and a stop each take a few more syncs. The stamp of a stopped node has lines that 0.2.0 does not know, and takes for those of a copy.

## Tests

`InterruptedStartTest`, and `MetadataFaultTest.changedPermissionsOfAStoppedNodeDoNotMakeItACopy`.

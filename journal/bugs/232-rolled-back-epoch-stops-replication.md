# 232. A partition whose disk copies lack only epochs never replicates again

State: fixed

Found by a model tester (operator's tools), who tried to break the fix of [bug 102](102-site-on-earlier-disk-copies.md).

## How it showed

`east` started on earlier copies of its disks, and was rebuilt as documented. Only the partition with a lost write was `LOST`. The other was ready, but received nothing from `west` for as long as the tester waited.

## Cause

The copies' log had a lower epoch than the one that `west`'s leader remembered, so `RemoteSite.update` dropped every status as outdated.

## Fix

After 10 s without an accepted status, a leader accepts any. That is safe because a new leader remembers no epoch either, so the protocol already tolerates the status of a replaced leader.

Declaring such a partition `LOST` was the alternative. It needs the epoch in two more messages, and a rebuild although no write is missing.

## Cost

None was measured. No format changes.

## Test

`RolledBackSiteTest.siteWhoseCopiesLackOnlyEpochsReplicatesAgain`, which timed out before the fix.

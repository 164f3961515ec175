# 108. A full backup had keys that were purged before it began

State: fixed

A model tester of the operator's tools found it.

## How it showed

Twenty deleted keys read as absent at version 0. A full backup that started afterwards had up to 18 of their names.

## Cause

A read hides a tombstone from its master's release on. A scan keeps it until the purge's round has ended, because copies between replicas need it, and a feed's snapshot used that scan unfiltered.

## Fix

`FeedSource` leaves out of a snapshot what a read would hide. No consumer loses a delete by that: one whose position precedes a released tombstone is refused (G9).

## Cost

None.

## Test

`PurgeScenarioTest.snapshotHasNoKeyThatReadsAsPurged`.

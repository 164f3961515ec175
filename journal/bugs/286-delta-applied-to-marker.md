# 286. A replay applies a delta to the marker of a purged record

State: fixed

Found in the simulator by a model tester (test coverage), who wrote the missing test of G6 for [bug 100](100-gaps-in-test-coverage.md). It was not run on real processes.

**How it showed.** A sweep replaces a record by a marker, and the replica crashes before its next checkpoint. Its replay throws `ArrayIndexOutOfBoundsException` at a delta of that key.

**Cause.** The fix of [bug 19](019-write-to-altered-version.md) applies a mutation whatever its version, if the stored record is its predecessor (`PartitionState.followsAlteredVersion`).
A marker has origin 0, and the number of its round as its sequence. So the marker of round n looks like mutation n of site 0, and a delta that follows that mutation is applied to a header without fields.

**Fix.** `followsAlteredVersion` ignores a marker, and so does `isSuperseded`, which made the same comparison. It has no cost.

**Test.** `PurgeOldDiskScenarioTest.replayDoesNotTakeAMarkerForThePredecessorOfADelta`.

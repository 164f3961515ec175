# 190. A feed's snapshot omits a tombstone whose next version it delivers

State: fixed

Found by seed 482 of the simulator, after an unrelated change had shifted its random draws. A consumer got version 10 of a key, and no version 9.

**Cause.** A scan had read the tombstone. Before its page arrived, the master wrote the key again, and then released its tombstones (G3). `FeedSource.excludePurged` judged the old page by the new state, and dropped the tombstone.
The write was a whole record, so the consumer's contents were right, but the versions had a gap.

**Fix.** It judges by the state from before the scan. That costs nothing.

**Test.** `PurgeScenarioTest.snapshotKeepsATombstoneThatIsOverwrittenAndReleasedDuringItsScan`.

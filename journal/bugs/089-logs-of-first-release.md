# 89. Logs of 0.1.0 let a rebuild reuse versions, or revive a purged key

State: open

Inferred in [the entry on salvage](../salvage.md), and shown twice each on real processes by a model tester of histories.

- A record moves on 0.1.0. After the upgrade its master is taken over, the successor is destroyed, and the third site loses its storage disks. The rebuild issues four acknowledged versions again.
- A key is deleted on 0.1.0, and purged after the upgrade. After the same losses, `LATEST` returns it.

Both need a log that is still untrimmed, and imports that 0.1.0 had checkpointed.

**Cause.** 0.1.0 logged other sites' moves and tombstones by reference. `StreamFinalizer.areMovesReplicated`, `Rebuilder.getVersionIncrease` and `SalvagePolicy.mayHavePurgedRecords` assume that the log has them in full.

**No fix was attempted yet.** Nobody has run the other two inferred parts: the 0.1.0 client can call a write failed that commits, and nothing stops one key's writes from leaving their generation.

**Test.** `OldLogScenarioTest.rebuiltSuccessorReusesNoVersionAfterAMoveByReference` is expected to fail: the rebuild discards the move, after which the versions are reused. With the move logged in full it passes. The revival has no test.

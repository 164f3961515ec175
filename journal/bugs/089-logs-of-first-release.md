# 89. Logs of 0.1.0 let a rebuild reuse versions, or revive a purged key

State: fixed

Inferred in [the entry on salvage](../salvage.md), and shown twice each on real processes by a model tester of histories.

- A record moves on 0.1.0. After the upgrade its master is taken over, the successor is destroyed, and the third site loses its storage disks. The rebuild issued four acknowledged versions again.
- A key is deleted on 0.1.0, and purged after the upgrade. After the same losses, `LATEST` returned it.

Both need a log that is still untrimmed, and imports that 0.1.0 had checkpointed.

## Cause

0.1.0 logged other sites' moves and tombstones by reference. `StreamFinalizer.areMovesReplicated`, `Rebuilder.getVersionIncrease` and `SalvagePolicy.mayHavePurgedRecords` assume that the log has them in full.

## Fix

While a log's first entry is of 0.1.0, each leader logs a copy of every record that another site has changed since that entry (`ReferenceRelogger`, B12). A replay then has the moves and the tombstones.
Until the copies have committed, the site prepares no purge and holds up the end of a takeover.

My first version had only the copies, and its test failed: the key had been purged before the upgrade, as 0.2.0 can do on such a log, so no tombstone was left to copy. If a purge has started, the leader now also logs sweeps (G6).
Nothing waits for those, because an incomplete leader cannot list the keys, and may need a takeover to become complete.

| Other option | Why not |
| --- | --- |
| Trim the old entries | In both scripts that log is the only copy left |
| Raise a rebuild's versions above all earlier losses | A later takeover would raise too little, and skipping incarnations uses up the generation. It does nothing for the purged key |
| Salvage without the records below the purge horizon | It cannot tell a purged record from a live one |

**Cost.** After an upgrade from 0.1.0, each change of the leader scans the key index and logs those records again, until the old entries are trimmed. No format changes.

**Tests.** `OldLogScenarioTest`, on a simulated log in the format of 0.1.0.

My first version read the log's first entry at each change of the leader. That extra read changed the simulator's random draws, and nine scripted tests then failed by their timing. It now takes the entry that the trimmer reads anyway.

## A key that leaves its generation

From reading: nothing bounded one key's versions, so after 10^12 writes, or half as many and the largest rebuilds, they entered the next generation, whose restore would use them again.
The master now refuses a client's write with `TOO_LARGE` once the version is 4 × 10^11 above the first version. Deletes and the system's own moves go on. At 22,000 writes/s to one key that takes 210 days.
The test is `VersionLimitScenarioTest`, which sets the version on the disk.

## The client of 0.1.0

It takes a failed condition on version 0 as definite, which is wrong if another of its attempts is in flight while the key's tombstone is released. That code is in the old client, so the remedy is the current one. Nobody has run that case.

# 90. Rebuilds and takeovers that never end

State: partly fixed

Forced simulator seeds found these cases ([salvage](../salvage.md#limits)). None was run on real processes.

| Case | State |
| --- | --- |
| The only older site is destroyed while two are added | Fixed: the rebuild is refused at once. `StalledRecoveryScenarioTest.rebuildIsRefusedIfTheOnlyOlderSiteIsLostWhileTwoAreAdded` |
| By reference, a takeover's merge does not salvage | Fixed. `StalledRecoveryScenarioTest.takeoverEndsIfTheDisksOfAllSurvivorsAreOlderThanAPurge` |
| A lone site cannot drop two added sites that are lost | Fixed. `StalledRecoveryScenarioTest.loneSiteDropsTwoAddedSitesThatAreLost` and `loneSiteAddsTwoSitesThatAreOrderedAtOnce` |
| By reference, a cluster's last site stays incomplete | Fixed. `StalledRecoveryScenarioTest.loneSiteThatHasLostTheImportsOfRemovedSitesBecomesReadable` |
| By reference, a site on old disks stays `EXPORTING`, because all other sites have lost its imports | Open for logs of earlier releases. `StalledRecoveryScenarioTest.rebuildFromOldDisksEndsIfAllOtherSitesHaveLostTheirImports` is expected to fail |
| By reference, a takeover ends, but the survivors stay incomplete, because all have lost imports of a removed site | Open for logs of earlier releases. Forced seed 9210008 showed it once, and a rebuild would give those imports up (B11). `StalledRecoveryScenarioTest.survivorsThatHaveLostTheImportsOfARemovedSiteBecomeReadable` is expected to fail |
| Forced seed 8201985 never ends | Not reproduced: a seed names the same run only at one commit |

No node logs imports by reference any more ([bug 88](088-imports-by-reference-lose-writes.md)). The open rows therefore need a log that an earlier release wrote by reference, and that is still untrimmed when the storage disks of every site are lost.

I built and ran one fix for each in the simulator, and kept neither, since both turn a stall into lost data:

- **Ending the export** once all other sites are incomplete, and letting the old disks salvage. The rebuild ended, but the checker reported `logged write lost`: its lost range began at sequence 0, although the site's log was intact (S8).
  The other sites cannot import the log's end without its trimmed start. Emptying the site and rebuilding it gives up the same writes, but by the operator's decision.
- **Raising the survivors' cursors** past the removed site's references, as a lone site does. That passed the test above. With two keys that the removed site had inserted for other masters, the survivors became readable, and never converged.
  Such an insert is logged in full only at its master. A merge between the survivors would still miss those of the site that was taken over, and only a rebuild reports such a loss.

## Two added sites

Site 0 stayed `LOST`, and awaited both added sites, which stayed `COPYING` and awaited it.

**Cause.** `MembershipExchange.listUnavailableSites` accepts a site that is being added only beside one that has served. That is right, since no complete copy is left, but nothing said so, and `site rebuild` waited for an hour.

**Fix.** The partition reports the new state `SOURCELESS`, and the command fails at once: recover the disks, or restore a backup. Nothing is deleted.

The test used to expect `SERVING`. In its script neither added site has a record, so that would have served an empty cluster as the rebuilt one. I also did not rebuild from a partial copy.
Such a site may have a record whose delete was purged, or one that names a removed site, and its log refers to nothing that it lacks, so the rebuild could not report what is missing.

## The takeover

Both survivors restart with empty disks after a purge, and the site that has their imports is lost. The takeover stays in `FENCED`, and the finalizer is not readable, since its cursor is below the purge's end.
A rebuild salvages in that state, but a takeover does not. Without the delete, and so without a purge, the same script ends its takeover.

**Fix.** If no survivor can supply sweeps, and every replica has followed its leader for 10 s, the finalizer merges without them, as a rebuild does (B11). It needs none: it has replayed its whole log, which has every tombstone in full (B10).
The merge raises its cursor past the purge, so it can then sweep the other survivors. The simulator's checker took the purged delete for lost, because it lies in the lost range and is not reissued; it now requires that key to stay absent.

## A lone site and two lost additions

**Cause.** One site is no majority against two. The two may have begun to serve behind a cut, and may have taken the first one over, so allowing that takeover would be unsafe.

**Fix.** A site admits a further one only while fewer are being added than have served. The older sites then win at least the tie (K1). `site add` repeats its order, so a second command waits for the first.
A handshake before a new site serves would also do, but needs a new phase in the membership, and leaves the same state for one round trip.

**Cost.** A cluster of one site adds its second and third one after the other.

## The last site

**Cause.** After the other sites' removal, replicas on empty disks replayed references that nobody could resolve. They stayed incomplete, and so unreadable for scans, feeds and reads at a standby.

**Fix.** The drains have moved every record to this site, and such a move is logged in full (B3). So the leader raises its cursor past the references (`LoneSiteSalvage`), and loses nothing.
It still waits if the log has entries of 0.1.0 and a purge has started, since a purged record could then return.

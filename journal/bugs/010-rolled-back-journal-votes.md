# 10. A rolled-back journal votes

State: partly fixed

The journal of 0.2.0 described it, and a model tester showed it on the real programs.

**How it showed.** Two nodes acknowledged 20 writes while the third was down. The site was killed, and one holder's segments returned to their
earlier contents. That node and the third formed a majority, and all 20 writes were lost.

**Cause.** A journal that ends early looks like one that was never written further. Peers remembered a node's progress, but only in memory.

**Fix.** There are now three witnesses.

| Witness | Catches |
| --- | --- |
| `journal/progress`, overwritten after each batch's sync and before its acknowledgement | Lost or rolled-back segment writes, a deleted newest segment, a corrupt last batch |
| `peer-progress`, in which each node stores what it saw of its peers, with their disk IDs | A rollback of a whole disk, also after a restart of the site |
| The position that the opening replica has applied. `PartitionLedgers` refuses to end a ledger before it | A rollback that no reachable queue node saw. The opening is repeated until the other holder is back |

Neither file is synced. Both hold lower bounds, so an old value is safe, and a sync would double the cost of an append. An observation counts only for the
disk that it was made of; before, a peer could take a new disk's low progress for a rollback.

**What stays.** A snapshot of the whole disk is restored, the entry's other holder is down, the third node was down when the entry was
written, and the replica that opens the log has not applied it. Every reachable disk is then as if the site had crashed at the time of the
snapshot, and had lost one disk. The brief requires the site to serve in that state, so no rule of the queue nodes can tell the two apart. Only a synchronous record on a further
machine could, which is a larger write quorum. A deleted segment other than the newest also leaves no local evidence.

**Cost.** One `pwrite` to the page cache for each batch. A site with one queue node now stops at a corrupt last batch, as at any other, instead of dropping it.

**Tests.** `LedgerStoreTest.reportsARolledBackSegmentAsDamage` and `reportsACorruptLastBatchThatWasSyncedAsDamage`; `DiskFaultTest.learnsOfARollbackInPlaceFromAPeer`,
which now restarts the peer, and `refusesToEndALedgerBeforeAnAppliedPosition`. `DiskFaultTest.keepsEntriesThatOnlyANodeThatIsDownHasSeen` is expected to fail.
`dropsATornLastBatchAndContinuesInItsPlace` used to corrupt an acknowledged batch and expect no damage; it now tears one whose progress was not recorded.

# 10. A rolled-back journal votes

State: partly fixed

The journal of 0.2.0 described it, and a model tester showed it on the real programs.

**How it showed.** Two nodes acknowledged 20 writes while the third was down. The site was killed, and one holder's segments returned to their
earlier contents. That node and the third formed a majority, and all 20 writes were lost.

**Cause.** A journal that ends early looks like one that was never written further. Peers remembered a node's progress, but only in memory.

**Fix.** There are now four witnesses.

| Witness | Catches |
| --- | --- |
| `journal/progress`, overwritten after each batch's sync and before its acknowledgement | Lost or rolled-back segment writes, a deleted newest segment, a corrupt last batch |
| `peer-progress`, in which each node stores what it saw of its peers, with their disk IDs | A rollback of a whole disk, also after a restart of the site |
| The position that the opening replica has applied. `PartitionLedgers` refuses to end a ledger before it | A rollback that no reachable queue node saw. The opening is repeated until the other holder is back |
| `committed-positions` on each storage node: the highest position of each log that it has committed or applied | The same, after the storage nodes have restarted too. They replay from a checkpoint, and so forgot their position |

Neither file of the queue nodes is synced. Both hold lower bounds, so an old value is safe, and a sync would double the cost of an append. An observation counts only for the
disk that it was made of; before, a peer could take a new disk's low progress for a rollback.

**The fourth witness.** With the first three, a kill of the site and a rollback of one whole disk still lost 20 of 20 writes on separate processes. A write to the file before each acknowledgement would be exact, but
a hung disk would then block the shard. So a thread writes it every 50 ms and syncs it every second. Any one recorded entry beyond the recovered end stops the opening, and the returning node then supplies all of them.

**What stays.** All of these must coincide: a whole disk returns to a snapshot, the entry's other holder is down, the third node was down when the entry was
written, and the storage node that opens the log has no record beyond the snapshot. It has none if it was down too or has a new disk, or if the lost entries are from its last 50 ms (250 ms at a standby).
That node and every queue node that it reaches are then exactly as if the site had crashed at the time of the snapshot, and had lost one queue node and one storage node. The brief requires the site to serve in that state.

Two witnesses remain that the opening does not ask. Waiting for the other replica would end failovers, and waiting for other sites would stop a site that is cut off. Asking them with a timeout would narrow the
case further, and delay every failover by that timeout; it was not built. Another site that has a lost write does stop the site afterwards, and a rebuild restores the write ([bug 102](102-site-on-earlier-disk-copies.md)).
A deleted segment other than the newest also leaves no local evidence.

**Cost.** One `pwrite` to the page cache for each batch, and one fsync a second on a busy storage node. A site with one queue node now stops at a corrupt last batch, as at any other, instead of dropping it.
A site whose queue has really lost entries now stays down until it is rebuilt, where it used to go on without them.

**Tests.** `LedgerStoreTest.reportsARolledBackSegmentAsDamage` and `reportsACorruptLastBatchThatWasSyncedAsDamage`; `DiskFaultTest.learnsOfARollbackInPlaceFromAPeer`,
which now restarts the peer, `refusesToEndALedgerBeforeAnAppliedPosition` and `restartedWriterRefusesToEndALedgerBeforeItsLastCommit`. `DiskFaultTest.keepsEntriesThatOnlyANodeThatIsDownHasSeen` is expected to fail; its opener is now a new node, because the writer has become a witness.
`dropsATornLastBatchAndContinuesInItsPlace` used to corrupt an acknowledged batch and expect no damage; it now tears one whose progress was not recorded.

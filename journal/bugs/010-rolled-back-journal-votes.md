# 10. A rolled-back journal votes

State: partly fixed; the rest is a limit

The journal of 0.2.0 described it, and a model tester showed it on the real programs.

**How it showed.** Two nodes acknowledged 20 writes while the third was down. The site was killed, and one holder's segments returned to their
earlier contents. That node and the third formed a majority, and all 20 writes were lost.

**Cause.** A journal that ends early looks like one that was never written further. Peers remembered a node's progress, but only in memory.

**Fix.** There are now five witnesses.

| Witness | Catches |
| --- | --- |
| `journal/progress`, overwritten after each batch's sync and before its acknowledgement | Lost or rolled-back segment writes, a deleted newest segment, a corrupt last batch |
| `peer-progress`, in which each node stores what it saw of its peers, with their disk IDs | A rollback of a whole disk, also after a restart of the site |
| The position that the opening replica has applied. `PartitionLedgers` refuses to end a ledger before it | A rollback that no reachable queue node saw. The opening is repeated until the other holder is back |
| `committed-positions` on each storage node: the highest position of each log that it has committed or applied | The same, after the storage nodes have restarted too. They replay from a checkpoint, and so forgot their position |
| The `committed-positions` of the site's other storage nodes | The same, if the node that opens the log never saw the entries |

Neither file of the queue nodes is synced. Both hold lower bounds, so an old value is safe, and a sync would double the cost of an append. An observation counts only for the
disk that it was made of; before, a peer could take a new disk's low progress for a rollback.

**The fourth witness.** With the first three, a kill of the site and a rollback of one whole disk still lost 20 of 20 writes on separate processes. A write to the file before each acknowledgement would be exact, but
a hung disk would then block the shard. So a thread writes it every 50 ms and syncs it every second. Any one recorded entry beyond the recovered end stops the opening, and the returning node then supplies all of them.

**The fifth witness.** A storage node that was down during the writes still opened the log, although the former leader was up and refused to: 20 of 20 writes were lost on separate processes.
Asking the other nodes at each opening would delay every failover. Instead, each storage node sends its positions to the others every 100 ms, and they record them as their own. A node that starts waits for the positions
of all members before it starts its replicas, for at most 3 s.

**What stays.** All of these must coincide: a whole disk returns to a snapshot, the entry's other holder is down, the third node was down when the entry was
written, and no storage node that is up has a record beyond the snapshot. A node has none if it was down too or has a new disk, or if the lost entries are from the last 50 ms before a crash (150 ms if the leader stays down).
Every node that is up is then exactly as if the site had crashed at the time of the snapshot, and had lost one queue node and one storage node. The specification requires the site to serve in that state, so no fix is possible.
A storage node that is slower to start than those 3 s cannot be told from a dead one.

Other sites are not asked, because a site that is cut off must serve. One that has a lost write stops the site afterwards, and a rebuild restores the write ([bug 102](102-site-on-earlier-disk-copies.md)).
A deleted segment other than the newest also leaves no local evidence.

**Cost.** One `pwrite` to the page cache for each batch, and one fsync a second on a busy storage node. A site with one queue node now stops at a corrupt last batch, as at any other, instead of dropping it.
A site whose queue has really lost entries now stays down until it is rebuilt, where it used to go on without them.
A storage node that starts while another is down serves 3 s later. `node_message` 3 has the positions, at 12 bytes for each partition.

**Tests.** `LedgerStoreTest.reportsARolledBackSegmentAsDamage` and `reportsACorruptLastBatchThatWasSyncedAsDamage`; `DiskFaultTest.learnsOfARollbackInPlaceFromAPeer`,
which now restarts the peer, `refusesToEndALedgerBeforeAnAppliedPosition` and `restartedWriterRefusesToEndALedgerBeforeItsLastCommit`. `refusesToEndALedgerBeforeThePositionOfAnotherStorageNode` and `PositionExchangeTest` cover the fifth.
`DiskFaultTest.keepsEntriesThatOnlyANodeThatIsDownHasSeen` is expected to fail: the only storage node that saw the entries is stopped.
`dropsATornLastBatchAndContinuesInItsPlace` used to corrupt an acknowledged batch and expect no damage; it now tears one whose progress was not recorded.

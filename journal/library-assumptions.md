# Our assumptions against the libraries' sources

A model that had written none of the code listed what it assumes of each library, and read the library's
source at our version: BookKeeper 4.18.2, ZooKeeper 3.9.5, RocksDB 9.9.3 and Netty 4.2.21. The source jars of
`netty-handler` and `netty-codec-base` were not available, and that of `netty-common` was not read; rows
marked † rest on the API's documented behaviour and on our tests.

Both serious faults were in BookKeeper's client. Each came from a decision in [queue-choice.md](queue-choice.md)
that the code stated in a comment and did not enforce.

## Refuted

### A ledger's ensemble never changes

`delayEnsembleChange` only delays. Once an add cannot reach its ack quorum, `PendingAddOp.writeComplete` calls
`handleBookieFailure`, which asks the placement policy for replacements and stores the new ensemble through the
ledger manager. Ours accepted every write and stored nothing. That was harmless while an ensemble was all of
a site's nodes, because the policy found no replacement. Ensembles of three among four or more nodes came later.

A leader that reached one node of its ensemble and any other node then went on committing. A standby that
reached the other two fenced them, ended the ledger and led too. The first leader's acknowledged writes were
lost, and versions reused. No check had cut a site of four queue nodes in two, and the simulator has its own log.

| Option | Verdict |
| --- | --- |
| `maxAllowedEnsembleChanges = 0` | Covers the writer only. `ReadOnlyLedgerHandle` replaces bookies during a recovery without reading it |
| The feature `disable_ensemble_change` | The same gap, and the writer resends to the dead bookies without a pause |
| Refuse the change in the ledger manager | A recovery stores its new ensembles only at its end, after it has counted their acknowledgements. Failing there would do, but late |
| Register no bookie | A ledger cannot be created then: the ack quorum must be positive |
| A placement policy that never replaces | Chosen: both paths go through it. It also removed the dummy ensemble with which ledgers were created |

`QueueNodeTest.commitsNothingOnANodeOutsideTheEnsemble` fails on the earlier code: the append commits with two
of three nodes stopped.

### An epoch can write one ledger for ever

`RoundRobinDistributionSchedule.getWriteSetBookieIndex` is `(int) (entryId + index) % ensembleSize`. The cast
comes first, so near entry 2^31 the index is negative. With three nodes, entry 2^31 - 2 is sent to two of them
and then throws. Every recovery reads that entry, adds it again and throws in the same place, so by my reading the
partition could never be opened again. That is 99 days without a failover at 250 entries/s.

A writer now asks for a new epoch after 2^30 entries, through the handover that already moves logs (Q1).
`QueueLogTest.needsANewEpochOnceItsLedgerIsFull` uses a limit of 2. The overflow itself was not run.

### Smaller ones

| Assumption | Source | Fix |
| --- | --- | --- |
| Netty resolves a host name without blocking† | The default resolver calls `InetAddress.getByName` on the event loop. Peer links avoided it; the Java client did not, so one slow name delayed the requests to all nodes | `HostResolver`, `HostResolverTest` |
| An exception in a scheduled task is logged† | It goes only to the task's future. One in a connection's tick would have silently ended its silence detection | `Shard.runAfter` logs it. No test: no timer is known to throw |

## Confirmed

| BookKeeper | Where |
| --- | --- |
| Fencing ends when fewer than an ack quorum of bookies are unheard, so one frozen bookie does not block it | `ReadLastConfirmedOp`, `RRQuorumCoverageSet` |
| Each recovery read fences too, so a lost fence request cannot let the old writer commit a dropped entry | `PendingReadOp.sendReadTo` |
| Only "no such entry" from a majority ends a ledger. Our I/O error for a trimmed or corrupt entry is not a vote, and is not masked by one | `ReadOpBase.logErrorAndReattemptRead` |
| Recovery succeeds only after every entry that it read is on an ack quorum again | `LedgerRecoveryOp.addComplete` |
| An entry carries a last-add-confirmed no lower than the writer's committed position when it was sent, which the trim limit needs | `PendingAddOp.initiate` |
| Adds succeed in order | `LedgerHandle.sendAddSuccessCallbacks` |
| The server reports an absent entry without waiting for the fence's future, so our bookie must block | `ReadEntryProcessor.processPacket` |
| The V2 protocol matches replies by ledger and entry, so a plain read's reply can answer a fencing one. That is safe: we read only committed entries, which no majority lacks, and the reads that end a ledger fence by themselves | `EntryCompletionKey` |
| A batch read is consecutive, stops at a gap, and verifies each entry's ID | `BatchedReadEntryProcessor`, `BatchedReadOp` |

| ZooKeeper | Where |
| --- | --- |
| `sync` is no quorum operation, so a deposed leader can still answer with an old value. A chain or a shared value changes only by compare-and-set, a repeated fence is harmless, and the cache of a shared value ignores lower versions | `Leader.processSync` |
| A write whose connection is lost may have been applied†. An open recognizes its own by a token, and other changes are idempotent | |
| Session expiry and watches do not matter: we have no ephemeral node and no watch | |
| A follower syncs the leader's history before it stores the new epoch, which `readImage` relies on | `Learner.syncWithLeader` |
| The first snapshot is not synced, and a peer refuses to start if its epoch file is behind its log. Both were already handled | `FileTxnSnapLog.restore`, `QuorumPeer.loadDataBase` |
| In a new `QuorumPeer`, observers write their log and reconfiguration is off | `QuorumPeer` |

| RocksDB | Where |
| --- | --- |
| Ingestion by link syncs the file and its directory before the manifest names it | `external_sst_file_ingestion_job.cc` |
| `deleteFilesInRanges` skips level 0 and files in a compaction. We check with an iterator and add a range tombstone. A record that reappears is in a replaced generation, which no read uses | `DBImpl::DeleteFilesInRanges` |
| A flush also waits for memtables that an automatic flush has already taken | `DBImpl::FlushMemTable` |
| Without a WAL, the manifest keeps the highest sequence number of any flushed file, so our check for an old directory raises no false alarm | `VersionEdit::AddFile` |
| Native lifetimes, in our code: an iterator is closed before its options and bound, its status is checked at each end, and reads hold a lock that `close` takes | |

| Netty | Where |
| --- | --- |
| A channel that moves to another event loop drops its handlers' cached executors | `AbstractChannel.register` |
| An HTTP request that is cut off in its body never completes, so it is not run | `HttpObjectDecoder.decodeLast` |
| A failed lookup or connect closes the channel and fails the future, which is where the client resets its state | `Bootstrap.doResolveAndConnect0` |
| Every buffer of the native, HTTP and Redis paths has one owner, and each writer stops at a bound†; this was traced in our code only | |
| An `SSLEngine` checks the host name only if told to†. The client, peer links, status requests and repair do | |

## Left

- Connections to bookies do not verify the host name. BookKeeper passes `getHostName()` to our factory, which
  for an address is a reverse lookup and not the name in the certificate. Every node certificate has all rights anyway.
- If a batch read fails at every bookie and the first error was a lost connection, BookKeeper repeats it as single
  reads, without the size limit: up to 4,096 entries. It costs direct memory, and returns the right entries.
- ZooKeeper does not sync the directory of a new transaction log. I rely on ext4 and XFS committing a new file's name
  with its data.
- RocksDB's later release notes say that 9.9 can write a key type for range tombstones into the manifest that other
  versions do not share. Test an upgrade of RocksDB on old data.

## Defaults

The same reader went through each warning in the documents, except those on backup, the change feed, sites and export.

| Warning | Result |
| --- | --- |
| `SCAN`: "scan again if a leader changed meanwhile", which a client cannot know | Fixed. A cursor remembers the slot map, and after a change the scan covers all slots. An error would have ended stock clients' scans, and repeats are allowed. A change between two nodes' scans is still not seen. `RedisCommandsTest` |
| `verify`: "an identity with excluded fields does not compare those", and it printed `PASSED` | Nodes refuse digests to such an identity, so the result is `INCOMPLETE` with the cause. `AccessRightsTest` |
| Certificates expire after a year, "and no alert warns" | A metric and an alert. Queue nodes report no expiry |
| Redis reads are `MONOTONIC`, and clients repeat writes | Kept: no answer breaks its stated level, and the protocol has no request ID |
| `insecure`, the WAN proxy's control port, file modes, tokens on command lines | The defaults are safe: loopback only, owner only, and no such option |

## Linux, the JDK and Netty under the store, the journal and the dialer

A later reader checked `AioContext`, `DirectFile`, the reuse and deletion of files, the journal's relocation and `lineal-net`, by reading only.
The JDK's source was that of version 25. The kernel's and Netty's were copies of other versions than we run; the whole functions of `fs/aio.c` were from before `RWF_NOWAIT`.

| Confirmed | Where |
| --- | --- |
| `io_submit` returns the count of the accepted prefix, or the first request's error. A refused request gives no event, so no tag completes twice | `do_io_submit`, `io_submit_one` |
| The kernel copies an `iocb` and takes a reference to its file. We may reuse the former, and close or unlink the latter, during the read | The same |
| An event is in the ring before the eventfd is signalled, and one `io_getevents` takes all up to its limit, which is our number of tags. So an edge-triggered watch misses none | `aio_complete`, `aio_read_events_ring` |
| `io_destroy` waits for the reads in flight, so their buffers can be freed after it | `io_destroy` |
| `FileChannel` copies a heap buffer into an aligned one for a direct write, which the journal's headers need | `IOUtil.write` |
| An exception in one read's callback does not drop the other events of its batch | Our `StoreTasks` |
| An interrupt closes a `FileChannel` for all threads, after which the journal would mark its entries as corrupt. Its readers are interrupted only when the node stops | Our code |

| Not promised | Source | Effect; none is fixed |
| --- | --- | --- |
| Direct writes and cached reads of one journal file are coherent | open(2) advises against the mix. `kiocb_invalidate_post_direct_write` drops the cached pages, and fails the next sync if it cannot | A stale page fails the salted checksum, so the entry is repaired from a peer |
| An unreadable sector gives an `IOException` | The journal's scan maps the file, so it gives a `SIGBUS`. Not run | The queue node stops when it relocates that file's entries, and at each start, until its disk is emptied. Its peers have the entries. Positional reads would turn this into a repair |
| A system call may be repeated after `EINTR` | Not `close`, says close(2): the number may belong to another file by then | `Libc` repeated it, and no longer does. No test: I know of that error only from network and FUSE file systems |
| A `ConnectException` means that the port is closed | Netty's `Errors.newConnectException0` uses it for most error numbers, such as that for no free local port | A needless failover at worst: the fence and the lease do not depend on it (F1, F3) |

Not checked: `RWF_NOWAIT` on each file system, since any failure is repeated by a blocking read; and the system call numbers for AArch64.

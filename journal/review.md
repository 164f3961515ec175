# Review of the operations features

A model that had written none of it read the site rebuild and drain, the change feed, backup and restore,
verify, placement, queue ensembles, copy throttling and the journal's write path. The method was to follow one
feature's values (a version, a position, a setting) into the code of the others. Every fault below was found by
reading; the last three came from the review of the documents.

## Faults fixed

| Fault | Why no test saw it | Fix, and its test |
| --- | --- | --- |
| `RecentWrites` kept 48 bits of a version. From `restore.generation` 282, a retried write was acknowledged with a wrong version | Tests used generations 0 and 1 | A slot of its own. Lowering the limit to 281 would have left a hidden coupling. `RecentWritesTest` |
| A cluster created again from the same file accepted the old one's feed position. Its cursor covered the new sequences, so `watch` and `backup` omitted those writes and reported success | Local clusters have random names, and the cluster ID is a hash of the name | A position names the issuing site's log ID, which every site has logged (F8). Refusing a cursor that is ahead works only until the new cluster passes it. `FeedScenarioTest` |
| `restore --resume` after a finished restore deleted keys that clients had inserted over the backup's tombstones. It also let another cluster reuse the generation | The test resumed a finished restore, and expected success | The note records the end, and the command refuses. `WatchAndBackupTest` |
| A key that was set and deleted in the new cluster was silently not restored | The check for an empty cluster scans without tombstones, and the insert required version 0 | The insert requires an absent key. `WatchAndBackupTest` |
| An admin command that threw an unexpected exception got no reply, and kept one of 16 slots | No command is known to throw one | It shares the completion of status requests. No test |
| Commands between a refused Redis `MULTI` and `EXEC` or `DISCARD` were run | It was documented | All of them are refused. `RedisCommandsTest` |
| `watch` synced its position but not its output file | It needs a power loss | It syncs the output first. No test of the power loss |
| A new leader waited out its own `failover.lease`, not its predecessor's. Shortening it by a rolling restart allowed a stale `MONOTONIC` read | All simulated nodes had one lease | Leaders log it. A check in the peers' Hello would not do: nodes that refuse each other still fence each other through the queue. `LeaseScenarioTest` |

## Suspected, and found sound by reading

- Digests and feed pages are computed after excluded fields are removed. All admin frames need the right.
- The journal write on the I/O thread keeps adds before a fence, because both pass through one queue.
- A log's move waits until the staying nodes hold the closed ledgers, and a returning node copies all fences.
- A rebuild is refused with one site by the replica too, not only by the command.

The libraries' sources were not read again for this review.

## Clean-ups

Five modules each had their own write, rename and directory sync; they now use `lineal-files`.
`ClientConnection` lost scans, pulls and admin requests to two classes. One of two classes named `Rebalancer` is
now `HandoverPolicy`. No source file has more than 400 lines. The 30 longest repeats that a duplicate search
found were mostly constructors, options and `with` methods.

## Left

The first three were [fixed later](lost-writes-and-cluster-identity.md).

This is the list at the end of that review. Later entries resolve most of it; the libraries are in
[library-assumptions.md](library-assumptions.md).

- A backup that holds an insert which a rebuild lost restores it, because no event removes it. The rebuild
  cannot name that key. The documents say to start a new backup directory.
- Rebuild n raises versions by n × 10^9. After 45 rebuilds of one site, or 20 of each of five, they reach the
  next generation's range. Nothing checks that; a restore can skip a generation.
- An old feed position is still accepted by a new cluster of the same name whose issuing site was rebuilt.
- `export` by an identity with excluded fields omits them without a warning.
- `lineal-bench` and `lineal-cluster` each have a polling loop, with different exceptions. Many private methods
  are named by a verb alone.

# Review of the purge, erasure, checkpoints, diagnosis and expiry

A reader who had written none of it followed a deleted key through the core, the real store, the queue's journal, feeds and backups.
The method was to look for what the simulator's store does not model, and for tests that run only on an idle store.

## Faults fixed

| Fault | Why no test saw it | Fix, and its test |
| --- | --- | --- |
| Under sustained writes, cleaning for space is always due, and it selects the emptiest segment. A cold segment past the file age was never rewritten, so a deleted value stayed, damage went unnoticed, and removals could not be dropped | The tests of the age bound let the store idle. So did the first version of the new test, which passed: it waited for each flush, and the cleaner caught up meanwhile | After three victims for space, one may be old, unless writes are waiting for the cleaner. Always preferring old ones would stop cleaning for space a day after a bulk load. `RemovalTest` |
| Purge rounds could raise the first version up to the limit that takeovers and rebuilds test. The purge would then have stopped silently, and the next takeover been refused | It takes 5 × 10^11 writes to keys that are deleted | Purges get half of that limit, and log a warning at its end. `MembershipTest` in the core checks the limits; no test runs `PurgeProposer` up to them |
| `SegmentPool.delete` freed a file's number before it unlinked the file. After a corrupt header, the allocator could move a new spare to that path in between, and entries written to it would be lost at a restart | It needs damage, and a race of microseconds | The two steps are swapped. No test |

A key that was inserted between a copy's scan and its sweep kept its purged record at the receiver. The purge's author had just fixed that; the fix was read too.

## Suspected, and found sound by reading

- No older version returns after a removal. A removal is dropped only if a later entry of its key is in the same manifest, or no segment before its ordinal is. A delta without its record is ignored.
- A tombstone and a marker have an empty field mask, also after a rebuilt summary, so neither passes for a stand-in. A damaged tombstone is removed by its index entry, and its repair then ends.
- A read in flight notices a removal. A sweep has at most one scan's keys, about 1 MiB, which fits a message and a log entry.
- The compaction of cache IDs keeps the dirty groups, the eviction queues and the expiry blocks. Merging hash tables and leaves keeps every key.
- A flush commits only after its own group and all older ones. A removal takes the place of the dirty record in that commit.
- A reused store file is truncated or padded with zeros when it is sealed. A journal file is recycled only after its entries are durable elsewhere, and a read that meets a deleted file looks the entry up again.
- A later pass of a restore refuses a full increment. No front end takes version 1 to mean an insert.
- Hot keys and slow requests are filtered by prefix on both scopes and interfaces, have no field, are bounded, and are escaped or set as text.
- `PrefixCommandTest` is as strict with `waitUntilNodeListens`: that waits for a port, not for readiness or another site, and no assertion changed.

## Left

- Once a partition has purged, a feed's first snapshot that falls behind the trimmed log is refused, where it used to start again. A full backup then fails, with a message that blames the retention. Repeating it is safe. [Fixed later](tombstone-purge.md#a-skip-during-a-first-snapshot).
- Any identity that may run `verify` can report a result to the status page, including a false one. The metrics of `verify` do not depend on that. It now needs the admin right.

Not read: the status page's other scripts. Of G8 and of `verify` after a purge, only the changed lines were read.
No library's or kernel's source was consulted: the reviewed commits add only `madvise(MADV_DONTNEED)` before `free`, and unlink files that nothing lists.

# Review of the site and prefix commands

A reader who had written none of it read what the simulator does not model of `site takeover`, `site add`, `site remove` and `prefix`: the commands,
their admin clients, the rights, the placement and the data directory's identity, the greetings of peer links, and the clients' site names.
The method was to repeat each command after an interruption, with a partition that has no leader, or with an outdated configuration. No cluster was run.

## Fault fixed

| Fault | Why no test saw it | Fix, and its test |
| --- | --- | --- |
| A site's report named a site as former if it had left the partitions that had a leader. The partition without one is likely to be still `LEAVING`, or not fenced. A repeated `site remove` then skipped its wait, and unregistered the site for good. The node's own check covers only its readable replicas | It needs an interrupted removal or takeover, and a partition without a leader at another site | No site is former in a report that lacks a leader. `SiteReportTest`; the command's sequence was not reproduced |

## Suspected, and found sound by reading

- Every site and prefix command passes one check of the `admin` right before it is parsed.
- A second takeover of a site that has rejoined is not mistaken for the first: a report lists only the sites that are lost now.
- The takeover's command checks less than `site add` does about its configuration. Each partition repeats the checks of majority and silence by itself.
- A delayed placement cannot bring a removed site back, and no site ID is used twice.
- The old nodes of a site that was taken over and removed still get the membership, on the connection that they opened, and so stop answering.
- The Java client and the HTTP interface read site names from the current topology, not from the configuration.

## Left

- The storage node IDs of a removed site can be given to new nodes. A link from an old node with such an ID is then refused, so that node cannot learn of the removal over it.
  This matters only if a site that was taken over starts again on its old disks, and has clients. [Fixed later](retiring-replaced-nodes.md#reused-node-ids).
- `prefix remove` at a site that has not yet heard of the prefix says that it was not set.

# Review of the ping's token, and of two purge checks

A reader who had written neither read e473ffcc and 3607a24f.

| Change | Verdict |
| --- | --- |
| A ping carries its send time XOR the start ID | Right. The server and the simulator draw all 64 bits at each start, so another process's pong has a round trip within the accepted second with a probability of 5 × 10^-11. No value overflows `addReading`. Such a pong still counts as contact for 650 ms, as any delayed one does; that affects only which replica leads |
| Only a release that another site logged lets the master write up to its sequence | Right. A site commits its own release before any other has it, so that one always allows nothing. But the check had a gap, below |
| A standby may wait for a leader that is below a round's end | Right, and no wider than G6. It needs imports by reference, and every reachable leader below the end, because their cursors must be equal. The convergence after the heal has no exemption |

The gap: the checker records an entry's mutations before its release. A write that was ordered after the release, but in the same entry, therefore passed.
With the guard in `Sequencer` removed, 17 of 1,000 seeds failed, and seed 2100042 had such a write and passed. `PurgeChecker` now compares sequences there too,
and 18 fail. Without that planted bug, none of 6,000 new seeds with purges forced on failed.

# Review of the salvage, the feed's skip and the limits on load

A reader who had written none of them read the changes from 20e0a050 to bd7a0ca9 for lost data, wrong answers and hangs. No cluster was run.

**One fault, which lost data with imports by reference.** The [salvage](salvage.md) counted a standby as soon as it sent a status, but a leader hands over only to one that has finished its replay or copy.
If that took over 10 s, the rebuild gave up a removed site's writes that the standby had. The checker accepts any loss inside a reported range, so no seed could show it.
The 10 s now start once every standby has been current, or cannot copy (G6). `rebuildWaitsForAStandbyThatIsStillCatchingUp` failed before. With the fix, 900 forced seeds pass, 83 of them with a salvage.

| Change | Verdict, by reading unless it says otherwise |
| --- | --- |
| A salvage by value | No setting prevents it; it needs 10 s without a source. I guessed that a takeover or a second rebuild causes that, and in two scripts neither did. It remains possible if only sites that are being added survive |
| Handover to an incomplete standby, paused streams, released tombstones in copies | No harm by value: no import is missing, a rebuild needs no stream, and only tombstones are added |
| The checker's ranges of removed sites | As strict elsewhere. A write that another active site has logged still may not be lost, which by value is every import |
| A first snapshot after a skip | No write or delete is missed: the old base applies, and is compared with the horizon, until the scan has passed the interrupted slot. The position keeps version 2 and uses a bit that no slot has, so those of 0.1.0 read as before |
| The prefix scenario waits for the calls of a change | As strict: the same calls must succeed, and the wait is bounded. No check limits a call's duration, so the HTTP calls of 5 to 7 s no longer fail it. Their cause is unknown |
| Other changed tests | `LoadLimiterTest` expects the minimum only after a burst, as designed. `MessageCodecTest` has a new checksum. `Coverage` exempts three new paths, which have scripts. The rest only add checks or parameters |
| `ForwardLimiter`, the `CALL` lane, `LoadLimiter` | A full window always starts a probe, which is repeated. A refusal after an unresolved attempt becomes `UNKNOWN` (T3). A session's order rests on T4, not on a connection |
| `CatchUpLimit`, `PageMover`, reused node IDs | Each admits work whenever none is pending. An old node's messages are not attributed to the new one |
| `InsertMover` | A prefix waits for as long as its site is a second behind. So under constant writes it never moves over a round trip of about a second; its inserts continue at the old site |

## Limits

- A standby that has the imports but is impaired, or whose copy cannot start, gets no handover, and a salvage does not wait for it.
- Not read: the congestion window and the restart of streams, the minimum record cache, the benchmark's faults, the admin commands, and the new tests other than `SalvageScenarioTest`.

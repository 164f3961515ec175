# Bugs

Each file says who found a bug, how it showed, its cause, the fix with its cost, and the test. The testers were models. Numbers up to 100 were known in 0.2.0; higher ones were found since, and have gaps.
An open bug's test is marked `@ExpectedToFail`, and [the README](../../README.md#known-issues) describes it for users. Where a case has no test, or no fix was attempted, its file says so.

## Open, or partly fixed

| Bug | What happens | State |
| --- | --- | --- |
| [10](010-rolled-back-journal-votes.md) | A rolled-back journal votes | partly fixed |
| [14](014-unreadable-sector-stops-queue-node.md) | One unreadable sector stops a queue node at every start | partly fixed |
| [20](020-lease-outlasts-uncounted-pause.md) | After a pause that stops both clocks, a replaced leader serves stale `MONOTONIC` reads | open |
| [43](043-cut-between-storage-nodes.md) | A cut between two storage nodes fails requests at ready nodes | open |
| [47](047-start-with-wrong-clocks.md) | Nodes that start with a clock ahead delete by it | partly fixed |
| [58](058-generation-reused-from-other-directory.md) | A generation was used twice from two backup directories | partly fixed |
| [85](085-cut-off-or-destroyed-site.md) | A cut-off site serves after its takeover, and a destroyed one loses its unsent writes | open |
| [86](086-clones-and-old-copies-of-queue-disks.md) | Clones, old copies and swapped queue disks | partly fixed |
| [87](087-redis-resend-and-incr-on-hash.md) | A Redis client's resend is a second write, and INCR changes a hash | partly fixed |
| [88](088-imports-by-reference-lose-writes.md) | Imports by reference lose writes that other sites had | partly fixed |
| [89](089-logs-of-first-release.md) | Logs of 0.1.0 let a rebuild reuse versions, or revive a purged key | open |
| [90](090-recoveries-that-never-end.md) | Rebuilds and takeovers that never end | open |
| [91](091-unexplained-stalls-under-load.md) | Unexplained stalls under load | open |
| [92](092-waits-and-needless-copies.md) | Long waits and needless copies | open |
| [93](093-limits-from-failed-runs.md) | Limits that were documented after failed runs | open |
| [94](094-slow-failovers-and-successors.md) | Slow successors and slow failovers | open |
| [95](095-overload-and-disk-limits.md) | Unknown outcomes under overload, and disk use beyond its limits | open |
| [96](096-contradicting-message-stops-replica.md) | A peer message that contradicts a replica's state stops it | open |
| [97](097-security-limits.md) | Limits of the security model | partly fixed |
| [98](098-checks-loosened-after-failures.md) | Checks that were loosened after a failure | partly fixed |
| [99](099-test-retries-hide-failures.md) | Retries in tests hide failures | open |
| [100](100-gaps-in-test-coverage.md) | Gaps in the coverage of the tests | partly fixed |
| [103](103-suspect-spreads-altered-record.md) | A suspect that leads spreads its altered record | open |
| [104](104-altered-expiry-deletes-record.md) | One altered expiry time deletes the record at every replica | open |
| [170](170-future-entries-stop-erasure.md) | Entries written under a clock that was ahead stopped the erasure of the log | partly fixed |
| [173](173-retry-reports-other-master.md) | A retried write reports a later version's master site | open |
| [178](178-rebuild-command-in-closed-cluster.md) | `site rebuild` reports a failure in a cluster that is closed for a restore | open |
| [179](179-write-overtakes-shed-write.md) | A Redis write can overtake a shed write to the same key | open |

## Fixed

| Bug | What happens | State |
| --- | --- | --- |
| [1](001-full-disk-cuts-zookeeper-log.md) | One full queue disk cuts ZooKeeper's log, and a later restart loses writes | fixed |
| [2](002-restart-on-full-disks-destroys-queue.md) | A restart on full disks deletes every queue node's ZooKeeper files | fixed |
| [3](003-zeroed-sector-in-zookeeper-log.md) | One zeroed sector in a ZooKeeper log spreads to the peers, and undoes writes | fixed |
| [4](004-flipped-bit-in-epoch-file.md) | One flipped bit in `currentEpoch` undoes writes | fixed |
| [5](005-kill-during-start-empties-queue-node.md) | A kill during a start empties an intact queue node | fixed |
| [6](006-stale-node-fills-its-peers.md) | Healthy queue nodes copy a stale node's trimmed journal | fixed |
| [7](007-repaired-journal-counts-as-lost.md) | A repaired journal counts as a lost disk at every start | fixed |
| [8](008-reads-grow-the-log.md) | Reads alone grow the log, and the heap of every queue node | fixed |
| [9](009-rewritten-segment-forgets-corruption.md) | A node forgets that an entry was corrupt | fixed |
| [11](011-zero-filled-zookeeper-log.md) | A zero-filled newest ZooKeeper log on two nodes ends the site | fixed |
| [12](012-kill-or-chown-makes-disk-a-copy.md) | A kill during a start, or `chown -R`, makes a disk count as a copy | fixed |
| [13](013-running-node-keeps-damaged-zookeeper-log.md) | A running node's damaged ZooKeeper log is never repaired | fixed |
| [15](015-votes-stay-on-one-host.md) | After a drain, two of three votes stay on one host | fixed |
| [16](016-downgrade-deletes-converted-stores.md) | One start of 0.1.0 on upgraded directories deleted every record | fixed |
| [17](017-two-site-write-without-effect.md) | A `SITES 2` write that changed nothing was answered by one site | fixed |
| [18](018-transient-read-error-destroys-records.md) | A second of read errors destroys records that are updated meanwhile | fixed |
| [19](019-write-to-altered-version.md) | A write to a record with an altered version stops the healthy replicas, or is lost | fixed |
| [21](021-replay-runs-out-of-memory.md) | The replay after a site's crash runs out of memory | fixed |
| [22](022-field-names-exhaust-heap.md) | Reads that name many fields exhausted the heap | fixed |
| [23](023-descriptor-limit-frees-buffers.md) | At the descriptor limit, a buffer was freed off its shard | fixed |
| [24](024-any-read-ignores-timeout.md) | An `ANY` read at a standby whose disk hangs ignores its timeout | fixed |
| [25](025-paused-node-applies-abandoned-write.md) | A paused node applies writes whose clients have left | fixed |
| [26](026-committed-increment-refused.md) | A committed increment was reported as refused | fixed |
| [27](027-queued-redis-write-outlives-deadline.md) | A queued Redis write starts after its client has gone | fixed |
| [28](028-hdel-is-two-writes.md) | HDEL of the last field is two writes | fixed |
| [29](029-redis-retry-overwrites-later-write.md) | A stock client's retry of TRYAGAIN overwrites its later write | fixed |
| [30](030-write-overtakes-refusal.md) | A write overtakes a repeated refusal, or one that was sent while it was in the socket | fixed |
| [31](031-login-cookie-goes-backwards.md) | The login example undid a change if two requests overlapped | fixed |
| [32](032-refusal-resets-session.md) | A 503, 414 or 431 returns an empty session token | fixed |
| [33](033-overflowed-session-reads-backwards.md) | An overflowed session with concurrent calls read backwards | fixed |
| [34](034-second-condition-drops-version.md) | `ifVersion(v).ifPresent()` dropped the version condition | fixed |
| [35](035-restart-cuts-busy-redis-connection.md) | A planned restart cuts a busy Redis connection | fixed |
| [36](036-large-redis-pipeline-deadlocks.md) | A large Redis pipeline deadlocks | fixed |
| [37](037-cluster-scan-misses-keys.md) | A cluster client's SCAN misses keys after a leader change | fixed |
| [38](038-scan-through-balancer-never-ends.md) | SCAN never ends behind a load balancer | fixed |
| [39](039-old-client-writes-to-new-cluster.md) | A running client wrote into a later cluster of the same name | fixed |
| [40](040-foreign-token-at-starting-site.md) | A starting site accepted a foreign token | fixed |
| [41](041-unpaired-surrogate.md) | Text with an unpaired surrogate was stored altered | fixed |
| [42](042-read-burst-stalls-client.md) | Reads with many field names stalled the client | fixed |
| [44](044-wrong-clock-at-one-site.md) | One site that restarted with clocks ahead deleted records everywhere | fixed |
| [45](045-time-to-live-starts-in-the-past.md) | A site that restarted with clocks behind wrote expired records | fixed |
| [46](046-restart-after-clock-jump.md) | After a jump of all clocks, a new replica deleted records at once | fixed |
| [48](048-resumed-node-serves-expired-records.md) | A node that was suspended served and revived expired records | fixed |
| [49](049-time-to-live-on-wrong-clock.md) | A time to live started on a peer's wrong clock, and Redis `TTL` used the raw one | fixed |
| [50](050-clock-jump-trims-feed.md) | A jump of one node's clock trimmed the feed | fixed |
| [51](051-lone-node-times-out-writes.md) | A node that started alone failed writes to expired keys for 30 s | fixed |
| [52](052-restore-skips-written-keys.md) | `restore` exited 0 without the keys that a client had written | fixed |
| [53](053-resume-skips-renumbered-increment.md) | `restore --resume` skipped an increment whose number had been used before | fixed |
| [54](054-site-opens-without-records.md) | A site opened before it had the restored records | fixed |
| [55](055-rebuild-changes-restore-phase.md) | A site rebuild closed a restored cluster, or opened an unfinished one | fixed |
| [56](056-large-restore-exhausts-descriptors.md) | A large restore ran out of file descriptors or heap | fixed |
| [57](057-overlapping-restores-and-exports.md) | Overlapping restores revived deleted keys, and overlapping exports published a partial file | fixed |
| [59](059-node-with-other-generation-leads.md) | An empty node with another `restore.generation` led, and issued old versions | fixed |
| [60](060-overwrite-skips-expired-record.md) | `import --overwrite` skipped a record that had expired between passes | fixed |
| [61](061-import-quotes-totals-and-counts.md) | `import` stripped quotes in TSV, was silent about a row of totals, and counted its own rows as skipped | fixed |
| [62](062-restore-passes-move-masters.md) | Later passes of a restore moved records to the restoring site | fixed |
| [63](063-erased-values-in-backup-and-temporary-files.md) | A full backup kept a deleted value, and an interrupted restore left plain records behind | fixed |
| [64](064-unreadable-increment-stops-backups.md) | One unreadable increment failed every later backup | fixed |
| [65](065-bounded-feed-hangs-in-snapshot.md) | `watch --until-current` never ended in a snapshot that it resumed at another site | fixed |
| [66](066-same-node-id-at-two-sites.md) | Two sites add the same node ID, and a standby follows the other site's leader | fixed |
| [67](067-other-cluster-of-the-same-name.md) | A node that knows no cluster ID trusts another cluster of the same name | fixed |
| [68](068-old-nodes-serve-after-a-takeover.md) | Old nodes of a replaced site serve after a restart | fixed |
| [69](069-second-rebuild-and-refused-takeover.md) | A second rebuild loses logged writes, and a refused takeover fences some partitions | fixed |
| [70](070-sites-with-changed-addresses.md) | Two sites that get new addresses during one stop never meet again | fixed |
| [71](071-placement-without-an-owner.md) | Empty nodes, or a wrong clock, make a site unreachable for good | fixed |
| [72](072-old-host-takes-the-address.md) | One boot of a node's old host takes over its address | fixed |
| [73](073-cancelled-or-lost-new-site.md) | A cancelled addition joins later, and a lost second site cannot be dropped | fixed |
| [74](074-takeover-waits-for-drained-site.md) | A takeover waits for ever for a drained site | fixed |
| [75](075-site-commands-wait-for-other-sites.md) | Site commands wait for sites that are joining, copying or removed | fixed |
| [76](076-rebuild-order-and-retired-nodes.md) | A rebuild drops its order, and waits while retired nodes run | fixed |
| [77](077-broken-node-cannot-be-removed.md) | A node with a failing disk, or cut from its queue, cannot be removed | fixed |
| [78](078-paused-node-never-finds-queue.md) | A node that was paused while all queue nodes were replaced never finds them | fixed |
| [79](079-prefix-commands.md) | Prefixes that are not removed, or never move | fixed |
| [80](080-status-ignores-lag.md) | `lineal status` prints `Ready` at a lag of 81 s | fixed |
| [81](081-removed-identity-keeps-working.md) | A removed identity keeps writing, and keeps getting the topology | fixed |
| [82](082-power-loss-undoes-identity-remove.md) | A power loss undid `identity remove` | fixed |
| [83](083-write-right-changes-closed-cluster.md) | The `write` right alone changed a cluster that was closed for a restore | fixed |
| [84](084-refusals-not-audited.md) | Some refused moves, imports and backups were not audited | fixed |
| [101](101-outdated-file-drains-other-site.md) | `site drain` with an outdated file drains another site | fixed |
| [102](102-site-on-earlier-disk-copies.md) | A site that starts on earlier copies of its disks forks records | fixed |
| [105](105-invalid-certificate-file-blocks-failover.md) | An invalid certificate file that a node ignores blocks its next failover | fixed |
| [106](106-expired-certificate-resumes-session.md) | An expired node certificate kept its rights through TLS resumption | fixed |
| [107](107-old-backup-pass-restores-past-time.md) | With a backup of 0.1.0, `restore --resume --time T` kept writes from after T | fixed |
| [108](108-full-backup-has-purged-keys.md) | A full backup had keys that were purged before it began | fixed |
| [109](109-full-backup-disk-blocks-restore.md) | A restore that found the backup's disk full used up the generation | fixed |
| [110](110-empty-queue-nodes-form-own-quorum.md) | New queue nodes that are listed first form a quorum of their own | fixed |
| [120](120-full-queue-node-counts-as-ready.md) | A queue node whose journal is full counts as ready | fixed |
| [130](130-multi-get-failures-are-not-charged.md) | The failed keys of a multi-get are outside the buffer limit | fixed |
| [140](140-status-timeout-discards-backup.md) | One status request that timed out discarded a finished full backup | fixed |
| [141](141-slow-consumers-take-all-pull-slots.md) | Eight slow consumers took all pull slots of a partition | fixed |
| [142](142-encoding-column-skips-quote-check.md) | Stray quotes joined rows silently in a CSV file with a `lineal_encoding` column | fixed |
| [143](143-import-fails-at-drained-site.md) | `import` failed at a drained site | fixed |
| [171](171-one-site-clock-jump-halves-time-to-live.md) | With two sites, one site's clock jump halved its times to live | fixed |
| [172](172-connect-redis-cannot-clear.md) | connect-redis cannot clear or list more than 2,063 sessions | fixed |
| [174](174-slow-watch-never-ends-during-cut.md) | `watch --until-current` did not end during a cut if its reader was slower than the writes | fixed |
| [175](175-fields-builder-keeps-arrays.md) | `FieldsBuilder` kept its caller's arrays | fixed |
| [176](176-retired-site-confirms-old-nodes.md) | A retired site confirms the old nodes of another one | fixed |
| [177](177-copy-ends-beyond-history.md) | A slow standby could need a second copy directly after its first | fixed |

## Leads

Suspicions from reading, or seen once. None has been shown or refuted, unless it says so.

- **Queue.** `DirectIo.openForWriting` falls back to the page cache after any error. ZooKeeper's last 500 placements can fill a heap, and a chain reaches its 1 MB at 65,000 epochs.
  A running node whose ZooKeeper files were all deleted does not repair them. With `queue.max_size` above the disks' size, a site did not accept writes again after its journals had filled (seen once on each build).
- **Replicas.** `Repairer` can copy from a replica that a suspect has just fed. `ReplicaRunner.publishState` trusts an old disk's checkpoint. A site behind a cut link can copy for ever (`Importer.needsCopy`).
  A page with hot keys can exceed 16 MiB. `Recovery.READ_BYTES` is outside every budget. `WriteExpiry` may forget the write IDs of a local copy early. Refuted: `verify` does name a raised sequence.
- **Clients.** One client's large reads, or reads with many field names, get others refused. Spring Session's `changeSessionId` needs `RENAME`. A write that waited in its sender's buffer gets a new timeout.
- **Expiry.** At three sites, one that starts ahead may lengthen times to live; at two it did not. A log's last entry keeps erased bytes. With one site and `replicas = 1`, a node confirms its own wrong clock.
  Two sites that start together, one with clocks behind, serve expired records. An unconfirmed clock deletes before a replacement that may then be refused. A clock difference of 10 s may make `status` exit with 1.
- **Backups and feeds.** A feed whose origin cannot read its log gets empty batches for ever. `ChangeFeed` counts its consumer's idle time as an outage. An export from before `site remove` cannot be imported whole (seen once).
  A rebuild just after a restore has closed the cluster may count as a client's write.
- **Sites.** `site add` can return while a cut-off site's writes are missing. `Placement.addSite` never learns a taken-over site. `selectSuccessor` can choose a survivor that is far behind. `removeSite` after `REBUILDING` leaves a nameless member.
  Takeovers and rebuilds test the current `replication.imports`, although the log may have older references. An old node that reaches a new node of its rebuilt site may be confirmed. A single site that adds two at once and loses both cannot drop them.
- **Security.** A node adopts a certificate that names another host, and stays ready after its own has expired. `identity remove` by another user can leave a file that the nodes cannot read.

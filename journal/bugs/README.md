# Bugs

Each file says who found a bug, how it showed, its cause, the fix with its cost, and the test. The testers were models. Numbers up to 100 were known in 0.2.0; higher ones were found since, and have gaps.
An open bug's test is marked `@ExpectedToFail`, and [the known issues](../../docs/known-issues.md) describes it for users, or [the manual](../../docs/guarantees.md#limits) if what is left is a limit that no system can remove. Where a case has no test, or no fix was attempted, its file says so.

## Open, or partly fixed

| Bug | What happens | State |
| --- | --- | --- |
| [10](010-rolled-back-journal-votes.md) | A rolled-back journal votes | partly fixed; the rest is a limit |
| [20](020-lease-outlasts-uncounted-pause.md) | After a pause that stops both clocks, a replaced leader serves stale `MONOTONIC` reads | partly fixed; the rest is a limit |
| [25](025-paused-node-applies-abandoned-write.md) | A paused node applies writes whose clients have left | fixed with an idempotency key; without one, partly fixed and the rest a limit |
| [29](029-redis-retry-overwrites-later-write.md) | A stock client's retry of TRYAGAIN overwrites its later write | partly fixed; the rest is a limit |
| [43](043-cut-between-storage-nodes.md) | A cut between two storage nodes failed requests at ready nodes | partly fixed |
| [47](047-start-with-wrong-clocks.md) | Nodes that start with a clock ahead delete by it | partly fixed |
| [58](058-generation-reused-from-other-directory.md) | A generation was used twice from two backup directories | partly fixed; the rest is a limit |
| [85](085-cut-off-or-destroyed-site.md) | A cut-off site serves after its takeover, and a destroyed one loses its unsent writes | partly fixed; the rest is a limit |
| [86](086-clones-and-old-copies-of-queue-disks.md) | Clones, old copies and swapped queue disks | partly fixed; the rest is a limit |
| [87](087-redis-resend-and-incr-on-hash.md) | A Redis client's resend is a second write, and INCR changes a hash | fixed with an idempotency key; without one, partly fixed and the rest a limit |
| [90](090-recoveries-that-never-end.md) | Rebuilds and takeovers that never end | partly fixed |
| [92](092-waits-and-needless-copies.md) | Long waits and needless copies | partly fixed |
| [93](093-limits-from-failed-runs.md) | Limits that were documented after failed runs | partly fixed; the rest is a limit |
| [94](094-slow-failovers-and-successors.md) | Slow successors and slow failovers | a measured limit |
| [95](095-overload-and-disk-limits.md) | Unknown outcomes under overload, and disk use beyond its limits | partly fixed; the rest is a limit |
| [96](096-contradicting-message-stops-replica.md) | A peer message that contradicts a replica's state stops it | partly fixed |
| [97](097-security-limits.md) | Limits of the security model | partly fixed |
| [103](103-suspect-spreads-altered-record.md) | A suspect that leads spreads its altered record | partly fixed |
| [196](196-takeover-exceeds-log-limit.md) | A takeover's merge exceeds `queue.max_size` | partly fixed; the rest is a limit |
| [206](206-chain-outgrows-zookeeper.md) | A log with 65,000 untrimmed epochs cannot be opened again | partly fixed |
| [216](216-slow-reader-is-shed.md) | A client that read its replies slowly was taken for stalled | partly fixed; the rest is a limit |
| [228](228-repeated-import-revives-purged-key.md) | A repeated import inserts a key again that was deleted and purged since | partly fixed; the rest is a limit |
| [260](260-full-sites-wait-for-each-other.md) | Sites that fill their queue disks during one cut never recover | partly fixed |
| [261](261-empty-entries-use-reserve.md) | Empty entries use up the journals' reserve | partly fixed |
| [281](281-node-redis-fails-commands-at-handover.md) | A rolling restart fails commands of node-redis's cluster client | open |
| [282](282-drain-cuts-long-pipeline.md) | A planned stop cut a long Redis pipeline, which its client would resend whole | partly fixed; the rest is a limit |
| [284](284-end-of-abandoned-pipeline-overwrites.md) | The end of an abandoned pipeline overwrote a later write | fixed with an idempotency key; without one, partly fixed and the rest a limit |
| [324](324-lone-site-on-earlier-copies.md) | A site on disk copies from when it was the only one serves until another site answers | partly fixed; the rest is a limit |
| [920](920-node-ended-after-its-warm-up.md) | A storage node ended without a message after its warm-up | open |
| [921](921-returning-node-delays-reads.md) | A node's return delays reads more than it did | open |
| [940](940-incomplete-leader-awaits-clocks.md) | An incomplete leader does not serve its own expiring records during a cut | open |
| [1026](1026-new-leader-counts-earlier-imports.md) | A handover during a catch-up makes the site refuse writes | open |

## Fixed, refuted or not reproduced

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
| [14](014-unreadable-sector-stops-queue-node.md) | One unreadable sector stops a queue node at every start | fixed |
| [15](015-votes-stay-on-one-host.md) | After a drain, two of three votes stay on one host | fixed |
| [16](016-downgrade-deletes-converted-stores.md) | One start of 0.1.0 on upgraded directories deleted every record | fixed |
| [17](017-two-site-write-without-effect.md) | A `SITES 2` write that changed nothing was answered by one site | fixed |
| [18](018-transient-read-error-destroys-records.md) | A second of read errors destroys records that are updated meanwhile | fixed |
| [19](019-write-to-altered-version.md) | A write to a record with an altered version stops the healthy replicas, or is lost | fixed |
| [21](021-replay-runs-out-of-memory.md) | The replay after a site's crash runs out of memory | fixed |
| [22](022-field-names-exhaust-heap.md) | Reads that name many fields exhausted the heap | fixed |
| [23](023-descriptor-limit-frees-buffers.md) | At the descriptor limit, a buffer was freed off its shard | fixed |
| [24](024-any-read-ignores-timeout.md) | An `ANY` read at a standby whose disk hangs ignores its timeout | fixed |
| [26](026-committed-increment-refused.md) | A committed increment was reported as refused | fixed |
| [27](027-queued-redis-write-outlives-deadline.md) | A queued Redis write starts after its client has gone | fixed |
| [28](028-hdel-is-two-writes.md) | HDEL of the last field is two writes | fixed |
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
| [88](088-imports-by-reference-lose-writes.md) | Imports by reference lose writes that other sites had | fixed |
| [89](089-logs-of-first-release.md) | Logs of 0.1.0 let a rebuild reuse versions, or revive a purged key | fixed |
| [91](091-unexplained-stalls-under-load.md) | Unexplained stalls under load | not reproduced |
| [98](098-checks-loosened-after-failures.md) | Checks that were loosened after a failure | fixed |
| [99](099-test-retries-hide-failures.md) | Retries in tests hide failures | fixed |
| [100](100-gaps-in-test-coverage.md) | Gaps in the coverage of the tests | fixed |
| [101](101-outdated-file-drains-other-site.md) | `site drain` with an outdated file drains another site | fixed |
| [102](102-site-on-earlier-disk-copies.md) | A site that starts on earlier copies of its disks forks records | fixed |
| [104](104-altered-expiry-deletes-record.md) | One altered expiry time deletes the record at every replica | fixed |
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
| [170](170-future-entries-stop-erasure.md) | Entries written under a clock that was ahead stopped the erasure of the log | fixed |
| [171](171-one-site-clock-jump-halves-time-to-live.md) | With two sites, one site's clock jump halved its times to live | fixed |
| [172](172-connect-redis-cannot-clear.md) | connect-redis cannot clear or list more than 2,063 sessions | fixed |
| [173](173-retry-reports-other-master.md) | A retried write reports a later version's master site | fixed |
| [174](174-slow-watch-never-ends-during-cut.md) | `watch --until-current` did not end during a cut if its reader was slower than the writes | fixed |
| [175](175-fields-builder-keeps-arrays.md) | `FieldsBuilder` kept its caller's arrays | fixed |
| [176](176-retired-site-confirms-old-nodes.md) | A retired site confirms the old nodes of another one | fixed |
| [177](177-copy-ends-beyond-history.md) | A slow standby could need a second copy directly after its first | fixed |
| [178](178-rebuild-command-in-closed-cluster.md) | `site rebuild` reports a failure in a cluster that is closed for a restore | fixed |
| [179](179-write-overtakes-shed-write.md) | A Redis write could overtake a shed write to the same key | fixed |
| [180](180-import-limit-overshoots.md) | The limit on imports overshoots, and delays local writes for twice its target | fixed |
| [181](181-copy-page-exceeds-message-limit.md) | A copy page with several hot keys exceeds the message limit | fixed |
| [182](182-damage-beyond-repair-limit-waits.md) | Beyond 1,024 repairs, damage waits until it is read or cleaned | fixed |
| [183](183-relocation-trusts-old-checkpoint.md) | A relocation trusts the checkpoint of an old disk | fixed |
| [184](184-provisional-deletion-limit-stays-behind.md) | A deletion limit that started on a wrong clock stays behind | fixed |
| [185](185-minority-replaces-healthy-record.md) | Two of six replicas replace a healthy master's record | fixed |
| [186](186-hot-key-never-moves.md) | A hot key never follows its writer | fixed |
| [187](187-increment-stalls-updated-key.md) | An increment behind a pending update holds its key for 100 ms | fixed |
| [190](190-snapshot-omits-overwritten-tombstone.md) | A feed's snapshot omits a tombstone whose next version it delivers | fixed |
| [191](191-site-add-ignores-cut-off-site.md) | `site add` returns while a cut-off site's writes are missing | fixed |
| [192](192-new-site-lacks-taken-over-site.md) | A site that is added after a takeover may never know the lost site | fixed |
| [193](193-successor-is-far-behind.md) | A takeover can choose a successor that is far behind | fixed |
| [194](194-new-node-confirms-old-node.md) | A new node of a rebuilt site confirms an old one | fixed |
| [195](195-lost-insert-stays-on-disk.md) | A lost insert stays on the disk for ever | fixed |
| [197](197-disk-copies-lack-an-added-site.md) | A site on disk copies from before a `site add` cannot be rebuilt | fixed |
| [200](200-deleted-zookeeper-files-count-as-empty-history.md) | A running queue node takes its deleted ZooKeeper files for an empty history | fixed |
| [201](201-resumed-queue-node-is-ready.md) | A resumed queue node is ready without a quorum | fixed |
| [202](202-full-journals-stop-a-site.md) | A site whose journals have filled never accepts writes again | fixed |
| [203](203-direct-io-fallback.md) | The journal falls back to the page cache after any error | refuted |
| [217](217-one-connection-takes-all-buffers.md) | One connection's reads got those of others refused | partly fixed |
| [204](204-minority-of-large-queue-loses-log.md) | A minority of five or more queue nodes can hold most copies of a log | fixed |
| [205](205-zookeeper-keeps-500-large-changes.md) | ZooKeeper's last 500 changes can fill a queue node's heap | fixed |
| [207](207-drain-keeps-dead-holder.md) | A drain shrinks logs onto a dead queue node | fixed |
| [208](208-growth-puts-majority-on-one-host.md) | More queue nodes put a majority of the copies and votes on one host | fixed |
| [209](209-stalled-growth-leaves-four-copies.md) | A crash during a growth to five queue nodes leaves a log on four | fixed |
| [210](210-certificate-of-another-host.md) | A node adopted the certificate of another host, and stayed ready after its own had expired | fixed |
| [211](211-replaced-security-file-changes-owner.md) | `identity remove` by another user left a file that the nodes could not read | fixed |
| [212](212-set-nx-overwrites-live-key.md) | `SET NX` overwrote a key that was live at its master | fixed |
| [213](213-hdel-deletes-for-restricted-identity.md) | An identity with excluded fields deleted a record with `HDEL` | fixed |
| [214](214-partial-token-list.md) | A 431 returned a token that covered only some of the request's | fixed |
| [215](215-write-follows-refused-retry.md) | A pipelined write ran after a refused retry to its key | fixed |
| [218](218-scan-skips-cluster-check.md) | A client of another cluster could scan, pull and send admin commands | fixed |
| [220](220-last-entry-keeps-erased-values.md) | The last entry of an idle log was never trimmed | fixed |
| [221](221-feed-counts-idle-time-as-outage.md) | `ChangeFeed` counted its consumer's idle time as an outage | fixed |
| [222](222-import-refuses-rows-of-former-site.md) | An export from before `site remove` could not be imported whole | fixed |
| [223](223-csv-export-of-first-release-cannot-resume.md) | An interrupted CSV export of 0.1.0 could not be resumed | fixed |
| [224](224-feed-stalls-at-unreadable-log.md) | A feed whose origin could not read its log got empty batches for ever | fixed |
| [225](225-upgrade-with-wrong-clock-deletes-records.md) | At the first start after an upgrade, a site with clocks ahead deleted its records everywhere | fixed |
| [226](226-unconfirmed-clock-doubles-increments.md) | While the expiry clock was unconfirmed, a retried increment was applied twice | fixed |
| [227](227-restore-closes-cluster-with-drained-site.md) | `restore` closed a cluster that had a drained site | fixed |
| [230](230-unconfirmed-writes-hide-a-rollback.md) | An unconfirmed leader's writes hide a rollback | fixed |
| [231](231-joining-site-completes-a-majority.md) | Sites that stopped during a `site add` confirm each other after their takeover | fixed |
| [232](232-rolled-back-epoch-stops-replication.md) | A partition whose disk copies lack only epochs never replicates again | fixed |
| [233](233-outdated-answers-confirm-a-site.md) | An outdated answer confirms a site that may have been taken over | fixed |
| [234](234-disk-copies-from-before-a-site-served.md) | Disk copies from during a rebuild or an addition are not detected | fixed |
| [240](240-alternating-clock-expires-write-ids.md) | A clock error of about 2 s lets a retry apply twice | fixed |
| [241](241-restart-at-cut-off-site-follows-wrong-clocks.md) | A replica that restarts at a cut-off site follows that site's wrong clocks | fixed |
| [242](242-replaced-leader-advises-rebuild.md) | A replaced leader that resumes advises a rebuild | fixed |
| [243](243-lost-site-counts-in-dispute.md) | A site that was taken over counts in a dispute | fixed |
| [244](244-second-joining-site-blocks-site-add.md) | `site add` fails while a second new site waits | fixed |
| [255](255-trimmed-log-recovery-ignores-positions.md) | The recovery of a trimmed log accepts a rolled-back queue | fixed |
| [256](256-new-disk-lacks-fence.md) | Just after a change of its ensemble, a new disk can lack a log's fence | fixed |
| [257](257-cleaner-destroys-unreadable-delta.md) | The cleaner makes a delta's transient read error permanent | fixed |
| [258](258-reclaimer-uses-reserve.md) | The reclaimer uses up the reserve of a full queue disk | fixed |
| [259](259-failed-fourth-voter.md) | A voter that fails during a change of the voters leaves no tolerance | fixed |
| [262](262-deleted-zookeeper-directory.md) | A running queue node exits if its ZooKeeper directory is deleted | fixed |
| [270](270-identical-writes-count-as-one-retry.md) | Identical pipelined writes counted as one missing retry | fixed |
| [271](271-scan-forgets-lead-after-start.md) | `SCAN` forgot a partition that a node had led directly after its start | fixed |
| [272](272-set-nx-contradicts-restricted-reads.md) | `SET NX` reported a key that its identity read as absent | fixed |
| [273](273-large-commands-exclude-small-ones.md) | Commands with thousands of keys got those of other connections refused | fixed |
| [274](274-ipv6-host-is-accepted.md) | The configuration accepted an IPv6 host, at which no node can listen | fixed |
| [275](275-handover-fails-readiness-probes.md) | Each handover failed the readiness probes of several nodes | fixed |
| [276](276-pipeline-to-one-key-is-refused.md) | A pipeline of writes to one key is refused after 2 s | fixed |
| [277](277-go-redis-resends-pipeline.md) | go-redis applied the writes of a pipeline four times | fixed |
| [278](278-read-retry-follows-later-write.md) | The retry of a pipelined read ran after the write behind it | fixed |
| [279](279-bounded-feed-drops-batch.md) | `BoundedFeed` dropped a batch when it threw | fixed |
| [280](280-full-buffers-close-redis-connection.md) | Full buffers closed a Redis connection, and its client resent an applied write | fixed |
| [283](283-bounded-feed-ends-on-old-page.md) | `BoundedFeed` could name a healthy site as missing | fixed |
| [285](285-second-fence-reuses-versions.md) | A lost write that reappears at a second fence gets too low a version | fixed |
| [286](286-delta-applied-to-marker.md) | A replay applies a delta to the marker of a purged record | fixed |
| [300](300-earlier-takeover-skips-the-check.md) | A takeover that also names an earlier lost site skips its check | fixed |
| [301](301-commands-act-on-hidden-state.md) | `import` and `site confirm` act on a state that hides another | fixed |
| [302](302-import-misreads-joined-files-and-dumps.md) | `import` silently misread joined files, database dumps and padded keys | fixed |
| [303](303-import-stops-at-drained-master-site.md) | `import` stopped at a row whose master site was drained | fixed |
| [304](304-login-example-accepts-wrong-password.md) | The login example accepted a wrong password that was not UTF-8 | fixed |
| [305](305-idle-copies-lack-an-added-site.md) | An idle site on disk copies from before a `site add` never reaches the added site | fixed |
| [306](306-export-checkpoint-without-directory-sync.md) | An export renamed its files without syncing their directory | fixed |
| [307](307-multi-gets-refuse-each-other.md) | Large multi-gets were all refused, and none got a record | fixed |
| [308](308-busy-connection-stays-refused.md) | After one stall, a busy Redis connection's writes were refused without end | fixed |
| [310](310-one-site-decides-a-dispute.md) | Two replicas of a lone site replace the healthy third | fixed |
| [311](311-new-writes-overtake-held-ones.md) | New forwarded writes overtake held ones | fixed |
| [312](312-clock-correction-ends-feed-retention.md) | A correction of clocks that were behind ends the feeds' retention | fixed |
| [313](313-log-trimmed-before-added-site-checkpoints.md) | A log was trimmed before an added site had checkpointed it | fixed |
| [320](320-drain-gives-host-a-majority.md) | A drain while a host is down puts two of three copies on one host | fixed |
| [321](321-node-add-ends-during-growth.md) | `node add` reports success although a growth has stalled | fixed |
| [322](322-removed-site-confirms-lost-site.md) | A removed site confirms a site that was taken over | fixed |
| [323](323-old-repeat-count-hides-appends.md) | An old count of confirmations hides a leader's appends from its standby | fixed |
| [325](325-replacement-leaves-four-voters.md) | Replacing a dead observer on a new host left four voters | fixed |
| [326](326-addition-waits-for-dead-voter.md) | `node add` waits for a dead voter if the addition lowers the number of votes | fixed |
| [327](327-five-votes-with-three-copies.md) | Replacing a dead voter left three copies, and a majority of the votes on one host | fixed |
| [328](328-cut-ends-before-the-trim.md) | `site-cut-off` failed on a slow machine, because its cut ended before the trim | fixed |
| [330](330-slow-repeat-revives-purged-key.md) | A repeated import that outlasts the retention revives a purged key | fixed |
| [331](331-import-stores-dashes-and-ctrl-z.md) | `import` stores a final Ctrl-Z, and `sqlcmd`'s row of dashes | fixed |
| [332](332-hyphen-key-exits-zero.md) | A command with a key that starts with `-h` or `-V` does nothing, and exits with 0 | fixed |
| [333](333-failed-condition-has-no-token.md) | A command's failed condition shows a version, but returns no session token | fixed |
| [345](345-header-closes-redis-connection.md) | At full buffers, input with only a command's header closed a Redis connection | fixed |
| [346](346-refused-mget-refuses-local-write.md) | During a cut, a refused MGET refuses the pipelined writes to its local keys | fixed |
| [347](347-scan-misses-keys-after-rolling-restart.md) | After a rolling restart, a cluster client's SCAN missed half of the keys | fixed |
| [348](348-record-get-passes-retry.md) | After READONLY, a RECORD.GET at a higher level passed the retry of a write | fixed |
| [350](350-condition-after-move-and-handover.md) | A forwarded conditional write ended unknown during a planned handover | fixed |
| [380](380-token-weakens-default-read.md) | A session token weakened a read that named no level | fixed |
| [381](381-comma-in-selected-field.md) | A selected field whose name has a comma vanished | fixed |
| [382](382-permanent-refusal-looks-transient.md) | Requests that could never succeed were told to try again | fixed |
| [390](390-readonly-reads-old-password.md) | After READONLY, a Redis connection read an old password | fixed |
| [391](391-pipeline-outlasts-client-timeout.md) | A pipeline of remote reads outlasted its client's timeout, and its write was repeated | fixed |
| [392](392-scan-of-large-slot-is-refused.md) | A SCAN of one large slot was refused for ever | fixed |
| [393](393-scan-pattern-blocks-handshakes.md) | One client's SCAN pattern stopped all TLS handshakes | fixed |
| [394](394-hset-changes-a-string.md) | HSET turned a string into a hash | fixed |
| [400](400-standby-passes-imports-by-reference.md) | A standby's copy passed imports that its leader had read by reference | fixed |
| [410](410-warm-up-misses-cleaned-records.md) | The warm-up missed the records that the cleaner moved meanwhile | fixed |
| [411](411-many-partitions-exceed-checked-memory.md) | With hundreds of partitions, a node used gigabytes more memory than it checked at its start | fixed |
| [420](420-long-commands-cannot-use-ipv6.md) | Long-running commands could not use an IPv6 address | fixed |
| [421](421-joining-site-admits-another.md) | Sites that were added at once waited for each other for ever | fixed |
| [422](422-last-voter-confirms-clock-step.md) | A replica that became the only voter adopted a step of its wall clock at once | fixed |
| [423](423-deletion-limit-starts-at-backward-step.md) | A new log's deletion limit started at a backward step of the wall clock | fixed |
| [424](424-rebuild-waits-for-joining-site.md) | A rebuild waited for ever if the only other site was still joining | fixed |
| [430](430-retired-site-blocks-its-takeover.md) | A site that a takeover had retired could not be taken over after the cut ended | fixed |
| [431](431-resend-of-write-without-effect.md) | The resend of a write without effect undid a later write, despite its ID | fixed |
| [460](460-staggered-heal-starts-copy.md) | A site took a copy after a cut that was within the retention | fixed |
| [470](470-busy-leader-keeps-its-partitions.md) | A busy leader never gives its partitions back | fixed |
| [660](660-wrong-clock-before-first-pong.md) | A restarted replica used its wrong clock until the first pong | fixed |
| [670](670-throttled-leader-drops-awaited-record.md) | A throttled leader dropped the record that a request awaited | fixed |
| [850](850-last-voter-confirms-backward-step.md) | A replica that became the only voter adopted a backward step of its wall clock | fixed |
| [851](851-delta-removes-awaited-placeholder.md) | A waiter's delta removed the placeholder that a later waiter expected | fixed |
| [852](852-start-with-clock-ahead-forgets-keys.md) | A replica that started with its clock ahead forgot its idempotency keys | fixed |
| [890](890-master-key-change-not-audited.md) | A change of a node's master keys was not in its audit log | fixed |
| [891](891-alias-entries-counted-as-records.md) | The audit log counted the entries of aliases as records | fixed |
| [941](941-empty-node-serves-at-previous-level.md) | A node with an empty disk served at the previous format level | fixed |
| [960](960-new-write-at-previous-release.md) | A write with an alias or an idempotency key timed out at a node of 0.2.1 | fixed |
| [995](995-catch-up-refuses-local-writes.md) | A catch-up made its site refuse writes | fixed |
| [1025](1025-writes-take-the-space-of-imports.md) | Writes after a cut of all sites took the space of the remaining imports | fixed |

## Leads

Suspicions from reading, or seen once. None has been shown or refuted, unless it says so.

- **Queue.** The backlog limit counts uncompressed bytes, and so refuses compressible writes early (seen once). It counts a shared file system once for each queue node, and retained entries if a new leader hears only a lagging site.
  A storage node that starts over 3 s after its peer is no witness of a rollback. Queue nodes log ZooKeeper's "Severe unrecoverable error" for a closed socket, and run on (seen often).
- **Replicas.** A site behind a cut link can copy again and again (`Importer.needsCopy`). Under a flood, imports starve, which can cause copies (seen). A move of a 1 MiB record with 23,000 writes/s comes within 0.5 MB of an entry's size limit.
  When no node could connect to one node, both it and the others reported leaders, and all were ready (seen twice; no write failed).
- **Clients.** With 20,000 `INCR`s in flight on one connection, 71% were refused as expired; with 12,000 none (seen once).
  A multi-get of 1,000 records of 1 MB gave `overloaded` instead of `response_too_large` (seen once). SIGKILL cut a `watch` line of under 7 KB, and no event was lost (seen once). `delete -h=true` still prints the help and exits with 0 (seen once).
  `LATEST` reads got `unreachable` some seconds after a handover at their master site, on a starved machine (seen once). Spring Session, which the manual does not name, needs `RENAME`.
- **Clocks.** Log time can stand still while a clock's error alternates around 2 s. A replica that has never read another site's clock may ignore a correction of all clocks until that site returns.
  A forward step of 11 s at all storage nodes of a cut-off site counts as a pause, which stops its writes until it is confirmed.
- **Sites.** `removeSite` after `REBUILDING` leaves a nameless member. `site status` showed `LOST` for a relocation's empty target while the intact replicas restarted, and the partition recovered by itself (seen once).
  A drained site was no longer drained after `site rebuild` (seen once). `site add` gives up the ID of a waiting site whose nodes are down. A site that was removed and added again under its name may disturb the placement of a site on older disk copies.

These were examined, and left as the manual describes them:

| Case | Reason |
| --- | --- |
| A backup after `site remove` and a restart skips times within the retention (shown) | The removed site's log is gone. The backup warned, and its restore was right. No fix was attempted |
| A CSV file that is cut within its last cell is imported (shown) | It has the same bytes as a valid file without a final line break |
| A killed backup leaves records in `partial/` (shown) | They are private, belong to no increment, and the next run deletes them |
| A full backup has expired records that are not deleted yet | A restore keeps the expiry time. A record can seem expired under a wrong clock, so dropping it could lose data |
| `lineal status` exits with 1 for a site that was taken over (shown) | The site must still rejoin or be removed |

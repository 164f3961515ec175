# Journal

Each file records one design decision: the problem, the options that were tried with their numbers, and what failed. Its figures
and class names are those of its time. [The manual](../README.md#documentation) describes the product as it is now.

[The list of bugs](bugs/README.md) has one file for each bug: how it showed, its cause, its fix and that fix's cost.

## Start here

- [The commit path](commit-path.md): how a write becomes durable and reaches the other sites
- [The level of a read that names none](read-defaults.md): why reads are linearizable by default
- [The queue's own quorum protocol](queue-protocol.md): how a log is replicated within a site
- [A log-structured store](log-structured-store.md): what replaced RocksDB, and why
- [The format level: upgrades without a stop](format-level.md): how two releases share a cluster
- [Where the main job's CPU goes, and what would not remove it](main-job-cpu.md): what limits the speed
- [Conflicting promises](conflicting-promises.md): which promises cannot all hold, and which one wins

## Records and replication

- [Imports by reference or by value](imports-by-reference.md)
- [A rebuild with no complete source](salvage.md)
- [Owners for the leader's state](leader-state-owners.md)
- [Contended keys](contended-keys.md)
- [Prefixes that name their insert site](insert-prefixes.md)
- [Confirming remote reads in batches](default-reads.md)
- [Expiry of records](expiry.md)
- [Aliases: unique second keys](aliases.md)
- [Purging tombstones](tombstone-purge.md)
- [Returning the space and the bytes of purged keys](erasure.md)
- [Deadlines across a suspension](deadline-clock.md)

## Failover and health

- [Failover on real processes, under load](failover.md)
- [The gap that clients see when a storage node fails](failover-gap.md)
- [Health means progress](health.md)
- [Slow machines, hedged reads, and load that looked like a slow disk](slow-machines.md)

## Overload

- [One design for admission and scheduling](admission.md)
- [Jitter is not overload](jitter.md)
- [Back pressure](back-pressure.md)
- [Overload, and data larger than memory](overload.md)
- [Overload between sites](forwarded-overload.md)
- [Bursts, and sites that have just started](bursts-and-cold-sites.md)

## Catch-up

- [Checkpoint copies without snapshots](checkpoint-copies.md)
- [Catch-up under live load](catch-up.md)
- [Catch-up: what limits it, and what it costs the other sites](catch-up-at-size.md)
- [Pacing a catch-up](catch-up-pacing.md)
- [Replay, and credits between sites](replay-and-credits.md)
- [Restarting and rebuilding a node whose data exceeds its memory](restart-and-rebuild.md)
- [Rebuilding a replica on another node](substitute-replicas.md)
- [The runs behind the figures for failures](failure-runs.md)

## Sites and nodes

- [Draining a site](site-drain.md)
- [Rebuilding a site that has lost its disks](site-rebuild.md)
- [Taking over a lost site](site-takeover.md)
- [Adding and removing sites](site-membership.md)
- [Retiring the nodes of a replaced site](retiring-replaced-nodes.md)
- [Four wrong answers at the edges of feeds, backups and rebuilds](lost-writes-and-cluster-identity.md)
- [Changing the nodes of a site under load](placement.md)
- [What grows faster than the cluster](scale-out.md)
- [A rolling restart that fails no request](rolling-restart.md)
- [A cold JVM as a leader](warm-up.md)

## The queue

- [The choice of queue](queue-choice.md)
- [The queue's side of the fence check](fence-check.md)
- [Queue nodes with empty or old disks](queue-old-disks.md)
- [One queue node with two disks](queue-disk-registration.md)
- [The first start of a site with many queue nodes](queue-first-start.md)
- [Queue groups](queue-groups.md)
- [The queue's use of the disk](queue-disk-use.md)
- [The queue's cost with many partitions](queue-many-partitions.md)
- [One pool of log space for all partitions](log-space-pool.md)
- [The bookie's input buffer](queue-input-buffer.md)

## The store

- [RocksDB at its best](rocksdb-at-its-best.md)
- [Cache layout](cache-layout.md)
- [The cost of an index lookup](index-directory.md)
- [Checkpoints](checkpoints.md)
- [Overlapping checkpoints](overlapping-checkpoints.md)
- [Writing back deltas](delta-write-back.md)
- [The store's CPU time and fixed costs](store-costs.md)
- [Cleaning without bursts](smooth-cleaning.md)
- [The cost of an update to a record that is not cached](uncached-apply.md)
- [Write-back on a disk that slows down](disk-congestion.md)
- [Failing over with more data than cache](warm-standbys.md)
- [Four times more data than memory](beyond-memory.md)
- [An index that outgrows the cache](oversized-index.md)
- [The seconds after the hot set shifts](hot-set-shift.md)
- [400 million records at one site](full-size.md)

## Interfaces

- [Retries and ordering in the Java client](client-retries-and-ordering.md)
- [Idempotency keys](idempotency-keys.md)
- [Redis Cluster semantics on per-record masters](redis-frontend.md)
- [Redis strings, and clients without cluster support](redis-strings.md)
- [Not making Redis clients repeat writes](redis-resends.md)
- [A connection's writes to one key](overlapping-writes.md)
- [The CPU cost of a read through Redis and HTTP](frontend-read-path.md)
- [A thousand clients with one request each](many-connections.md)
- [Hot keys, slow requests and the status page's headline](diagnosis.md)

## Feeds, backups and bulk files

- [The change feed, and backups as stored feeds](change-feed.md)
- [The change feed over HTTP, and into a pipe](http-feed.md)
- [Thin SDKs for TypeScript and Python](sdks.md)
- [Where a backup ends, and what it checks](backup-completeness.md)
- [What a backup costs: checks, compression and parts](backup-cost.md)
- [Exports that lose nothing and run nothing](export-completeness.md)
- [Ambiguous import files](import-ambiguity.md)
- [Import speed](import-speed.md)
- [Bulk load](bulk-load.md)
- [Later passes of an import and of a restore](migration-passes.md)
- [Comparing replicas under writes](verify.md)

## Security and bad input

- [Security](security.md)
- [Encryption at rest](encryption.md)
- [Allowed fields, and what reveals a hidden one](allowed-fields.md)
- [An audit log that a flood cannot empty](audit-log.md)
- [Revoking certificates by name and time](revocation.md)
- [Addresses are hints, identities are checked](identities-and-addresses.md)
- [Private data files](private-files.md)
- [Malformed messages between storage nodes](malformed-peer-messages.md)
- [Slow connections and fuzzing](slow-connections.md)
- [Results that do not depend on the locale](locale-independence.md)

## CPU and latency

- [Threading and batching in the storage node](threading-and-batching.md)
- [CPU and allocation on the request path](request-path.md)
- [Reads off the write path](read-path.md)
- [The CPU and the bytes of a write](write-path.md)
- [When a leader waits before it appends](closed-loops.md)
- [The CPU that a lightly loaded cluster uses](fixed-cost.md)
- [The fixed CPU cost, and a shard's cycles](event-loop-cycles.md)
- [Cycles on a slow network](slow-networks.md)
- [Attempts at a cheaper main job](cheaper-cycles.md)
- [What many partitions cost](many-partitions.md)
- [Steady replicas: one timer and one heartbeat per shard](steady-replicas.md)
- [Memory that a shard's partitions share](pooled-memory.md)
- [Capturing lambdas on hot paths](capturing-lambdas.md)
- [The Java client's CPU per read](client-read-path.md)
- [Where the main job's CPU and tail latency go](cpu-placement.md)
- [Why 10 s windows missed their limits](tail-latency.md)
- [The start time of a command](command-start-time.md)

## Measuring

- [The benchmark's method](benchmark-method.md)
- [The baseline](baseline.md)
- [Measuring the speed goals](speed-measurements.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [Where it goes after the fence check](time-after-the-fence-check.md)
- [Where it goes after the write path](time-after-the-write-path.md)
- [Where it goes in 0.3.0](time-in-0.3.0.md)
- [Earlier performance figures](earlier-performance.md)
- [The first run of the multi-host script](first-multihost-run.md)
- [The run in the target's shape](target-shape.md)
- [400 million records at five sites](full-size-five-sites.md)
- [One benchmark on several generator machines](distributed-benchmark.md)
- [A generator that costs its share](generator-share.md)
- [Auditing by digests that the nodes compute](slot-digests.md)
- [Comparing with Valkey, Kvrocks and MongoDB](peers.md)
- [YCSB as an outside check](ycsb.md)
- [Running 26 JVMs on one machine](local-cluster.md)
- [The WAN proxy polls on a timer](wan-proxy.md)
- [Latency and queue metrics](monitoring.md)

## Tests, builds and documents

- [The simulator: what it found, and what it can find](simulator.md)
- [The fault check](fault-check.md)
- [One fault framework for `bench` and `check`](one-fault-framework.md)
- [Failing disks, links, addresses and clocks in `lineal check`](fault-sandbox.md)
- [Tests that fail on 0.1.0](regression-tests.md)
- [Earlier testers' scripts on 0.3.0](reproduction-scripts.md)
- [The time of CI](ci-time.md)
- [The order of the demo, and the shape of the manual](manual.md)
- [A server archive without the test tools](server-archive.md)
- [The conversion of RocksDB stores, outside the server](store-migration.md)

## Independent checks and reviews

- [An independent check of 0.3.0](independent-check.md)
- [A second independent check of 0.3.0](second-independent-check.md)
- [A third independent check of 0.3.0](third-independent-check.md)
- [A fourth independent check of 0.3.0](fourth-independent-check.md)
- [An independent check of rights, the audit log and encryption](security-check.md)
- [Reviews of the operations features, and of the purge and erasure](review.md)
- [A second reading of the store and of the changed tests](store-review.md)
- [Our assumptions against the libraries' sources](library-assumptions.md)

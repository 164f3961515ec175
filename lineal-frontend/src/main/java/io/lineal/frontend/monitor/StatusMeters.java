package io.lineal.frontend.monitor;

import io.lineal.core.ReplicaStatus;
import io.lineal.core.StoreStatistics;
import io.lineal.frontend.NodeContext;
import io.lineal.security.NodeSecurity;
import io.lineal.security.RateMeter;
import io.lineal.status.NodeStatus;
import io.lineal.status.QueueNodeStatus;
import io.lineal.status.ReplicaReport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;

/** Turns one {@link NodeStatus} into meters of an empty registry. */
record StatusMeters(NodeContext node, MeterRegistry registry) {
  private static final double MILLIS_PER_SECOND = 1000;

  void addNode(NodeStatus status) {
    Tags tags = Tags.empty();
    addFlag("ready", "1 if the node should receive traffic", tags, node.view().isReady());
    long cacheBytes = status.replicas().stream().mapToLong(ReplicaReport::getCacheBytes).sum();
    addGauge("cache.bytes", "Memory of the record cache", tags, cacheBytes);
    addGauge("partitions", "Partitions of each site", tags, node.config().partitionCount());
    int standbyCount = node.config().replicaCount() - 1;
    addGauge("configured.standbys", "Standbys that each leader should have", tags, standbyCount);
    long cacheLimitBytes = node.config().settings().cacheBytes();
    addGauge("configured.cache.bytes", "The value of storage.cache_size", tags, cacheLimitBytes);
    status.streamReplicas().forEach(this::addReplica);
    status.replicas().forEach(this::addStore);
    status.queueNodes().forEach(this::addQueueNode);
    node.view().getDiagnostics().getFailureCounts().forEach(this::addFailures);
    node.view().getDiagnostics().getOverloadCounts().forEach(this::addOverloads);
    NodeSecurity security = node.security();
    if (security != null) {
      security.authenticator().listMeters().forEach(this::addIdentity);
    }
  }

  private void addIdentity(RateMeter meter) {
    Tags tags = Tags.of("identity", meter.getIdentityName(), "kind", meter.getKind());
    addCounter(
        "identity.requests", "Reads and writes within the quota", tags, meter.getAdmittedCount());
    addCounter(
        "identity.rate.limited", "Requests refused by the quota", tags, meter.getRefusedCount());
  }

  private void addFailures(String status, long count) {
    addCounter(
        "failed.requests",
        "Attempts that a replica refused or left unknown",
        Tags.of("status", status),
        count);
  }

  private void addOverloads(String cause, long count) {
    addCounter(
        "overloaded.requests", "Attempts refused as overloaded", Tags.of("cause", cause), count);
  }

  private void addQueueNode(QueueNodeStatus queueNode) {
    Tags tags = Tags.of("queue_node", queueNode.node());
    addFlag("queue.ready", "1 if the queue node is in a quorum", tags, queueNode.ready());
    addFlag("queue.connected", "1 if appends reach the queue node", tags, queueNode.connected());
    QueueNodeStatus.Journal journal = queueNode.journal();
    if (journal != null) {
      addGauge("queue.journal.bytes", "Size of the journal files", tags, journal.sizeBytes());
      addGauge("queue.disk.free.bytes", "Free space beside them", tags, journal.diskFreeBytes());
      addCounter("queue.fsyncs", "Journal batches made durable", tags, journal.writeCount());
      addCounter("queue.fsync.seconds", "Time of those writes", tags, journal.writeSeconds());
    }
  }

  private void addReplica(ReplicaStatus replica) {
    Tags tags = Tags.of("partition", Integer.toString(replica.partition()));
    addFlag("leader", "1 if the replica leads its partition", tags, replica.leader());
    addFlag("readable", "1 if the replica answers ANY reads", tags, replica.readable());
    addFlag("healthy", "1 if the replica makes progress", tags, replica.healthy());
    addGauge("epoch", "Highest leader epoch seen", tags, replica.epoch());
    addGauge("log.position", "Last applied log position", tags, replica.position());
    addGauge("checkpoint.position", "Last persisted position", tags, replica.checkpointPosition());
    addCounters(replica.counters(), tags);
    if (replica.leader()) {
      addGauge("log.bytes", "Untrimmed log, before compression", tags, replica.logBytes());
      addGauge("standbys", "Standbys that are current", tags, replica.synchronizedStandbyCount());
      for (ReplicaStatus.SiteLag lag : replica.sites()) {
        addLag(lag, tags.and("origin", node.getSiteName(lag.site())));
      }
    }
  }

  private void addStore(ReplicaReport replica) {
    StoreStatistics store = replica.store();
    if (store == null) {
      return;
    }
    Tags tags = Tags.of("partition", Integer.toString(replica.status().partition()));
    addGauge("store.records", "Records, tombstones included", tags, store.recordCount());
    addGauge("store.index.bytes", "Memory of the key index", tags, store.indexBytes());
    addGauge("store.dirty.bytes", "Cached changes not yet written", tags, store.dirtyBytes());
    addGauge("store.disk.bytes", "Size of the segment files", tags, store.diskBytes());
    addGauge("store.live.bytes", "Current records in those files", tags, store.liveBytes());
    addCounter("store.hits", "Lookups answered from memory", tags, store.hitCount());
    addCounter("store.misses", "Lookups of an uncached record", tags, store.missCount());
    addCounter("store.disk.reads", "Reads for any purpose", tags, store.diskReadCount());
  }

  private void addCounters(ReplicaStatus.Counters totals, Tags tags) {
    addCounter("requests", "Requests from all interfaces", tags, totals.requests());
    addCounter("commits", "Writes committed as master", tags, totals.commits());
    addCounter("moves", "Mastership moves to another site", tags, totals.moves());
    addCounter("forwards", "Requests forwarded to another site", tags, totals.forwards());
    addCounter("log.appends", "Log entries appended", tags, totals.appends());
    addCounter("log.appended.bytes", "Bytes appended to the log", tags, totals.appendedBytes());
    addCounter("applied.mutations", "Mutations applied", tags, totals.appliedMutations());
    addCounter("failovers", "Promotions that were not handovers", tags, totals.failovers());
    addCounter("checkpoints", "Checkpoints written", tags, totals.checkpoints());
    addCounter("copies", "Checkpoint copies completed", tags, totals.completedCopies());
    addCounter("copied.records", "Records received in copies", tags, totals.copiedRecords());
    addCounter("copied.bytes", "Bytes received in copies", tags, totals.copiedBytes());
    addCounter("damaged.records", "Records found damaged on disk", tags, totals.damagedRecords());
    addCounter("repaired.records", "Damaged records replaced", tags, totals.repairedRecords());
  }

  private void addLag(ReplicaStatus.SiteLag lag, Tags tags) {
    addFlag("origin.reachable", "1 if the origin site is reachable", tags, lag.reachable());
    addGauge("lag.messages", "Mutations of the origin not yet applied", tags, lag.lagMessages());
    addGauge("lag.seconds", "Time behind the origin", tags, lag.lagMillis() / MILLIS_PER_SECOND);
    if (lag.copyProgress() >= 0) {
      addGauge("copy.progress.ratio", "Completed part of a copy", tags, lag.copyProgress());
    }
    if (lag.remainingMillis() >= 0) {
      double seconds = lag.remainingMillis() / MILLIS_PER_SECOND;
      addGauge("catchup.remaining.seconds", "Estimated time until the lag is gone", tags, seconds);
    }
  }

  private void addFlag(String name, String description, Tags tags, boolean value) {
    addGauge(name, description, tags, value ? 1 : 0);
  }

  private void addGauge(String name, String description, Tags tags, Number value) {
    Gauge.builder("lineal." + name, () -> value)
        .description(description)
        .tags(tags)
        .register(registry);
  }

  private void addCounter(String name, String description, Tags tags, Number total) {
    Counter.builder("lineal." + name)
        .description(description)
        .tags(tags)
        .register(registry)
        .increment(total.doubleValue());
  }
}

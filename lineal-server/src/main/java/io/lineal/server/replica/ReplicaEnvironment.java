package io.lineal.server.replica;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Settings;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.MemoryLimits;
import io.lineal.core.ReplicaSettings;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.SlotRange;
import io.lineal.core.spi.Scheduler;
import io.lineal.core.spi.Transport;
import io.lineal.core.tick.HeartbeatTable;
import io.lineal.core.tick.ShardTicker;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.protocol.Generations;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.queue.LogProvider;
import io.lineal.server.diagnosis.MonitoringEvents;
import io.lineal.server.net.Shard;
import io.lineal.server.peer.PeerLinks;
import io.lineal.server.placement.LogSpacePool;
import io.lineal.server.placement.ReplicaState;
import io.lineal.server.placement.SiteMonitor;
import io.lineal.store.PartitionStore;
import io.lineal.store.StoreEngine;
import io.lineal.store.disk.DiskReader;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What the replicas of one node share.
 *
 * @param links the outgoing links of each of {@code shards}
 * @param diskReaders the reader of each of {@code shards}
 * @param controlShard the thread of {@code monitor}
 * @param isWarm false while the node runs its warm-up
 * @param memoryBytes the sum of the {@link MemoryLimits} of the replicas
 */
public record ReplicaEnvironment(
    ClusterConfig config,
    StorageNodeConfig self,
    List<Shard> shards,
    List<PeerLinks> links,
    HeartbeatTable heartbeats,
    Shard controlShard,
    SiteMonitor monitor,
    StoreEngine stores,
    List<DiskReader> diskReaders,
    LogProvider queue,
    LogSpacePool logSpace,
    BooleanSupplier isWarm,
    ReplicaLatencies latencies,
    RequestDiagnostics diagnostics,
    MonitoringEvents events,
    NodeExpiryClock expiryClock,
    ClockSynchronization clockSynchronization,
    NodeFormatLevel formatLevel,
    long memoryBytes) {
  private static final SecureRandom RANDOM = new SecureRandom();

  int getShardIndex(int partition) {
    return monitor.getView().placement().getShard(self, partition, shards.size());
  }

  PartitionTransport createTransport(int partition, int shardIndex) {
    return new PartitionTransport(partition, links.get(shardIndex), monitor);
  }

  /** Only for the thread of that shard. */
  ShardTicker getTicker(int shardIndex) {
    Shard shard = shards.get(shardIndex);
    return shard.getShared(
        ShardTicker.class,
        () ->
            new ShardTicker(
                new ShardScheduler(shard),
                heartbeats,
                (node, message) ->
                    links
                        .get(shardIndex)
                        .send(
                            node,
                            Transport.Lane.CONTROL,
                            new PeerFrame(PeerFrame.SHARD_HEARTBEAT, message)),
                ShardTicker.MIN_STEADY_REPLICA_COUNT));
  }

  /** Blocks while the files are opened. */
  PartitionStore openStore(
      int partition, int shardIndex, Scheduler owner, Consumer<Throwable> onFailure)
      throws IOException {
    SlotRange slots = SlotRange.ofPartition(partition, config.partitionCount());
    return stores.open(partition, slots, owner, diskReaders.get(shardIndex), onFailure);
  }

  ReplicaSettings createSettings(int partition) {
    Settings settings = config.settings();
    SitePlacement site = monitor.getView().getLocalPlacement();
    // A new node has few replicas yet, and must leave memory for the rest of its share.
    int localReplicaCount =
        Math.max(
            site.listPartitions(self.id()).size(),
            Math.ceilDiv(
                config.partitionCount() * config.replicaCount(), site.listActiveNodes().size()));
    return new ReplicaSettings(
        self.site(),
        SiteSet.of(SiteNames.listIds(monitor.getView().placement().siteNames())),
        self.id(),
        partition,
        config.partitionCount(),
        RANDOM.nextLong(),
        settings.suspicionTimeout(),
        settings.appendInterval(),
        settings.historyBytes() / localReplicaCount,
        new MemoryLimits(memoryBytes / localReplicaCount, memoryBytes / shards.size()),
        settings.copyBytesPerSecond() / Math.ceilDiv(localReplicaCount, config.replicaCount()),
        () -> logSpace.getLimits(partition),
        settings.feedRetention(),
        // G9: a purge refuses older feed positions.
        Collections.max(List.of(settings.tombstoneRetention(), settings.feedRetention())),
        Generations.getVersionBase(settings.generation()),
        queue.getQueueId().getLeastSignificantBits() | 1,
        formatLevel.getInitialLevel());
  }

  /**
   * Must precede the publication of a replica's state, because a client uses no replica before it
   * knows the cluster's ID (F9).
   */
  void publishClusterId(long clusterId) {
    controlShard.executeUnlessShutDown(() -> monitor.setClusterId(clusterId));
  }

  void publishState(ReplicaState state) {
    controlShard.executeUnlessShutDown(() -> monitor.setLocalState(state));
  }

  void withdrawState(int partition) {
    controlShard.executeUnlessShutDown(() -> monitor.removeLocalState(partition));
  }
}

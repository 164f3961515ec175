package io.lineal.frontend.redis;

import io.lineal.config.Assignment;
import io.lineal.config.Placement;
import io.lineal.frontend.NodeContext;
import io.lineal.status.NodeStatus;
import io.lineal.status.ReplicaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The partitions that {@code SCAN} covers at each cluster port of a node. A client scans the
 * masters of a topology that can be of any age, one after another, and gets no redirect. So a port
 * keeps covering every partition for which a client can have seen it listed, and also those of
 * which its node is the preferred leader. A node that has restarted does not know what it led
 * before, so it covers all partitions. Keys can then repeat, as Redis allows. Thread-safe.
 */
public final class ScanCoverage {
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

  /**
   * While a new cluster starts, a partition is led by whichever node is first. Such a lead counts
   * only once the partition has a record, or has been at its preferred leader, or after this time.
   */
  private static final Duration START_DURATION = Duration.ofMinutes(1);

  private record Claim(int partition, int endpointId) {}

  private final NodeContext node;
  private final long startNanos = System.nanoTime();
  private final Set<Claim> claims = new HashSet<>();
  private final Set<Integer> settledPartitions = new HashSet<>();

  public ScanCoverage(NodeContext node) {
    this.node = node;
  }

  /** Records what this node leads, because the other nodes tell their clients so. */
  public void sampleLeaders() {
    if (!recordLeaders()) {
      var _ = node.view().collectStatus().thenAccept(this::settlePartitionsWithRecords);
    }
  }

  private synchronized void settlePartitionsWithRecords(NodeStatus status) {
    for (ReplicaReport report : status.replicas()) {
      if (report.store() != null && report.store().recordCount() > 0) {
        settledPartitions.add(report.status().partition());
      }
    }
    recordLeaders();
  }

  /** Returns true if all partitions are settled. */
  private synchronized boolean recordLeaders() {
    Placement placement = node.view().getPlacement();
    boolean hasStarted = System.nanoTime() - startNanos > START_DURATION.toNanos();
    int selfId = node.self().id();
    for (int partition = 0; partition < node.config().partitionCount(); partition++) {
      int leaderId = node.view().getLeader(partition);
      Assignment assignment = placement.getSite(node.self().site()).partitions().get(partition);
      int preferredId = assignment.listFinalNodes().getFirst();
      if (hasStarted || leaderId == preferredId) {
        settledPartitions.add(partition);
      }
      if (preferredId == selfId
          || (leaderId == selfId && settledPartitions.contains(partition))
          || node.view().hasRestarted()) {
        int portIndex = placement.getRespPortIndex(node.self(), partition);
        claims.add(new Claim(partition, new Endpoint(node.self(), portIndex).getId()));
      }
    }
    return settledPartitions.size() == node.config().partitionCount();
  }

  /** Records a topology that a client is about to get, with one range for each partition. */
  synchronized void recordTopology(List<SlotMap.Range> ranges) {
    for (int partition = 0; partition < ranges.size(); partition++) {
      claims.add(new Claim(partition, ranges.get(partition).owner().getId()));
    }
  }

  /**
   * Returns the ID of each partition's owner, which is the port of {@code slots} if it covers it.
   */
  synchronized List<Integer> getOwnerIds(SlotMap slots) {
    recordLeaders();
    int selfId = slots.getSelf().getId();
    List<Integer> ownerIds = new ArrayList<>(slots.getOwnerIds());
    for (int partition = 0; partition < ownerIds.size(); partition++) {
      if (claims.contains(new Claim(partition, selfId))) {
        ownerIds.set(partition, selfId);
      }
    }
    return ownerIds;
  }
}

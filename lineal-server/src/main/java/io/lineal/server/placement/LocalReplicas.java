package io.lineal.server.placement;

import io.lineal.status.ReplicaReport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The replicas of this node, as {@link PlacementService} controls them. Thread-safe. */
public interface LocalReplicas {
  /**
   * Starts the replicas on disk, once. One that is no longer assigned may be the only current one.
   */
  void start() throws IOException;

  /** Starts a replica of {@code partition}, unless the node has one. Does not block. */
  void addReplica(int partition);

  /** Stops and deletes the replica of {@code partition}. Does not block. */
  void removeReplica(int partition);

  boolean hasReplica(int partition);

  CompletableFuture<List<ReplicaReport>> collectReports();
}

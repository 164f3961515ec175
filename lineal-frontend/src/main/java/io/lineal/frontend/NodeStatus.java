package io.lineal.frontend;

import io.lineal.core.ReplicaStatus;
import io.lineal.frontend.monitor.ReplicaLatencies;
import java.util.List;

/**
 * A snapshot of one storage node.
 *
 * @param cacheBytes the memory that the record caches of all replicas use
 */
public record NodeStatus(
    List<ReplicaStatus> replicas,
    long cacheBytes,
    List<StoreStatus> stores,
    ReplicaLatencies latencies,
    List<QueueNodeStatus> queueNodes) {}

package io.lineal.status;

import io.lineal.core.ReplicaStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one storage node. Its JSON form is the answer to {@code GET /v1/status} and to a
 * status request of the native protocol, so a component's name is part of the public interface.
 */
public record NodeStatus(
    String node,
    String site,
    int generation,
    long tombstoneRetentionMillis,
    boolean ready,
    Map<String, Integer> formats,
    long pid,
    double cpuSeconds,
    long rssBytes,
    long crossSiteBytesSent,
    List<Integer> preferredPartitions,
    List<ReplicaReport> replicas,
    List<LatencyHistogram> latencies,
    List<QueueNodeStatus> queueNodes,
    @Nullable MonitoringStatus monitoring,
    @Nullable EncryptionStatus encryption) {
  /** A node may run another build, so unknown members are ignored and absent lists are empty. */
  public static NodeStatus parseJson(String json) throws IOException {
    NodeStatus status = StatusJson.parse(json, NodeStatus.class);
    if (status == null || status.node == null) {
      throw new IOException("expected a node status, but the document has no member \"node\"");
    }
    return status;
  }

  public String toJson() {
    return StatusJson.format(this);
  }

  public Stream<ReplicaStatus> streamReplicas() {
    return replicas.stream().map(ReplicaReport::status);
  }
}

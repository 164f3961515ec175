package io.lineal.frontend.monitor;

import io.lineal.core.ReplicaStatus;
import io.lineal.status.LatencyHistogram;
import io.lineal.status.NodeStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** One node's counters of the last five minutes, with which the status page starts its charts. */
public final class ActivityHistory {
  public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_SAMPLE_COUNT = 61;

  /** {@code summarizeNode} in samples.js derives the same members from a status. */
  public record Counters(
      long pid,
      long runningReplicaCount,
      long leaderCount,
      long requestCount,
      long commitCount,
      long failureCount,
      long maxLagMillis,
      List<LatencyHistogram> latencies) {}

  public record Sample(long ageMillis, Counters counters) {}

  /** {@code samples} has the newest first. */
  public record Report(long intervalMillis, List<Sample> samples) {}

  private record Entry(long nanos, Counters counters) {}

  private final Deque<Entry> entries = new ArrayDeque<>();

  public synchronized void addSample(NodeStatus status) {
    entries.addFirst(new Entry(System.nanoTime(), summarizeStatus(status)));
    if (entries.size() > MAX_SAMPLE_COUNT) {
      entries.removeLast();
    }
  }

  public synchronized Report createReport() {
    long nowNanos = System.nanoTime();
    return new Report(
        SAMPLE_INTERVAL.toMillis(),
        entries.stream()
            .map(
                entry ->
                    new Sample(
                        Duration.ofNanos(nowNanos - entry.nanos()).toMillis(), entry.counters()))
            .toList());
  }

  private static Counters summarizeStatus(NodeStatus status) {
    List<ReplicaStatus> leaders = status.streamReplicas().filter(ReplicaStatus::leader).toList();
    return new Counters(
        status.pid(),
        status.replicas().stream().filter(replica -> replica.store() != null).count(),
        leaders.size(),
        status.streamReplicas().mapToLong(replica -> replica.counters().requests()).sum(),
        status.streamReplicas().mapToLong(replica -> replica.counters().commits()).sum(),
        status.monitoring() == null
            ? 0
            : status.monitoring().failedRequests().values().stream()
                .mapToLong(Long::longValue)
                .sum(),
        leaders.stream()
            .flatMap(leader -> leader.sites().stream())
            .mapToLong(ReplicaStatus.SiteLag::lagMillis)
            .max()
            .orElse(0),
        status.latencies());
  }
}

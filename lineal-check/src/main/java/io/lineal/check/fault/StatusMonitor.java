package io.lineal.check.fault;

import io.lineal.admin.Json;
import io.lineal.check.load.Endpoints;
import io.lineal.cluster.fault.Fault;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.ReplicaStatus;
import io.lineal.status.EncryptionStatus;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Polls {@code /v1/status} of every storage node, and keeps its counters across restarts. */
public final class StatusMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A checkpoint copy that {@code receiver} takes from the leader at {@code sourceSite}. */
  record Copy(StorageNodeConfig receiver, int partition, int sourceSite) {}

  private record Counter(StorageNodeConfig node, long pid, int partition, String name) {}

  private final Endpoints endpoints;
  private final ScheduledExecutorService executor;
  private final Map<Counter, Long> counters = new ConcurrentHashMap<>();
  private final Map<StorageNodeConfig, NodeStatus> currentStatuses = new ConcurrentHashMap<>();

  public StatusMonitor(ClusterConfig config, Endpoints endpoints) {
    this.endpoints = endpoints;
    executor =
        Executors.newScheduledThreadPool(
            config.getStorageNodes().size(), Thread.ofVirtual().factory());
    config.sites().forEach(this::addSite);
  }

  void addSite(SiteConfig site) {
    for (StorageNodeConfig node : site.storageNodes()) {
      var _ =
          executor.scheduleWithFixedDelay(
              () -> pollNode(node), 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** Returns the sum of the counter {@code name} over all replicas that {@code site} has had. */
  public long sumCounter(String name, int site) {
    return counters.entrySet().stream()
        .filter(entry -> entry.getKey().name().equals(name))
        .filter(entry -> site == Fault.ALL_SITES || entry.getKey().node().site() == site)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Returns the leaders at the nodes of {@code site} that have answered their last poll. */
  List<ReplicaStatus> listLeaders(int site) {
    return currentStatuses.entrySet().stream()
        .filter(status -> status.getKey().site() == site)
        .flatMap(status -> status.getValue().streamReplicas())
        .filter(ReplicaStatus::leader)
        .toList();
  }

  /** Counts the nodes that have answered their last poll, and that encrypt new data. */
  long countEncryptingNodes() {
    return currentStatuses.values().stream()
        .map(NodeStatus::encryption)
        .filter(status -> status != null && !status.activeKey().equals(EncryptionStatus.NO_KEY))
        .count();
  }

  /** Returns a copy to {@code site} that has begun and is less than half complete. */
  Optional<Copy> findCopy(int site) {
    for (Map.Entry<StorageNodeConfig, NodeStatus> status : currentStatuses.entrySet()) {
      for (ReplicaStatus replica : status.getValue().streamReplicas().toList()) {
        for (ReplicaStatus.SiteLag origin : replica.sites()) {
          double progress = origin.copyProgress();
          if (status.getKey().site() == site && progress > 0 && progress < 0.5) {
            return Optional.of(new Copy(status.getKey(), replica.partition(), origin.site()));
          }
        }
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void pollNode(StorageNodeConfig node) {
    HttpRequest request = endpoints.createHttpRequest(node, "/v1/status").timeout(TIMEOUT).build();
    try {
      NodeStatus status =
          NodeStatus.parseJson(
              endpoints.getHttpClient().send(request, BodyHandlers.ofString()).body());
      recordCounters(node, status);
      currentStatuses.put(node, status);
    } catch (IOException unavailable) {
      currentStatuses.remove(node);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Keeps the highest values, because a replica that has stopped reports zeros. */
  private void recordCounters(StorageNodeConfig node, NodeStatus status) {
    for (ReplicaStatus replica : status.streamReplicas().toList()) {
      Json.toTree(replica.counters())
          .forEachEntry(
              (name, value) ->
                  counters.merge(
                      new Counter(node, status.pid(), replica.partition(), name),
                      value.asLong(),
                      Math::max));
    }
  }
}

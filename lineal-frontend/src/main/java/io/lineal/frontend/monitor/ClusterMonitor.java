package io.lineal.frontend.monitor;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.client.LinealException;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.Slots;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the storage nodes of all sites for their state. A node that fails has an error entry. */
public final class ClusterMonitor {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long STATUS_CACHE_NANOS = Duration.ofMillis(500).toNanos();

  private final ClusterConfig config;
  private final Supplier<Placement> placement;
  private final PeerClient peers;
  private @Nullable CompletableFuture<ObjectNode> cachedStatus;
  private long cachedStatusNanos;

  public ClusterMonitor(ClusterConfig config, Supplier<Placement> placement, PeerClient peers) {
    this.placement = placement;
    this.config = config;
    this.peers = peers;
  }

  /** Returns the status of every node. Concurrent viewers share one round of requests. */
  public synchronized CompletableFuture<ObjectNode> collectStatus() {
    long now = System.nanoTime();
    if (cachedStatus == null
        || (cachedStatus.isDone() && now - cachedStatusNanos > STATUS_CACHE_NANOS)) {
      ObjectNode cluster = MAPPER.createObjectNode();
      cluster.put("name", config.name()).put("partition_count", config.partitionCount());
      cluster.put("replica_count", config.replicaCount());
      cluster.put("time_millis", System.currentTimeMillis());
      ArrayNode siteNames = cluster.putArray("sites");
      ArrayNode siteIds = cluster.putArray("site_ids");
      List<String> names = placement.get().siteNames();
      for (int site : SiteNames.listIds(names)) {
        siteNames.add(names.get(site));
        siteIds.add(site);
      }
      cachedStatusNanos = now;
      cachedStatus = queryAllNodes("/v1/status").thenApply(nodes -> cluster.set("nodes", nodes));
    }
    return cachedStatus;
  }

  /** Returns each replica's version of {@code key}, and the master that the newest one names. */
  public CompletableFuture<ObjectNode> locate(Key key) {
    int partition = Slots.getPartition(key.getSlot(), config.partitionCount());
    List<StorageNodeConfig> replicas = placement.get().listReplicas(partition);
    String path = "/v1/replica/" + HexFormat.of().withPrefix("%").formatHex(key.getBytes());
    return queryNodes(replicas, path)
        .thenApply(
            answers -> {
              ObjectNode location = MAPPER.createObjectNode();
              location.put("slot", key.getSlot()).put("partition", partition);
              answers
                  .valueStream()
                  .filter(answer -> answer.has("version"))
                  .max(Comparator.comparingLong(answer -> answer.path("version").asLong()))
                  .ifPresent(
                      newest -> {
                        location.set("version", newest.get("version"));
                        location.set("master_site", newest.get("master_site"));
                      });
              return location.set("replicas", answers);
            });
  }

  /** Returns each node's answer to a GET of {@code target}, with its name and site. */
  public CompletableFuture<ArrayNode> queryAllNodes(String target) {
    return queryNodes(placement.get().listNodes(), target);
  }

  private CompletableFuture<ArrayNode> queryNodes(List<StorageNodeConfig> nodes, String path) {
    List<CompletableFuture<ObjectNode>> answers =
        nodes.stream().map(node -> queryNode(node, path)).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                MAPPER
                    .createArrayNode()
                    .addAll(answers.stream().map(CompletableFuture::join).toList()));
  }

  private CompletableFuture<ObjectNode> queryNode(StorageNodeConfig node, String path) {
    return peers
        .fetch(node, path)
        .thenApplyAsync(ClusterMonitor::parseObject)
        .exceptionally(ClusterMonitor::describeFailure)
        .thenApply(
            answer ->
                answer
                    .put("node", node.name())
                    .put("site", SiteNames.getName(placement.get().siteNames(), node.site())));
  }

  private static ObjectNode parseObject(String json) {
    try {
      return MAPPER.readValue(json, ObjectNode.class);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static ObjectNode describeFailure(Throwable failure) {
    String cause = LinealException.unwrap(failure).getMessage();
    return MAPPER.createObjectNode().put("error", requireNonNullElse(cause, "timed out"));
  }
}

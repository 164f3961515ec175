package io.lineal.config;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One site.
 *
 * @param id fixed for the cluster's lifetime, because records and logs store it
 * @param roundTrips the round trip to other sites, by site name; only tools read it
 */
public record SiteConfig(
    int id,
    String name,
    List<StorageNodeConfig> storageNodes,
    List<QueueNodeConfig> queueNodes,
    Map<String, Duration> roundTrips) {

  public SiteConfig {
    Checks.checkName(name);
    Checks.checkRange("the id of site " + name, id, 0, ClusterConfig.MAX_SITE_COUNT - 1);
    if (queueNodes.isEmpty() || queueNodes.size() == 2) {
      throw new ConfigException(
          String.format(
              Locale.ROOT,
              "site %s has %d queue nodes; expected at least 3 (or 1, which tolerates no failure)",
              name,
              queueNodes.size()));
    }
    storageNodes = List.copyOf(storageNodes);
    queueNodes = List.copyOf(queueNodes);
    roundTrips = Map.copyOf(roundTrips);
  }

  /** Returns the storage nodes, then the queue nodes. */
  public List<NodeConfig> listNodes() {
    return Stream.<NodeConfig>concat(storageNodes.stream(), queueNodes.stream()).toList();
  }

  public SiteConfig withNode(NodeConfig node) {
    return switch (node) {
      case StorageNodeConfig storage ->
          new SiteConfig(
              id,
              name,
              Stream.concat(storageNodes.stream(), Stream.of(storage)).toList(),
              queueNodes,
              roundTrips);
      case QueueNodeConfig queue ->
          new SiteConfig(
              id,
              name,
              storageNodes,
              Stream.concat(queueNodes.stream(), Stream.of(queue)).toList(),
              roundTrips);
    };
  }

  public SiteConfig withoutNode(NodeConfig removed) {
    return new SiteConfig(
        id,
        name,
        storageNodes.stream().filter(node -> !removed.equals(node)).toList(),
        queueNodes.stream().filter(node -> !removed.equals(node)).toList(),
        roundTrips);
  }

  SiteConfig withoutRoundTrip(String siteName) {
    Map<String, Duration> remaining = new HashMap<>(roundTrips);
    remaining.remove(siteName);
    return new SiteConfig(id, name, storageNodes, queueNodes, remaining);
  }
}

package io.lineal.config;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One site.
 *
 * @param id the site's index in the configuration
 * @param roundTrips the round trip to other sites, by site name; only tools read it
 */
public record SiteConfig(
    int id,
    String name,
    List<StorageNodeConfig> storageNodes,
    List<QueueNodeConfig> queueNodes,
    Map<String, Duration> roundTrips) {

  private static final Set<Integer> QUEUE_NODE_COUNTS = Set.of(1, 3, 5);

  public SiteConfig {
    Checks.checkName(name);
    if (!QUEUE_NODE_COUNTS.contains(queueNodes.size())) {
      throw new ConfigException(
          "site %s has %d queue nodes; expected 3 or 5 (or 1, which tolerates no failure)"
              .formatted(name, queueNodes.size()));
    }
    storageNodes = List.copyOf(storageNodes);
    queueNodes = List.copyOf(queueNodes);
    roundTrips = Map.copyOf(roundTrips);
  }
}

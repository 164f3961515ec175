package io.lineal.config;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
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

  private static final int MIN_GROUP_SIZE = 3;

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
    checkQueueGroups(name, queueNodes);
    storageNodes = List.copyOf(storageNodes);
    queueNodes = List.copyOf(queueNodes);
    roundTrips = Map.copyOf(roundTrips);
  }

  private static void checkQueueGroups(String siteName, List<QueueNodeConfig> queueNodes) {
    Map<Integer, List<String>> namesByGroup =
        queueNodes.stream()
            .collect(
                Collectors.groupingBy(
                    QueueNodeConfig::group,
                    TreeMap::new,
                    Collectors.mapping(QueueNodeConfig::name, Collectors.toList())));
    namesByGroup.forEach(
        (group, names) -> {
          if (names.size() < MIN_GROUP_SIZE && namesByGroup.size() > 1) {
            throw new ConfigException(
                String.format(
                    Locale.ROOT,
                    "group %d of site %s has only the queue nodes %s; expected at least %d. A node without the key group is in group %d",
                    group,
                    siteName,
                    names,
                    MIN_GROUP_SIZE,
                    QueueNodeConfig.DEFAULT_GROUP));
          }
        });
  }

  public int countQueueGroups() {
    return (int) queueNodes.stream().map(QueueNodeConfig::group).distinct().count();
  }

  /** Returns the storage nodes, then the queue nodes. */
  public List<NodeConfig> listNodes() {
    return Stream.<NodeConfig>concat(storageNodes.stream(), queueNodes.stream()).toList();
  }

  public SiteConfig withNode(NodeConfig node) {
    return withNodes(List.of(node));
  }

  public SiteConfig withNodes(List<? extends NodeConfig> added) {
    List<StorageNodeConfig> nextStorageNodes = new ArrayList<>(storageNodes);
    List<QueueNodeConfig> nextQueueNodes = new ArrayList<>(queueNodes);
    for (NodeConfig node : added) {
      switch (node) {
        case StorageNodeConfig storage -> nextStorageNodes.add(storage);
        case QueueNodeConfig queue -> nextQueueNodes.add(queue);
      }
    }
    return new SiteConfig(id, name, nextStorageNodes, nextQueueNodes, roundTrips);
  }

  public SiteConfig withoutNode(NodeConfig removed) {
    return withoutNodes(List.of(removed));
  }

  public SiteConfig withoutNodes(List<? extends NodeConfig> removed) {
    return new SiteConfig(
        id,
        name,
        storageNodes.stream().filter(node -> !removed.contains(node)).toList(),
        queueNodes.stream().filter(node -> !removed.contains(node)).toList(),
        roundTrips);
  }

  SiteConfig withoutRoundTrip(String siteName) {
    Map<String, Duration> remaining = new HashMap<>(roundTrips);
    remaining.remove(siteName);
    return new SiteConfig(id, name, storageNodes, queueNodes, remaining);
  }
}

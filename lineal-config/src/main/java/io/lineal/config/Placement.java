package io.lineal.config;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one site knows of the storage nodes and replicas of all sites.
 *
 * @param nodesById an index of the nodes of {@code sites}
 */
public record Placement(List<SitePlacement> sites, Map<Integer, StorageNodeConfig> nodesById) {

  public Placement(List<SitePlacement> sites) {
    this(
        List.copyOf(sites),
        sites.stream()
            .flatMap(site -> site.nodes().stream())
            .collect(
                Collectors.toUnmodifiableMap(
                    StorageNodeConfig::id, node -> node, (first, _) -> first)));
  }

  /** Returns the placement with which a cluster of {@code config} is created. */
  public static Placement createInitial(ClusterConfig config) {
    return new Placement(
        config.sites().stream()
            .map(site -> SitePlacement.createInitial(config, site.id(), 0))
            .toList());
  }

  public SitePlacement getSite(int site) {
    return sites.get(site);
  }

  public @Nullable StorageNodeConfig findNode(int id) {
    return nodesById.get(id);
  }

  public List<StorageNodeConfig> listNodes() {
    return sites.stream().flatMap(site -> site.nodes().stream()).toList();
  }

  /** Returns the nodes of all sites that have a replica of {@code partition}. */
  public List<StorageNodeConfig> listReplicas(int partition) {
    return sites.stream()
        .flatMap(site -> site.partitions().get(partition).listNodes().stream())
        .map(nodesById::get)
        .toList();
  }

  /**
   * Returns the shard that owns {@code partition} on {@code node}, or would own a surplus replica.
   */
  public int getShard(StorageNodeConfig node, int partition, int threadCount) {
    for (Assignment.Replica replica :
        sites.get(node.site()).partitions().get(partition).replicas()) {
      if (replica.node() == node.id()) {
        return replica.threadIndex() % threadCount;
      }
    }
    return partition % threadCount;
  }

  /**
   * Refuses {@code node} if a member has its name or its ID, but not both, or if it is new and a
   * member has one of its ports. Members may take over each other's addresses (N5).
   */
  public void checkIdentity(StorageNodeConfig node) {
    for (StorageNodeConfig member : listNodes()) {
      boolean sameName = member.name().equalsIgnoreCase(node.name());
      boolean sameId = member.id() == node.id();
      if (sameName != sameId || (sameId && member.site() != node.site())) {
        throw new ConfigException(
            String.format(
                Locale.ROOT,
                ("%s has id = %d in the configuration, but the cluster has %s with id = %d;"
                    + " give every storage node the id that 'lineal node list' shows, and a new node an unused one"),
                node.name(),
                node.id(),
                member.name(),
                member.id()));
      }
      if (findNode(node.id()) == null
          && !Collections.disjoint(member.getAddresses(), node.getAddresses())) {
        throw new ConfigException(
            "%s has an address of the member %s".formatted(node.name(), member.name()));
      }
    }
  }

  /** Takes {@code site} if it is newer than the one that is known. */
  public Placement withSite(SitePlacement site) {
    if (site.version() <= sites.get(site.site()).version()) {
      return this;
    }
    List<SitePlacement> next = new ArrayList<>(sites);
    next.set(site.site(), site);
    return new Placement(next);
  }
}

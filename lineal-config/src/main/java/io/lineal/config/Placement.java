package io.lineal.config;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.SiteNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one site knows of the storage nodes and replicas of all sites.
 *
 * @param clusterId F9: 0 until a replica of this site has logged it
 * @param siteNames by site ID, as {@link SiteNames} reads them. It never shrinks, so that no ID is
 *     used twice
 * @param sitesById lacks an added site until that has sent its placement
 * @param nodesBySite an index by site and node ID. Two sites may have added the same node ID
 */
public record Placement(
    long clusterId,
    List<String> siteNames,
    Map<Integer, SitePlacement> sitesById,
    Map<Integer, Map<Integer, StorageNodeConfig>> nodesBySite) {
  public Placement(List<String> siteNames, List<SitePlacement> sites) {
    this(0, siteNames, sites);
  }

  public Placement(long clusterId, List<String> siteNames, List<SitePlacement> sites) {
    this(
        clusterId,
        List.copyOf(siteNames),
        sites.stream().collect(Collectors.toUnmodifiableMap(SitePlacement::site, site -> site)),
        sites.stream()
            .collect(Collectors.toUnmodifiableMap(SitePlacement::site, Placement::indexNodes)));
  }

  private static Map<Integer, StorageNodeConfig> indexNodes(SitePlacement site) {
    return site.nodes().stream()
        .collect(
            Collectors.toUnmodifiableMap(StorageNodeConfig::id, node -> node, (first, _) -> first));
  }

  /** Returns the placement with which a cluster of {@code config} is created. */
  public static Placement createInitial(ClusterConfig config) {
    return new Placement(
        config.getSiteNames(),
        config.sites().stream()
            .map(site -> SitePlacement.createInitial(config, site.id(), 0))
            .toList());
  }

  public SitePlacement getSite(int site) {
    return requireNonNull(sitesById.get(site));
  }

  /** Returns the sites whose nodes are known, in the order of their IDs. */
  public List<SitePlacement> listSites() {
    return sitesById.values().stream()
        .sorted(Comparator.comparingInt(SitePlacement::site))
        .toList();
  }

  public @Nullable StorageNodeConfig findNode(int site, int id) {
    return nodesBySite.getOrDefault(site, Map.of()).get(id);
  }

  public List<StorageNodeConfig> listNodes() {
    return listSites().stream().flatMap(site -> site.nodes().stream()).toList();
  }

  /** Returns the nodes of all sites that have a replica of {@code partition}. */
  public List<StorageNodeConfig> listReplicas(int partition) {
    return listSites().stream()
        .flatMap(
            site ->
                site.partitions().get(partition).listNodes().stream()
                    .map(id -> requireNonNull(findNode(site.site(), id))))
        .toList();
  }

  /**
   * Returns the shard that owns {@code partition} on {@code node}, or would own a surplus replica.
   */
  public int getShard(StorageNodeConfig node, int partition, int threadCount) {
    for (Assignment.Replica replica : getSite(node.site()).partitions().get(partition).replicas()) {
      if (replica.node() == node.id()) {
        return replica.threadIndex() % threadCount;
      }
    }
    return partition % threadCount;
  }

  /**
   * Returns the index of the Redis port at which {@code node} is listed for {@code partition}. It
   * does not depend on a thread count: if two nodes disagreed on the port, a scan could omit the
   * partition.
   */
  public int getRespPortIndex(StorageNodeConfig node, int partition) {
    return getShard(node, partition, node.respPortCount());
  }

  /**
   * Refuses {@code node} if a member has its name or its ID, but not both, or if it is new and a
   * member has one of its ports. Members may take over each other's addresses (N5). A node that is
   * a member already passes, whatever another site has added meanwhile.
   */
  public void checkIdentity(StorageNodeConfig node) {
    StorageNodeConfig listed = findNode(node.site(), node.id());
    if (listed != null && listed.name().equalsIgnoreCase(node.name())) {
      return;
    }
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
      if (!Collections.disjoint(member.getAddresses(), node.getAddresses())) {
        throw new ConfigException(
            "%s has an address of the member %s".formatted(node.name(), member.name()));
      }
    }
  }

  /** Takes {@code site} if it is newer than the one that is known, and of a site with a name. */
  public Placement withSite(SitePlacement site) {
    SitePlacement known = sitesById.get(site.site());
    return known != null && site.version() <= known.version() ? this : replaceSite(site);
  }

  /** Takes {@code site}, whatever its version, if it is of a site with a name. */
  public Placement replaceSite(SitePlacement site) {
    if (!SiteNames.hasSite(siteNames, site.site())) {
      return this;
    }
    List<SitePlacement> next = new ArrayList<>(listOtherSites(site.site()));
    next.add(site);
    return new Placement(clusterId, siteNames, next);
  }

  /** Sets the cluster's ID, unless one is known. */
  public Placement withClusterId(long newClusterId) {
    return clusterId == 0 ? new Placement(newClusterId, siteNames, sitesById, nodesBySite) : this;
  }

  /**
   * Names a new site. Throws {@link IllegalArgumentException} if {@code id} or {@code name} is
   * taken.
   */
  public Placement addSite(int id, String name) {
    if (SiteNames.getName(siteNames, id).equals(name)) {
      return this;
    }
    if (id < siteNames.size()) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "site %s has id = %d; expected at least %d, because no ID is used twice",
              name,
              id,
              siteNames.size()));
    }
    if (siteNames.stream().anyMatch(name::equalsIgnoreCase)) {
      throw new IllegalArgumentException(
          "the cluster has a site %s with another ID".formatted(name));
    }
    List<String> names = new ArrayList<>(siteNames);
    names.addAll(Collections.nCopies(id - names.size(), SiteNames.NONE));
    names.add(name);
    return new Placement(clusterId, names, listSites());
  }

  /** Drops the name and the nodes of the site {@code id}, if it has any. */
  public Placement removeSite(int id) {
    if (!SiteNames.hasSite(siteNames, id)) {
      return this;
    }
    List<String> names = new ArrayList<>(siteNames);
    names.set(id, SiteNames.NONE);
    return new Placement(clusterId, names, listOtherSites(id));
  }

  private List<SitePlacement> listOtherSites(int id) {
    return listSites().stream().filter(site -> site.site() != id).toList();
  }
}

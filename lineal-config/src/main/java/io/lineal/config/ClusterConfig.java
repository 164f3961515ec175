package io.lineal.config;

import io.lineal.files.DurableFiles;
import io.lineal.protocol.Limits;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The configuration that all nodes share. Its nodes are those of a new cluster; afterwards the
 * stored {@link Placement} decides which of them are members.
 *
 * @param replicaCount the replicas of each partition at each site
 * @param insecure true if nodes may listen on addresses other than loopback without security
 * @param securityDirectory the certificates and identities; if present, every port requires TLS
 * @param wanProxy the SOCKS5 proxy for connections between sites; the user name is the source site
 * @param sites in the order of their IDs, which may have gaps
 */
public record ClusterConfig(
    String name,
    int partitionCount,
    int replicaCount,
    boolean insecure,
    Optional<Path> securityDirectory,
    Optional<Address> wanProxy,
    Settings settings,
    List<SiteConfig> sites) {

  public static final int DEFAULT_REPLICA_COUNT = 2;
  public static final int MAX_REPLICA_COUNT = 5;
  public static final int MAX_PARTITION_COUNT = Slots.COUNT / 16;
  public static final int MAX_SITE_COUNT = Limits.MAX_SITE_COUNT;

  public ClusterConfig {
    Checks.checkName(name);
    Checks.checkRange("partitions", partitionCount, 1, MAX_PARTITION_COUNT);
    Checks.checkRange("replicas", replicaCount, 1, MAX_REPLICA_COUNT);
    Checks.checkRange("the number of sites", sites.size(), 1, MAX_SITE_COUNT);
    sites = sites.stream().sorted(Comparator.comparingInt(SiteConfig::id)).toList();
    settings.consistency().checkSiteCount(Settings.DEFAULT_SITES, sites.size());
    if (settings.retentionBytes() >= settings.maxLogBytes()) {
      throw new ConfigException(
          "%s (%s) must be less than %s (%s)"
              .formatted(
                  Settings.RETENTION_SIZE,
                  Units.formatSize(settings.retentionBytes()),
                  Settings.MAX_SIZE,
                  Units.formatSize(settings.maxLogBytes())));
    }
    TopologyValidator validator =
        new TopologyValidator(replicaCount, insecure, securityDirectory.isPresent());
    sites.forEach(validator::addSiteWithNodes);
  }

  /** Creates the configuration of a cluster without security. */
  public ClusterConfig(
      String name,
      int partitionCount,
      int replicaCount,
      boolean insecure,
      Optional<Address> wanProxy,
      Settings settings,
      List<SiteConfig> sites) {
    this(name, partitionCount, replicaCount, insecure, Optional.empty(), wanProxy, settings, sites);
  }

  /** Reads {@code file}. A {@link ConfigException} names the file, the line and the cause. */
  public static ClusterConfig read(Path file) {
    return read(file, false);
  }

  /** Reads {@code file} as if it set {@code insecure}, if {@code forceInsecure} is true. */
  public static ClusterConfig read(Path file, boolean forceInsecure) {
    return ConfigReader.readConfig(file, forceInsecure);
  }

  /** Replaces {@code file} atomically. */
  public void write(Path file) throws IOException {
    DurableFiles.writeString(file, ConfigWriter.formatConfig(this, file));
  }

  /** Applies the {@code KEY=VALUE} pairs of {@code --set}. */
  public ClusterConfig withOverrides(Map<String, String> overrides) {
    return new ClusterConfig(
        name,
        partitionCount,
        replicaCount,
        insecure,
        securityDirectory,
        wanProxy,
        settings.withOverrides(overrides),
        sites);
  }

  public SiteConfig getSite(int id) {
    return sites.stream()
        .filter(site -> site.id() == id)
        .findFirst()
        .orElseThrow(() -> new ConfigException("the configuration has no site with id = " + id));
  }

  /** Returns the names by site ID, as {@link SiteNames} reads them. */
  public List<String> getSiteNames() {
    List<String> names =
        new ArrayList<>(Collections.nCopies(sites.getLast().id() + 1, SiteNames.NONE));
    sites.forEach(site -> names.set(site.id(), site.name()));
    return List.copyOf(names);
  }

  public Optional<SiteConfig> findSite(String siteName) {
    return sites.stream()
        .filter(site -> site.name().equalsIgnoreCase(siteName.strip()))
        .findFirst();
  }

  public SiteConfig getSite(String siteName) {
    return findSite(siteName)
        .orElseThrow(
            () -> createUnknownName("site", siteName, sites.stream().map(SiteConfig::name)));
  }

  /** Returns all storage nodes, by site. */
  public List<StorageNodeConfig> getStorageNodes() {
    return sites.stream().flatMap(site -> site.storageNodes().stream()).toList();
  }

  public List<QueueNodeConfig> getQueueNodes() {
    return sites.stream().flatMap(site -> site.queueNodes().stream()).toList();
  }

  /** Returns the queue nodes, then the storage nodes. */
  public List<NodeConfig> getNodes() {
    return Stream.<NodeConfig>concat(getQueueNodes().stream(), getStorageNodes().stream()).toList();
  }

  public NodeConfig getNode(String nodeName) {
    return getNodes().stream()
        .filter(node -> node.name().equalsIgnoreCase(nodeName))
        .findFirst()
        .orElseThrow(
            () -> createUnknownName("node", nodeName, getNodes().stream().map(NodeConfig::name)));
  }

  /**
   * Returns the shard threads of the storage node {@code nodeId}. For another node, an outdated
   * configuration costs its requests a change of threads, and nothing else.
   */
  public int getThreadCount(int nodeId) {
    for (SiteConfig site : sites) {
      for (StorageNodeConfig node : site.storageNodes()) {
        if (node.id() == nodeId && node.threadCount() != StorageNodeConfig.DEFAULT_THREAD_COUNT) {
          return node.threadCount();
        }
      }
    }
    return settings.storageThreads();
  }

  /** Returns the replicas of {@code partition} at a new site, the preferred leader first. */
  public List<StorageNodeConfig> getReplicas(int site, int partition) {
    return HostSpread.selectReplicas(
        getSite(site).storageNodes(), StorageNodeConfig::host, partition, replicaCount);
  }

  /** Returns a copy with {@code site}, which replaces any site with its ID. */
  public ClusterConfig withSite(SiteConfig site) {
    return withSites(
        Stream.concat(sites.stream().filter(other -> other.id() != site.id()), Stream.of(site))
            .toList());
  }

  public ClusterConfig withoutSite(SiteConfig removed) {
    return withSites(
        sites.stream()
            .filter(site -> site.id() != removed.id())
            .map(site -> site.withoutRoundTrip(removed.name()))
            .toList());
  }

  private ClusterConfig withSites(List<SiteConfig> next) {
    return new ClusterConfig(
        name, partitionCount, replicaCount, insecure, securityDirectory, wanProxy, settings, next);
  }

  /** Returns the configured round trip between two sites, or zero if there is none. */
  public Duration getRoundTrip(int firstSite, int secondSite) {
    SiteConfig first = getSite(firstSite);
    SiteConfig second = getSite(secondSite);
    Duration reverse = second.roundTrips().getOrDefault(first.name(), Duration.ZERO);
    return first.roundTrips().getOrDefault(second.name(), reverse);
  }

  private static ConfigException createUnknownName(String kind, String name, Stream<String> names) {
    return new ConfigException(
        "unknown %s '%s'; expected one of %s".formatted(kind, name, names.toList()));
  }
}

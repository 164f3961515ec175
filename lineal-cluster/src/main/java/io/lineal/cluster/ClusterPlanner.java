package io.lineal.cluster;

import static java.util.Objects.requireNonNullElse;

import io.lineal.config.Address;
import io.lineal.config.Checks;
import io.lineal.config.ClusterConfig;
import io.lineal.config.ConfigException;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.Settings;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.config.Units;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the names, ports and sizes of a new local cluster. */
final class ClusterPlanner {
  static final String HOST = "127.0.0.1";
  static final int DEFAULT_BASE_PORT = 7000;
  private static final int MAX_ADDED_SITE_COUNT = 2;

  /** Includes the ports of sites that are added later. */
  static final int MAX_PORT_COUNT =
      LocalCluster.MAX_PORT_COUNT + MAX_ADDED_SITE_COUNT * SitePlanner.PORT_COUNT;

  private static final Duration ADDED_SITE_ROUND_TRIP = Duration.ofMillis(100);

  private static final List<String> SITE_NAMES =
      List.of("us-west", "us-east", "eu-west", "ap-south", "ap-east");

  /** Row i holds the round trips from site i to the sites before it. */
  private static final int[][] ROUND_TRIP_MILLIS = {
    {}, {60}, {85, 70}, {150, 130, 110}, {120, 140, 95, 75}
  };

  private static final int PROXY_PORT_OFFSET = 98;

  private static final int MIN_BASE_PORT = 1024;

  /** The memory of a JVM beside its heap and its cache; about all of a queue node's. */
  private static final long PROCESS_OVERHEAD_BYTES = 350 * Units.MIB;

  private static final long MIN_CACHE_BYTES = 128 * Units.MIB;
  private static final long MAX_CACHE_BYTES = 6 * Units.GIB;
  private static final long MIN_LOG_BYTES = 256 * Units.MIB;
  private static final int MIN_CORES_FOR_TWO_THREADS = 16;

  private final ClusterOptions options;
  private final ClusterDirectory directory;
  private final int siteCount;
  private final int storageNodeCount;
  private final int groupSize;
  private final int queueNodeCount;
  private final int basePort;

  ClusterPlanner(ClusterOptions options, ClusterDirectory directory) {
    this.options = options;
    this.directory = directory;
    siteCount = requireNonNullElse(options.siteCount(), SITE_NAMES.size());
    storageNodeCount = requireNonNullElse(options.storageNodeCount(), 2);
    groupSize = requireNonNullElse(options.queueNodeCount(), 3);
    int groupCount = requireNonNullElse(options.queueGroupCount(), 1);
    queueNodeCount = groupSize * groupCount;
    basePort = requireNonNullElse(options.basePort(), DEFAULT_BASE_PORT);
    Checks.checkRange("--sites", siteCount, 1, SITE_NAMES.size());
    Checks.checkRange("--queue-nodes", groupSize, 1, SitePlanner.MAX_GROUP_SIZE);
    Checks.checkRange(
        "--queue-groups", groupCount, 1, SitePlanner.MAX_QUEUE_NODE_COUNT / groupSize);
    Checks.checkRange(
        "--storage-nodes",
        storageNodeCount,
        1,
        SitePlanner.computeMaxStorageNodeCount(/* respPortCount= */ 1, queueNodeCount));
    Checks.checkRange("--base-port", basePort, MIN_BASE_PORT, Address.MAX_PORT - MAX_PORT_COUNT);
  }

  ClusterConfig createConfig(Machine machine, long freeDiskBytes) {
    Settings settings = createSettings(machine, freeDiskBytes).withOverrides(options.settings());
    int respPortCount =
        Math.min(
            settings.storageThreads(),
            SitePlanner.computeMaxRespPortCount(storageNodeCount, queueNodeCount));
    return new ClusterConfig(
        // Nodes refuse peers of another name, such as a later cluster on the same ports.
        "local-" + UUID.randomUUID().toString().substring(0, 8),
        requireNonNullElse(options.partitionCount(), storageNodeCount * settings.storageThreads()),
        Math.min(ClusterConfig.DEFAULT_REPLICA_COUNT, storageNodeCount),
        false,
        options.secure() ? Optional.of(directory.getSecurityDirectory()) : Optional.empty(),
        Optional.of(new Address(HOST, basePort + PROXY_PORT_OFFSET)),
        settings,
        IntStream.range(0, siteCount).mapToObj(site -> createSite(site, respPortCount)).toList());
  }

  /** Applies the settings of {@code options} to an existing cluster, whose shape is fixed. */
  static ClusterConfig updateConfig(ClusterConfig config, ClusterOptions options) {
    SiteConfig site = config.sites().getFirst();
    checkUnchanged("--sites", options.siteCount(), config.sites().size());
    checkUnchanged("--storage-nodes", options.storageNodeCount(), site.storageNodes().size());
    checkUnchanged("--queue-groups", options.queueGroupCount(), site.countQueueGroups());
    checkUnchanged(
        "--queue-nodes",
        options.queueNodeCount(),
        site.queueNodes().size() / site.countQueueGroups());
    checkUnchanged("--partitions", options.partitionCount(), config.partitionCount());
    checkUnchanged("--base-port", options.basePort(), getBasePort(config));
    if (options.secure() && config.securityDirectory().isEmpty()) {
      throw new ConfigException("the directory holds a cluster that was created without --secure");
    }
    return changeSettings(config, options.settings());
  }

  /** Refuses a setting that is fixed once the cluster has data. */
  static ClusterConfig changeSettings(ClusterConfig config, Map<String, String> settings) {
    ClusterConfig updated = config.withOverrides(settings);
    checkUnchanged(
        Settings.GENERATION, updated.settings().generation(), config.settings().generation());
    return updated;
  }

  /**
   * Returns {@code count} more nodes for {@code site} on this machine, with the first names and
   * ports that are not in use. Queue nodes join {@code queueGroup}.
   */
  static List<NodeConfig> planNodes(
      ClusterConfig config,
      int site,
      ProcessRole role,
      int count,
      int queueGroup,
      ClusterDirectory directory) {
    SiteConfig existing = config.getSite(site);
    SitePlanner planner =
        createSitePlanner(config, site, existing.name(), getFirstPort(config, existing), directory);
    int maxCount =
        role == ProcessRole.STORAGE
            ? SitePlanner.computeMaxStorageNodeCount(
                planner.respPortCount(), /* queueNodeCount= */ 0)
            : SitePlanner.MAX_QUEUE_NODE_COUNT;
    List<NodeConfig> planned = new ArrayList<>();
    for (int index = 0; index < maxCount && planned.size() < count; index++) {
      NodeConfig node =
          role == ProcessRole.STORAGE
              ? planner.createStorageNode(findNextNodeId(config) + planned.size(), index)
              : planner.createQueueNode(index).withGroup(queueGroup);
      if (config.getNodes().stream()
          .allMatch(
              other ->
                  !other.name().equals(node.name())
                      && Collections.disjoint(other.getAllAddresses(), node.getAllAddresses()))) {
        planned.add(node);
      }
    }
    if (planned.size() < count) {
      throw new ConfigException(
          String.format(
              Locale.ROOT,
              "a site of a local cluster has at most %d %s nodes, and this one has ports for %d more",
              maxCount,
              role,
              planned.size()));
    }
    return planned;
  }

  /** Returns a site with the node counts of the first one, on the first ports that no site has. */
  static SiteConfig planSite(
      ClusterConfig config, int id, String name, ClusterDirectory directory) {
    List<Integer> usedPorts =
        config.sites().stream().map(site -> getFirstPort(config, site)).toList();
    int maxSiteCount = MAX_PORT_COUNT / SitePlanner.PORT_COUNT;
    int firstPort =
        IntStream.range(0, maxSiteCount)
            .map(index -> getBasePort(config) + index * SitePlanner.PORT_COUNT)
            .filter(port -> !usedPorts.contains(port))
            .findFirst()
            .orElseThrow(
                () ->
                    new ConfigException("a local cluster has at most " + maxSiteCount + " sites"));
    SiteConfig first = config.sites().getFirst();
    return createSitePlanner(config, id, name, firstPort, directory)
        .createSite(
            findNextNodeId(config),
            first.storageNodes().size(),
            first.queueNodes().stream().map(QueueNodeConfig::group).toList(),
            config.sites().stream()
                .collect(Collectors.toMap(SiteConfig::name, _ -> ADDED_SITE_ROUND_TRIP)));
  }

  private static SitePlanner createSitePlanner(
      ClusterConfig config, int id, String name, int firstPort, ClusterDirectory directory) {
    return new SitePlanner(
        id,
        name,
        findLocalHost(config),
        firstPort,
        config.getStorageNodes().getFirst().respPortCount(),
        directory);
  }

  private static int getFirstPort(ClusterConfig config, SiteConfig site) {
    int port = site.storageNodes().getFirst().nativePort();
    return port - Math.floorMod(port - getBasePort(config), SitePlanner.PORT_COUNT);
  }

  private static int findNextNodeId(ClusterConfig config) {
    return config.getStorageNodes().stream().mapToInt(StorageNodeConfig::id).max().orElseThrow()
        + 1;
  }

  /** In a cluster of several machines, the others could not reach a loopback address. */
  private static String findLocalHost(ClusterConfig config) {
    return config.getNodes().stream()
        .filter(node -> node.getAddresses().getFirst().isLocal())
        .map(NodeConfig::host)
        .findFirst()
        .orElseThrow(() -> new ConfigException("the configuration has no node on this machine"));
  }

  private static int getBasePort(ClusterConfig config) {
    return config
            .wanProxy()
            .orElseThrow(() -> new ConfigException("the configuration sets no wan_proxy"))
            .port()
        - PROXY_PORT_OFFSET;
  }

  private Settings createSettings(Machine machine, long freeDiskBytes) {
    int storageTotal = siteCount * storageNodeCount;
    int processTotal = storageTotal + siteCount * queueNodeCount;
    long heapBytes = JvmOptions.computeStorageHeapBytes(machine, storageTotal);
    long spareBytes =
        machine.memoryBytes() - storageTotal * heapBytes - processTotal * PROCESS_OVERHEAD_BYTES;
    // A third of the spare memory is left to the page cache and the load generator.
    long cacheBytes =
        Math.clamp(spareBytes * 2 / 3 / storageTotal, MIN_CACHE_BYTES, MAX_CACHE_BYTES);
    Settings defaults = Settings.DEFAULTS;
    long maxLogBytes =
        Math.clamp(freeDiskBytes / (2L * siteCount), MIN_LOG_BYTES, defaults.maxLogBytes());
    return new Settings(
        machine.coreCount() >= MIN_CORES_FOR_TWO_THREADS ? 2 : 1,
        defaults.batchInterval(),
        roundDownToMebibytes(cacheBytes),
        roundDownToMebibytes(heapBytes / 8),
        defaults.copyBytesPerSecond(),
        defaults.appendInterval(),
        // With a dozen JVMs per core, a healthy leader can wait longer than the default for a CPU.
        machine.isSmall() ? Duration.ofSeconds(2) : defaults.suspicionTimeout(),
        defaults.rebuildDelay(),
        roundDownToMebibytes(maxLogBytes / 2),
        roundDownToMebibytes(maxLogBytes),
        defaults.redisReadsLatest(),
        defaults.feedRetention(),
        defaults.tombstoneRetention(),
        defaults.generation(),
        defaults.consistency(),
        defaults.auditStreamBytes());
  }

  private SiteConfig createSite(int site, int respPortCount) {
    Map<String, Duration> roundTrips = new HashMap<>();
    for (int other = 0; other < site; other++) {
      roundTrips.put(SITE_NAMES.get(other), Duration.ofMillis(ROUND_TRIP_MILLIS[site][other]));
    }
    return new SitePlanner(
            site,
            SITE_NAMES.get(site),
            HOST,
            basePort + site * SitePlanner.PORT_COUNT,
            respPortCount,
            directory)
        .createSite(
            site * storageNodeCount,
            storageNodeCount,
            IntStream.range(0, queueNodeCount).mapToObj(index -> index / groupSize + 1).toList(),
            roundTrips);
  }

  private static long roundDownToMebibytes(long bytes) {
    return bytes - bytes % Units.MIB;
  }

  private static void checkUnchanged(String option, @Nullable Integer requested, int existing) {
    if (requested != null && requested != existing) {
      throw new ConfigException(
          String.format(
              Locale.ROOT,
              "the directory holds a cluster with %s %d, which cannot change to %d",
              option,
              existing,
              requested));
    }
  }
}

package io.lineal.cluster;

import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.queue.net.ThreadScheduling;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides a machine's CPUs among the busy threads of a local cluster and its load generator. Left
 * to itself, the kernel queues such threads behind each other while other CPUs idle
 * (journal/cpu-placement.md). On a machine without enough CPUs, nothing is pinned.
 */
public record CpuPlan(ClusterConfig config, List<Integer> cpus, boolean pinningAllowed) {
  /** What must be left for the generator, the queue nodes and the WAN proxy. */
  private static final int MIN_SPARE_CPUS_PER_SITE = 2;

  /** On 8 CPUs, the generator's share cost a one-site cluster a fifth of its throughput. */
  private static final int MIN_CPU_COUNT = 16;

  private static final int PROXY_CPU_COUNT = 2;

  /** The generator's share of the CPUs that no shard has. */
  private static final double GENERATOR_SHARE = 0.75;

  /**
   * Set to any value, it lets several clusters share a machine: each would pin to the same CPUs.
   */
  private static final String NO_PINNING_VARIABLE = "LINEAL_NO_PINNING";

  public static CpuPlan forThisMachine(ClusterConfig config) {
    return new CpuPlan(
        config, ThreadScheduling.getProcessCpus(), System.getenv(NO_PINNING_VARIABLE) == null);
  }

  /**
   * Returns the CPU of each shard of {@code node}, or nothing. A shard that leads has a CPU of its
   * own. Further shards, which hold standbys, share the CPUs of the site's next nodes, so that the
   * CPUs of a dead node still serve its partitions.
   *
   * <p>There are none by default, because they add about 0.3 ms to the read p99. Set {@code
   * storage.threads} to the partition count if a site must have spare CPU time while a node is down
   * (journal/tail-latency.md).
   */
  List<Integer> getShardCpus(StorageNodeConfig node) {
    if (!isPinned() || !config.getStorageNodes().contains(node)) {
      return List.of();
    }
    SiteConfig site = config.getSite(node.site());
    int nodeIndex = site.storageNodes().indexOf(node);
    List<Integer> siteCpus = cpus.subList(countShardCpus(site.id()), countShardCpus(site.id() + 1));
    int firstIndex = nodeIndex * countLeadingShards(site);
    return IntStream.range(0, config.getThreadCount(node.id()))
        .mapToObj(shard -> siteCpus.get((firstIndex + shard) % siteCpus.size()))
        .toList();
  }

  /** Returns the CPUs that only the generator's threads use, or nothing. */
  public List<Integer> getGeneratorCpus() {
    if (!isPinned()) {
      return List.of();
    }
    int firstIndex = countShardCpus();
    int cpuCount = (int) (GENERATOR_SHARE * (cpus.size() - firstIndex));
    return cpus.subList(firstIndex, Math.min(firstIndex + cpuCount, getFirstProxyIndex()));
  }

  /** Returns the CPU of each relay thread of the WAN proxy, or nothing. */
  List<Integer> getProxyCpus() {
    return isPinned() ? cpus.subList(getFirstProxyIndex(), cpus.size() - 1) : List.of();
  }

  /** Returns the CPUs of the generator's collector, which runs for 300 ms at a time. */
  public List<Integer> getCollectorCpus() {
    return isPinned() ? List.of(cpus.getLast()) : cpus;
  }

  /** Returns the CPUs of the nodes. */
  List<Integer> getNodeCpus() {
    List<Integer> nodeCpus = new ArrayList<>(cpus);
    nodeCpus.removeAll(getGeneratorCpus());
    nodeCpus.removeAll(getProxyCpus());
    return nodeCpus;
  }

  /**
   * Returns the CPUs of the compiler, collector and file writers of {@code node}, or nothing. They
   * avoid other nodes' shards: Linux shares a CPU equally among sessions, whatever the niceness of
   * their threads, and each node is a session.
   */
  List<Integer> getBackgroundCpus(NodeConfig node) {
    if (!isPinned() || !config.getNodes().contains(node)) {
      return List.of();
    }
    List<Integer> ownCpus =
        node instanceof StorageNodeConfig storageNode ? getShardCpus(storageNode) : getProxyCpus();
    List<Integer> spareCpus = getNodeCpus().subList(countShardCpus(), getNodeCpus().size());
    return Stream.concat(ownCpus.stream(), spareCpus.stream()).distinct().toList();
  }

  /** Nothing is pinned to the last CPU: on the measured machine it served the disk's interrupts. */
  private int getFirstProxyIndex() {
    return cpus.size() - 1 - (config.sites().size() > 1 ? PROXY_CPU_COUNT : 0);
  }

  /** The generator needs a thread per site, and the nodes' other threads need room too. */
  private boolean isPinned() {
    return pinningAllowed
        && cpus.size() >= MIN_CPU_COUNT
        && cpus.size() >= countShardCpus() + MIN_SPARE_CPUS_PER_SITE * config.sites().size()
        && getFirstProxyIndex() - countShardCpus() >= config.sites().size();
  }

  private int countShardCpus() {
    return countShardCpus(ClusterConfig.MAX_SITE_COUNT);
  }

  /** Counts those of the sites with an ID below {@code endSite}. */
  private int countShardCpus(int endSite) {
    return config.sites().stream()
        .filter(site -> site.id() < endSite)
        .mapToInt(site -> site.storageNodes().size() * countLeadingShards(site))
        .sum();
  }

  private int countLeadingShards(SiteConfig site) {
    int leaderCount = Math.ceilDiv(config.partitionCount(), site.storageNodes().size());
    return Math.min(config.settings().storageThreads(), leaderCount);
  }
}

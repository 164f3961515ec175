package io.lineal.cluster;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import java.util.List;

/**
 * Divides a machine's CPUs among the busy threads of a local cluster and its load generator. Left
 * to itself, the kernel queues such threads behind each other while other CPUs idle
 * (journal/cpu-placement.md). On a machine without enough CPUs, nothing is pinned.
 */
public record CpuPlan(ClusterConfig config, List<Integer> cpus, boolean pinningAllowed) {
  /** What must be left for the generator, the queue nodes and the WAN proxy. */
  private static final int MIN_SPARE_CPUS_PER_SITE = 2;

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

  /** Returns the CPU of each shard of {@code node}, or nothing. */
  List<Integer> getShardCpus(StorageNodeConfig node) {
    int threadCount = config.settings().storageThreads();
    int index = config.getStorageNodes().indexOf(node);
    return isPinned() && index >= 0
        ? cpus.subList(index * threadCount, (index + 1) * threadCount)
        : List.of();
  }

  /** Returns the CPUs that only the generator's threads use, or nothing. */
  public List<Integer> getGeneratorCpus() {
    if (!isPinned()) {
      return List.of();
    }
    int firstIndex = getShardCount();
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
    return cpus.stream()
        .filter(cpu -> !getGeneratorCpus().contains(cpu) && !getProxyCpus().contains(cpu))
        .toList();
  }

  /** Nothing is pinned to the last CPU: on the measured machine it served the disk's interrupts. */
  private int getFirstProxyIndex() {
    return cpus.size() - 1 - (config.sites().size() > 1 ? PROXY_CPU_COUNT : 0);
  }

  /** The generator needs a thread per site, and the nodes' other threads need room too. */
  private boolean isPinned() {
    return pinningAllowed
        && cpus.size() >= getShardCount() + MIN_SPARE_CPUS_PER_SITE * config.sites().size()
        && getFirstProxyIndex() - getShardCount() >= config.sites().size();
  }

  private int getShardCount() {
    return config.getStorageNodes().size() * config.settings().storageThreads();
  }
}

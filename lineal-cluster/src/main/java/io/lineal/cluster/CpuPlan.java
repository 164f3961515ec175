package io.lineal.cluster;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import java.util.List;

/**
 * Divides a machine's CPUs among the busy threads of a local cluster and its load generator. Left
 * to itself, the kernel queues such threads behind each other while other CPUs idle
 * (journal/cpu-placement.md). On a machine without enough CPUs, nothing is pinned.
 */
public record CpuPlan(ClusterConfig config, List<Integer> cpus) {
  /** What must be left for the generator, the queue nodes and the WAN proxy. */
  private static final int MIN_SPARE_CPUS_PER_SITE = 2;

  private static final int PROXY_CPU_COUNT = 2;

  public static CpuPlan forThisMachine(ClusterConfig config) {
    return new CpuPlan(config, ThreadScheduling.getProcessCpus());
  }

  /** Returns the CPU of each shard of {@code node}, or nothing. */
  List<Integer> getShardCpus(StorageNodeConfig node) {
    int threadCount = config.settings().storageThreads();
    int index = config.getStorageNodes().indexOf(node);
    return hasEnoughCpus() && index >= 0
        ? cpus.subList(index * threadCount, (index + 1) * threadCount)
        : List.of();
  }

  /** Returns the CPUs that only the generator's threads use, or nothing. */
  public List<Integer> getGeneratorCpus() {
    int endIndex = Math.min(getFirstProxyIndex(), (getShardCount() + 3 * cpus.size()) / 4);
    return hasEnoughCpus() ? cpus.subList(getShardCount(), endIndex) : List.of();
  }

  /** Returns the CPU of each relay thread of the WAN proxy, or nothing. */
  List<Integer> getProxyCpus() {
    return hasEnoughCpus() ? cpus.subList(getFirstProxyIndex(), cpus.size() - 1) : List.of();
  }

  /** Returns the CPUs of the generator's collector, which runs for 300 ms at a time. */
  public List<Integer> getCollectorCpus() {
    return hasEnoughCpus() ? List.of(cpus.getLast()) : cpus;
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
  private boolean hasEnoughCpus() {
    return cpus.size() >= getShardCount() + MIN_SPARE_CPUS_PER_SITE * config.sites().size()
        && getFirstProxyIndex() - getShardCount() >= config.sites().size();
  }

  private int getShardCount() {
    return config.getStorageNodes().size() * config.settings().storageThreads();
  }
}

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
    int count = hasEnoughCpus() ? (cpus.size() - getShardCount()) * 3 / 4 : 0;
    // Not the last CPUs: on the measured machine those also served the disk's interrupts.
    return count == 0 ? List.of() : cpus.subList(getShardCount(), getShardCount() + count);
  }

  /**
   * Returns the CPUs of threads that run for a millisecond or more at a time: the proxy's, and the
   * generator's collector and compiler. A pinned thread could not move out of their way.
   */
  public List<Integer> getBackgroundCpus() {
    return hasEnoughCpus()
        ? cpus.subList(getShardCount() + getGeneratorCpus().size(), cpus.size())
        : cpus;
  }

  /** Returns the CPUs of the nodes. */
  List<Integer> getClusterCpus() {
    List<Integer> generatorCpus = getGeneratorCpus();
    return cpus.stream().filter(cpu -> !generatorCpus.contains(cpu)).toList();
  }

  private boolean hasEnoughCpus() {
    return cpus.size() >= getShardCount() + MIN_SPARE_CPUS_PER_SITE * config.sites().size();
  }

  private int getShardCount() {
    return config.getStorageNodes().size() * config.settings().storageThreads();
  }
}

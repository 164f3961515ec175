package io.lineal.bench.driver;

import io.lineal.cluster.FileTrees;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessRole;
import io.lineal.cluster.ProcessStatistics;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Samples the resource use of a local cluster's processes. */
final class LocalResources {
  private final LocalCluster cluster;
  private final ProcessGroup storage;
  private final ProcessGroup queue;
  private final ProcessGroup proxy;
  private final Map<String, ProcessHandle> storageProcesses = new HashMap<>();

  LocalResources(LocalCluster cluster) {
    this.cluster = cluster;
    storage = new ProcessGroup(ProcessRole.STORAGE, cluster.getConfig().getStorageNodes().size());
    queue = new ProcessGroup(ProcessRole.QUEUE, cluster.getConfig().getQueueNodes().size());
    proxy = new ProcessGroup(ProcessRole.PROXY, 1);
  }

  ResourceSample sampleResources() throws IOException {
    storage.updateCpuTimes();
    queue.updateCpuTimes();
    proxy.updateCpuTimes();
    return new ResourceSample(
        storage.getCpuSeconds(),
        queue.getCpuSeconds(),
        proxy.getCpuSeconds(),
        storage.getResidentBytes(),
        queue.getResidentBytes(),
        cluster.getDiskBytes(ProcessRole.STORAGE),
        cluster.getDiskBytes(ProcessRole.QUEUE),
        FileTrees.readDeviceWrittenBytes(cluster.getDirectory()),
        cluster.getWan().getForwardedBytes());
  }

  long readDeviceReadCount() throws IOException {
    return FileTrees.readDeviceReadCount(cluster.getDirectory());
  }

  Map<String, NodeMemory> sampleNodeMemory() throws IOException {
    Map<String, NodeMemory> nodes = new HashMap<>();
    for (StorageNodeConfig node : cluster.getConfig().getStorageNodes()) {
      ProcessHandle process = storageProcesses.compute(node.name(), this::findProcess);
      if (process != null) {
        nodes.put(
            node.name(),
            new NodeMemory(
                ProcessStatistics.getPeakResidentBytes(process),
                PageCache.computeCachedBytes(node.dataDirectory())));
      }
    }
    return nodes;
  }

  private @Nullable ProcessHandle findProcess(String name, @Nullable ProcessHandle previous) {
    if (previous != null && previous.isAlive()) {
      return previous;
    }
    OptionalLong pid = cluster.getPid(name);
    return pid.isEmpty() ? null : ProcessHandle.of(pid.orElseThrow()).orElse(null);
  }

  /** The processes of one role. One that has exited keeps its last CPU time. */
  private final class ProcessGroup {
    private final ProcessRole role;
    private final int expectedCount;
    private final Map<ProcessHandle, Long> cpuNanos = new HashMap<>();

    ProcessGroup(ProcessRole role, int expectedCount) {
      this.role = role;
      this.expectedCount = expectedCount;
    }

    void updateCpuTimes() {
      // Listing the machine's processes is slow, so it is done only while one is missing.
      if (cpuNanos.keySet().stream().filter(ProcessHandle::isAlive).count() < expectedCount) {
        cluster.getPids(role).stream()
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .forEach(process -> cpuNanos.putIfAbsent(process, 0L));
      }
      cpuNanos.replaceAll(
          (process, last) -> process.info().totalCpuDuration().map(Duration::toNanos).orElse(last));
    }

    double getCpuSeconds() {
      return cpuNanos.values().stream().mapToLong(Long::longValue).sum() / 1e9;
    }

    long getResidentBytes() {
      return cpuNanos.keySet().stream().mapToLong(ProcessStatistics::getResidentBytes).sum();
    }
  }
}

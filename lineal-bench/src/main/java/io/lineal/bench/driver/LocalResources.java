package io.lineal.bench.driver;

import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessStatistics;
import io.lineal.cluster.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Samples the resource use of a local cluster's processes. */
final class LocalResources {
  private final LocalCluster cluster;
  private final ProcessGroup storage;
  private final ProcessGroup queue;
  private final ProcessGroup proxy;

  LocalResources(LocalCluster cluster) {
    this.cluster = cluster;
    storage = new ProcessGroup(Role.STORAGE, cluster.getConfig().getStorageNodes().size());
    queue = new ProcessGroup(Role.QUEUE, cluster.getConfig().getQueueNodes().size());
    proxy = new ProcessGroup(Role.PROXY, 1);
  }

  ResourceSample sampleResources() throws IOException {
    storage.updateTotals();
    queue.updateTotals();
    proxy.updateTotals();
    return new ResourceSample(
        storage.getCpuSeconds(),
        queue.getCpuSeconds(),
        proxy.getCpuSeconds(),
        storage.getResidentBytes(),
        queue.getResidentBytes(),
        cluster.getDiskBytes(Role.STORAGE),
        cluster.getDiskBytes(Role.QUEUE),
        storage.getWrittenBytes() + queue.getWrittenBytes(),
        cluster.getWan().getForwardedBytes());
  }

  /** The processes of one role. One that has exited keeps its last totals. */
  private final class ProcessGroup {
    private final Role role;
    private final int expectedCount;
    private final Map<ProcessHandle, Totals> totals = new HashMap<>();

    private record Totals(long cpuNanos, long writtenBytes) {}

    ProcessGroup(Role role, int expectedCount) {
      this.role = role;
      this.expectedCount = expectedCount;
    }

    void updateTotals() {
      // Listing the machine's processes is slow, so it is done only while one is missing.
      if (totals.keySet().stream().filter(ProcessHandle::isAlive).count() < expectedCount) {
        cluster.getPids(role).stream()
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .forEach(process -> totals.putIfAbsent(process, new Totals(0, 0)));
      }
      totals.replaceAll(
          (process, last) ->
              new Totals(
                  process.info().totalCpuDuration().map(Duration::toNanos).orElse(last.cpuNanos()),
                  Math.max(last.writtenBytes(), ProcessStatistics.getWrittenBytes(process))));
    }

    double getCpuSeconds() {
      return totals.values().stream().mapToLong(Totals::cpuNanos).sum() / 1e9;
    }

    long getWrittenBytes() {
      return totals.values().stream().mapToLong(Totals::writtenBytes).sum();
    }

    long getResidentBytes() {
      return totals.keySet().stream().mapToLong(ProcessStatistics::getResidentBytes).sum();
    }
  }
}

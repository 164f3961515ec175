package io.lineal.bench.driver;

import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessStatistics;
import io.lineal.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Samples the resource use of a local cluster's processes. */
final class LocalResources {
  private static final int WRITTEN_SECTORS_COLUMN = 6;
  private static final int SECTOR_BYTES = 512;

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
    storage.updateCpuTimes();
    queue.updateCpuTimes();
    proxy.updateCpuTimes();
    return new ResourceSample(
        storage.getCpuSeconds(),
        queue.getCpuSeconds(),
        proxy.getCpuSeconds(),
        storage.getResidentBytes(),
        queue.getResidentBytes(),
        cluster.getDiskBytes(Role.STORAGE),
        cluster.getDiskBytes(Role.QUEUE),
        readDeviceWrittenBytes(),
        cluster.getWan().getForwardedBytes());
  }

  /**
   * Returns the bytes written to the cluster's block device by all processes, or 0 if its file
   * system has none. The kernel's counter per process charges a whole folio for each small write
   * (journal/benchmark-method.md).
   */
  private long readDeviceWrittenBytes() throws IOException {
    long device = (long) Files.getAttribute(cluster.getDirectory(), "unix:dev");
    long major = device >>> 8 & 0xfff;
    long minor = (device & 0xff) | (device >>> 12 & 0xffffff00L);
    Path statistics = Path.of("/sys/dev/block", major + ":" + minor, "stat");
    if (!Files.exists(statistics)) {
      return 0;
    }
    String[] columns = Files.readString(statistics).strip().split("\\s+", -1);
    return Long.parseLong(columns[WRITTEN_SECTORS_COLUMN]) * SECTOR_BYTES;
  }

  /** The processes of one role. One that has exited keeps its last CPU time. */
  private final class ProcessGroup {
    private final Role role;
    private final int expectedCount;
    private final Map<ProcessHandle, Long> cpuNanos = new HashMap<>();

    ProcessGroup(Role role, int expectedCount) {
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

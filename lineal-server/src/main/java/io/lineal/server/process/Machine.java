package io.lineal.server.process;

import com.sun.management.OperatingSystemMXBean;
import io.lineal.config.ConfigException;
import io.lineal.config.Settings;
import io.lineal.config.Units;
import java.lang.management.ManagementFactory;

/** The resources that this process may use, after CPU affinity and container limits. */
public record Machine(int coreCount, long memoryBytes) {
  private static final int MIN_LARGE_CORE_COUNT = 8;

  public static Machine detect() {
    return new Machine(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** Returns true if the optimizing compilers of a local cluster would starve its nodes. */
  public boolean isSmall() {
    return coreCount < MIN_LARGE_CORE_COUNT;
  }

  /** Refuses a storage node that would run out of memory only once its cache or history is full. */
  public void checkStorageNodeFits(Settings settings, long heapBytes) {
    if (settings.cacheBytes() >= memoryBytes - heapBytes) {
      throw new ConfigException(
          "%s of %s and a heap of %s do not fit in this machine's or container's memory of %s"
              .formatted(
                  Settings.CACHE_SIZE,
                  Units.formatSize(settings.cacheBytes()),
                  formatMebibytes(heapBytes),
                  formatMebibytes(memoryBytes)));
    }
    if (settings.historyBytes() > heapBytes / 2) {
      throw new ConfigException(
          "%s of %s exceeds half of the heap of %s; lower it, or raise -Xmx"
              .formatted(
                  Settings.HISTORY_SIZE,
                  Units.formatSize(settings.historyBytes()),
                  formatMebibytes(heapBytes)));
    }
  }

  private static String formatMebibytes(long bytes) {
    return bytes / Units.MIB + "MiB";
  }
}

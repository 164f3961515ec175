package io.lineal.server.process;

import com.sun.management.OperatingSystemMXBean;
import io.lineal.config.ClusterConfig;
import io.lineal.config.ConfigException;
import io.lineal.config.Settings;
import io.lineal.config.StorageNodeConfig;
import io.lineal.config.Units;
import io.lineal.store.StoreEngine;
import java.lang.management.ManagementFactory;

/** The resources that this process may use, after CPU affinity and container limits. */
public record Machine(int coreCount, long memoryBytes) {
  private static final int MIN_LARGE_CORE_COUNT = 8;

  /** Classes, compiled code, the collector's tables and threads (journal/pooled-memory.md). */
  private static final long RUNTIME_BYTES = 256 * Units.MIB;

  private static final long MAX_SHARD_BUFFER_BYTES = 256 * Units.MIB;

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
  public void checkStorageNodeFits(ClusterConfig config, StorageNodeConfig node, long heapBytes) {
    Settings settings = config.settings();
    int replicaCount =
        Math.ceilDiv(
            config.partitionCount() * config.replicaCount(),
            config.getSite(node.site()).storageNodes().size());
    long otherBytes =
        RUNTIME_BYTES
            + computeClientBufferBytes(heapBytes, config.getThreadCount(node.id()))
            + StoreEngine.computeOverheadBytes(settings.cacheBytes(), replicaCount);
    if (settings.cacheBytes() >= memoryBytes - heapBytes - otherBytes) {
      throw new ConfigException(
          ("%s of %s, a heap of %s, and %s for the JVM, network buffers and %s replicas"
                  + " do not fit in this machine's or container's memory of %s")
              .formatted(
                  Settings.CACHE_SIZE,
                  Units.formatSize(settings.cacheBytes()),
                  formatMebibytes(heapBytes),
                  formatMebibytes(otherBytes),
                  replicaCount,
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

  /** Returns the direct memory that the clients of all shards may hold. */
  public static long computeClientBufferBytes(long heapBytes, int shardCount) {
    return Math.min(MAX_SHARD_BUFFER_BYTES * shardCount, heapBytes / 2);
  }

  private static String formatMebibytes(long bytes) {
    return bytes / Units.MIB + "MiB";
  }
}

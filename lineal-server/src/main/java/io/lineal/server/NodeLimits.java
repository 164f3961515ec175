package io.lineal.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.lineal.frontend.net.ConnectionLimits;
import io.lineal.server.process.Machine;
import java.lang.management.ManagementFactory;

/**
 * What clients may hold of this process's memory and file descriptors. A quarter of the descriptors
 * remain for the store and the queue. journal/slow-connections.md derives the fractions.
 */
record NodeLimits(long heapBytes, long maxFileCount) {
  private static final int MAX_NATIVE_CONNECTION_COUNT = 25_000;

  /** More than twice what a front end's connection can hold outside the shared budget. */
  private static final long HEAP_BYTES_PER_CONNECTION = 512 << 10;

  static NodeLimits forThisProcess() {
    return new NodeLimits(
        Runtime.getRuntime().maxMemory(),
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount());
  }

  int getNativeConnectionCount() {
    return (int) Math.min(MAX_NATIVE_CONNECTION_COUNT, maxFileCount / 2);
  }

  /** The buffers are in direct memory, of which a node has twice its heap. */
  long getShardBufferBytes(int shardCount) {
    return Machine.computeClientBufferBytes(heapBytes, shardCount) / shardCount;
  }

  /** Returns the heap for the requests and messages of all replicas, without their histories. */
  long getReplicaMemoryBytes() {
    return heapBytes / 3;
  }

  /** Returns the limits of the HTTP port, and those of the Redis port. */
  ConnectionLimits getFrontendLimits() {
    ConnectionLimits maximum = ConnectionLimits.DEFAULT;
    long connectionCount = Math.min(heapBytes / HEAP_BYTES_PER_CONNECTION, maxFileCount / 8);
    return new ConnectionLimits(
        (int) Math.min(maximum.maxConnections(), connectionCount),
        Math.min(maximum.sharedBytes(), heapBytes / 12),
        maximum.idleTimeout(),
        maximum.stallTimeout());
  }
}

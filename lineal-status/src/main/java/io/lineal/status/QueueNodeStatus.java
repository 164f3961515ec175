package io.lineal.status;

import org.jspecify.annotations.Nullable;

/**
 * A queue node, as a storage node of its site last saw it.
 *
 * @param ready true if it has caught up and is part of a quorum
 * @param connected true if the connections on which this storage node appends to it all work
 * @param journal null if it did not answer
 */
public record QueueNodeStatus(
    String node, boolean ready, boolean connected, @Nullable Journal journal) {
  /**
   * The journal's use of the disk. The totals start with the queue node's process.
   *
   * @param writeCount batches written, each with one fdatasync
   * @param writeSeconds the time that those writes took
   */
  public record Journal(long sizeBytes, long diskFreeBytes, long writeCount, double writeSeconds) {}
}

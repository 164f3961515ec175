package io.lineal.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A queue node, as a storage node of its site last saw it.
 *
 * @param ready true if it has caught up and is part of a quorum
 * @param connected true if the connections on which this storage node appends to it all work
 * @param journal null if it did not answer
 * @param encryption null if it did not answer, or the storage node has no master key
 */
public record QueueNodeStatus(
    String node,
    boolean ready,
    boolean connected,
    @Nullable Journal journal,
    @Nullable Encryption encryption) {
  /**
   * The journal's use of the disk. The totals start with the queue node's process.
   *
   * @param writeCount batches written, each with one fdatasync
   * @param writeSeconds the time that those writes took
   */
  public record Journal(long sizeBytes, long diskFreeBytes, long writeCount, double writeSeconds) {}

  /**
   * The master keys of what the queue node stores.
   *
   * @param logKeys the IDs of those that the site's logs need, or {@code none}
   * @param staleBytes the size of the files that may still have trimmed entries of other keys
   */
  public record Encryption(List<String> logKeys, long staleBytes) {}
}

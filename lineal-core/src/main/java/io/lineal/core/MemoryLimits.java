package io.lineal.core;

/**
 * O1: divides one replica's share of the heap among everything that grows with the load. Each limit
 * may be exceeded by one request or message, so that the largest record passes any limit.
 *
 * @param shardBytes the shares of all replicas on the same thread
 */
public record MemoryLimits(long totalBytes, long shardBytes) {
  /**
   * A stream carries this per round trip and status, which limits an import
   * (journal/import-speed.md).
   */
  public static final int MAX_STREAM_BYTES = 12 << 20;

  public static final int MAX_PUSH_BYTES = 12 << 20;

  /** Creates the limits of a replica that has its thread to itself. */
  public MemoryLimits(long totalBytes) {
    this(totalBytes, totalBytes);
  }

  /** Returns the limits up to which a shard's leaders, about half of its replicas, may borrow. */
  public MemoryLimits getLeaderPool() {
    return new MemoryLimits(Math.max(totalBytes, shardBytes / 2));
  }

  /** Returns the limit on the requests of unanswered writes, local or forwarded. */
  public long getWriteCallBytes() {
    return Math.min(totalBytes / 4, 64 << 20);
  }

  /** Returns the limit on the unanswered reads of one level. */
  public long getReadCallBytes() {
    return Math.min(totalBytes / 16, 16 << 20);
  }

  /** Returns the limit on the records and log entries of ordered writes that are not applied. */
  public long getOrderedBytes() {
    return Math.min(totalBytes / 4, 32 << 20);
  }

  /** T7: returns the limit on the results of idempotency keys, which is beside the share. */
  public long getKeyedResultBytes() {
    return totalBytes / 2;
  }

  /** Returns the limit on one stream's mutations that its subscriber has not appended. */
  public long getStreamBytes(int siteCount) {
    return Math.min(totalBytes / 4 / Math.max(siteCount - 1, 1), MAX_STREAM_BYTES);
  }

  /** Returns the limit on the pages of a copy that are requested or not consumed. */
  public long getCopyBytes() {
    return Math.min(totalBytes / 8, 16 << 20);
  }

  /** Returns the limit on the entries that a standby has received and not applied. */
  public long getPushBytes() {
    return Math.min(totalBytes / 2, MAX_PUSH_BYTES);
  }
}

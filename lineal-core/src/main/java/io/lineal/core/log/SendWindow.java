package io.lineal.core.log;

import io.lineal.core.partition.ReplicaRuntime;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * X6: bounds the bytes that have been sent to one receiver and not acknowledged.
 *
 * <p>A window has a share of the receiver's memory. The pooled windows from one shard to one node
 * lend each other three quarters of their shares, so a busy partition can use those of idle ones.
 */
public final class SendWindow {
  private static final int RESERVED_SHARE_DIVISOR = 4;

  private final long shareBytes;
  private final long maxBytes;
  private final ArrayDeque<Sent> unacknowledged = new ArrayDeque<>();
  private Pool pool;
  private long unacknowledgedBytes;

  private record Sent(long lastNumber, int byteCount) {}

  static final class Pool {
    /** The windows' shares, minus their unacknowledged bytes. */
    long freeBytes;
  }

  private static final class ShardPools {
    final Map<Integer, Pool> poolsByNode = new HashMap<>();
  }

  public SendWindow(long maxBytes) {
    this(new Pool(), maxBytes, maxBytes);
  }

  SendWindow(Pool pool, long shareBytes, long maxBytes) {
    this.pool = pool;
    this.shareBytes = shareBytes;
    this.maxBytes = maxBytes;
    pool.freeBytes += shareBytes;
  }

  /** Returns a window for messages to {@code node}, which the caller must {@link #close}. */
  public static SendWindow createPooled(
      ReplicaRuntime runtime, int node, long shareBytes, long maxBytes) {
    ShardPools pools = runtime.scheduler().getShared(ShardPools.class, ShardPools::new);
    return new SendWindow(
        pools.poolsByNode.computeIfAbsent(node, _ -> new Pool()), shareBytes, maxBytes);
  }

  public boolean isOpen() {
    return unacknowledgedBytes < getLimitBytes();
  }

  /** Returns the unacknowledged bytes at which the window would close now. */
  public long getLimitBytes() {
    return Math.clamp(
        unacknowledgedBytes + pool.freeBytes, shareBytes / RESERVED_SHARE_DIVISOR, maxBytes);
  }

  public long getUnacknowledgedBytes() {
    return unacknowledgedBytes;
  }

  /** Counts a message that ends with the sequence or position {@code lastNumber}. */
  public void add(long lastNumber, int byteCount) {
    unacknowledged.add(new Sent(lastNumber, byteCount));
    unacknowledgedBytes += byteCount;
    pool.freeBytes -= byteCount;
  }

  /** Returns the size of the messages that {@code number} acknowledges for the first time. */
  public long acknowledge(long number) {
    long byteCount = 0;
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().lastNumber() <= number) {
      byteCount += unacknowledged.removeFirst().byteCount();
    }
    unacknowledgedBytes -= byteCount;
    pool.freeBytes += byteCount;
    return byteCount;
  }

  public void clear() {
    acknowledge(Long.MAX_VALUE);
  }

  /** Leaves the pool. It may be called again. */
  public void close() {
    long freeBytes = shareBytes - unacknowledgedBytes;
    pool.freeBytes -= freeBytes;
    pool = new Pool();
    pool.freeBytes = freeBytes;
  }
}

package io.lineal.core.partition;

import io.lineal.core.format.CarriedWrites;
import io.lineal.core.format.Change;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits the write rate of a key while a move or a copy waits because the key has too many recent
 * write IDs to send (B3). Within one retention of those IDs, few enough remain.
 */
public final class HotKeyLimiter {
  private static final int INTERVAL_MILLIS = 100;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(INTERVAL_MILLIS);

  /** Leaves a tenth of the IDs for writes that are pending, and for partial intervals. */
  private static final int MAX_WRITES_PER_INTERVAL =
      Change.MAX_RECENT_WRITE_COUNT * 9 / 10 / (RecentWrites.RETENTION_MILLIS / INTERVAL_MILLIS);

  /** T7: a keyed write is larger, and is remembered for longer. */
  private static final int KEYED_WRITE_WEIGHT =
      (int)
          Math.ceilDiv(
              CarriedWrites.KEYED_WEIGHT * IdempotencyStamp.RETENTION_MILLIS,
              RecentWrites.RETENTION_MILLIS);

  /** Covers the time until the IDs have expired, and the requester's backoff after that. */
  private static final long DURATION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(4L * RecentWrites.RETENTION_MILLIS);

  private final LongSupplier clockNanos;
  private final Map<Key, Limit> limits = new HashMap<>();

  private static final class Limit {
    private long expiryNanos;
    private long intervalEndNanos;
    private int writeCount;

    private Limit(long nowNanos) {
      intervalEndNanos = nowNanos;
    }
  }

  public HotKeyLimiter(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  /** Starts or extends the limit on {@code key}. */
  public void limitKey(Key key) {
    long nowNanos = clockNanos.getAsLong();
    limits.computeIfAbsent(key, _ -> new Limit(nowNanos)).expiryNanos = nowNanos + DURATION_NANOS;
  }

  public void releaseKey(Key key) {
    limits.remove(key);
  }

  /** Counts a write to {@code key}, or returns false if it must be refused. */
  public boolean tryAdmitWrite(Key key, boolean isKeyed) {
    Limit limit = limits.isEmpty() ? null : limits.get(key);
    if (limit == null) {
      return true;
    }
    long nowNanos = clockNanos.getAsLong();
    if (nowNanos - limit.intervalEndNanos >= 0) {
      limit.intervalEndNanos = nowNanos + INTERVAL_NANOS;
      limit.writeCount = 0;
    }
    limit.writeCount += isKeyed ? KEYED_WRITE_WEIGHT : 1;
    return limit.writeCount <= MAX_WRITES_PER_INTERVAL;
  }

  public void removeExpiredLimits() {
    long nowNanos = clockNanos.getAsLong();
    limits.values().removeIf(limit -> nowNanos - limit.expiryNanos >= 0);
  }
}

package io.lineal.core.request;

import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;

/**
 * O5: spreads the free space of a log over the time that a checkpoint needs to free more. Writes
 * that outrun the checkpoints are then slowed, instead of stopped for seconds by a full log.
 */
final class LogSpaceLimiter {
  private static final long HORIZON_NANOS = Duration.ofSeconds(8).toNanos();
  private static final long MAX_TICK_NANOS = Duration.ofMillis(100).toNanos();

  // These minimums let a log that cannot be trimmed fill up, so that its writes get QUEUE_FULL
  // instead of an ever lower rate.
  private static final int MIN_SPREAD_DIVISOR = 32;
  private static final long MIN_SPREAD_BYTES = 512 << 10;

  private final ReplicaRuntime runtime;
  private long allowanceBytes = Long.MAX_VALUE;
  private long tickNanos;

  LogSpaceLimiter(ReplicaRuntime runtime) {
    this.runtime = runtime;
    this.tickNanos = runtime.getNanos();
  }

  boolean hasCapacity() {
    return allowanceBytes > 0;
  }

  void countBytes(int byteCount) {
    allowanceBytes -= byteCount;
  }

  void tick(long logBytes) {
    long elapsedNanos = Math.min(runtime.getNanos() - tickNanos, MAX_TICK_NANOS);
    tickNanos = runtime.getNanos();
    long maxBytes = runtime.settings().getLogLimits().maxBytes();
    long freeBytes = maxBytes - logBytes;
    if (freeBytes <= 0 || freeBytes > maxBytes / 2) {
      allowanceBytes = Long.MAX_VALUE;
      return;
    }
    long spreadBytes =
        Math.max(freeBytes, Math.max(maxBytes / MIN_SPREAD_DIVISOR, MIN_SPREAD_BYTES));
    allowanceBytes =
        Math.min(allowanceBytes, 0) + (long) ((double) spreadBytes * elapsedNanos / HORIZON_NANOS);
  }
}

package io.lineal.core.request;

import java.time.Duration;

/**
 * Bounds the time that calls queue for the disk. Without it, misses beyond the disk's rate wait
 * until their deadline, and the disk works for calls that have ended (journal/overload.md). The
 * bound is on time, so a burst that the disk can absorb is admitted whole.
 */
final class LoadLimiter {
  /** Enough to keep the disk busy while further loads are refused. */
  static final int MIN_PENDING_COUNT = 256;

  static final long MAX_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  private int pendingCount;
  private long lastWaitNanos;

  /** Returns true if a load may start, in which case {@link #finishLoad} must follow. */
  boolean tryStartLoad() {
    if (pendingCount >= MIN_PENDING_COUNT && lastWaitNanos > MAX_WAIT_NANOS) {
      return false;
    }
    pendingCount++;
    return true;
  }

  void finishLoad(long waitNanos) {
    pendingCount--;
    lastWaitNanos = waitNanos;
  }
}

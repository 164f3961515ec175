package io.lineal.core.request;

import java.time.Duration;

/**
 * Bounds the time that calls queue for the disk. Without it, misses beyond the disk's rate wait
 * until their deadline, and the disk works for calls that have ended (journal/overload.md). A burst
 * is admitted whole if the disk can absorb it in time. Only after a refusal is the queue kept
 * short.
 */
final class LoadLimiter {
  /** Enough to keep the disk busy while further loads are refused. */
  static final int MIN_PENDING_COUNT = 256;

  static final int MAX_BURST_COUNT = 4096;
  static final long MAX_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  /** An overload has ended after this time without a refusal. */
  static final long OVERLOAD_HOLD_NANOS = Duration.ofSeconds(2).toNanos();

  private int pendingCount;
  private long lastWaitNanos;
  private long refusalNanos;
  private boolean overloaded;

  /** Returns true if a load may start, in which case {@link #finishLoad} must follow. */
  boolean tryStartLoad(long nowNanos, long deadlineNanos) {
    overloaded &= nowNanos - refusalNanos < OVERLOAD_HOLD_NANOS;
    if (pendingCount >= MIN_PENDING_COUNT && lastWaitNanos > MAX_WAIT_NANOS) {
      if (overloaded || pendingCount >= MAX_BURST_COUNT) {
        overloaded = true;
        refusalNanos = nowNanos;
        return false;
      }
      if (lastWaitNanos > deadlineNanos - nowNanos) {
        return false;
      }
    }
    pendingCount++;
    return true;
  }

  void finishLoad(long waitNanos) {
    pendingCount--;
    lastWaitNanos = waitNanos;
  }
}

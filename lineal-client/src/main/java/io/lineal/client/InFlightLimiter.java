package io.lineal.client;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the count and the bytes of unfinished calls, with one atomic operation for both. */
final class InFlightLimiter {
  private static final int COUNT_BITS = 24;
  private static final long COUNT_MASK = (1 << COUNT_BITS) - 1;

  private final AtomicLong usage = new AtomicLong();
  private final int maxCount;
  private final int maxBytes;

  InFlightLimiter(int maxCount, int maxBytes) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
  }

  boolean tryAcquire(int byteCount) {
    long result = usage.addAndGet(encodeUsage(byteCount));
    if ((result & COUNT_MASK) > maxCount || result >>> COUNT_BITS > maxBytes) {
      release(byteCount);
      return false;
    }
    return true;
  }

  void release(int byteCount) {
    usage.addAndGet(-encodeUsage(byteCount));
  }

  int getMaxBytes() {
    return maxBytes;
  }

  boolean isIdle() {
    return usage.get() == 0;
  }

  private static long encodeUsage(int byteCount) {
    return ((long) byteCount << COUNT_BITS) + 1;
  }
}

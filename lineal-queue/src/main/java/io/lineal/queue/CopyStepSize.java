package io.lineal.queue;

import java.time.Duration;

/**
 * The bytes of copied entries that are stored with one sync. A live append waits behind a step, so
 * on a slow disk the steps stay small. A disk that is only slow to sync gets large ones.
 */
final class CopyStepSize {
  private static final int MIN_BYTES = 32 << 10;
  private static final int MAX_BYTES = 2 << 20;
  private static final long MAX_EXTRA_NANOS = Duration.ofMillis(50).toNanos();

  private int sizeBytes = MIN_BYTES;
  private long fastestNanos = Long.MAX_VALUE;

  int getBytes() {
    return sizeBytes;
  }

  void recordStep(long storedBytes, long durationNanos) {
    fastestNanos = Math.min(fastestNanos, durationNanos);
    if (durationNanos > 2 * fastestNanos + MAX_EXTRA_NANOS) {
      sizeBytes = Math.max(MIN_BYTES, sizeBytes / 2);
    } else if (storedBytes >= sizeBytes) {
      sizeBytes = Math.min(MAX_BYTES, sizeBytes * 2);
    }
  }
}

package io.lineal.core.log;

import java.time.Duration;

/**
 * X7: limits the imports that catch-up work may leave unapplied. Clients' writes are applied after
 * them, and a leader with a cold JVM or cache needs seconds for what takes another a few
 * milliseconds. So the limit follows the time that entries wait for the applier
 * (journal/bursts-and-cold-sites.md).
 */
final class CatchUpLimit {
  static final int MIN_BYTES = 16 << 10;
  static final long MAX_APPLY_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  private final int maxBytes;
  private int limitBytes = MIN_BYTES;

  CatchUpLimit(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  int getBytes() {
    return limitBytes;
  }

  /**
   * Doubles or halves the limit for each time that it has been applied in full.
   *
   * @param waitNanos the time from the entry's commit until it was applied
   */
  void recordEntry(int importBytes, long waitNanos) {
    int changeBytes = waitNanos > MAX_APPLY_WAIT_NANOS ? -importBytes / 2 : importBytes;
    limitBytes = Math.clamp((long) limitBytes + changeBytes, MIN_BYTES, maxBytes);
  }
}

package io.lineal.core.log;

import java.time.Duration;

/**
 * X6, X7: limits the imports that are appended and not applied. Clients' writes are applied after
 * them, and a leader with a cold JVM or cache needs seconds for what takes another a few
 * milliseconds. So the limit follows the time that entries wait for the applier
 * (journal/bursts-and-cold-sites.md).
 */
final class ImportLimit {
  private final int minBytes;
  private final int maxBytes;
  private final long maxWaitNanos;
  private int limitBytes;

  private ImportLimit(int minBytes, int initialBytes, int maxBytes, Duration maxWait) {
    this.minBytes = minBytes;
    this.limitBytes = initialBytes;
    this.maxBytes = maxBytes;
    this.maxWaitNanos = maxWait.toNanos();
  }

  static ImportLimit forLiveImports(int maxBytes) {
    return new ImportLimit(64 << 10, maxBytes, maxBytes, Duration.ofMillis(200));
  }

  /** Starts low, because a backlog would fill the maximum before the first measurement. */
  static ImportLimit forCatchUp(int maxBytes) {
    return new ImportLimit(16 << 10, 16 << 10, maxBytes, Duration.ofMillis(100));
  }

  int getBytes() {
    return limitBytes;
  }

  /**
   * Doubles or halves the limit for each time that it has been applied in full. It stays while the
   * wait is above half of its maximum.
   *
   * @param pendingBytes the imports that were not applied, including those of the entry
   * @param waitNanos the time from the entry's commit until it was applied
   */
  void recordEntry(int importBytes, long pendingBytes, long waitNanos) {
    if (waitNanos > maxWaitNanos / 2 && waitNanos <= maxWaitNanos) {
      return;
    }
    long newBytes =
        waitNanos > maxWaitNanos && importBytes > 0
            ? Math.min(limitBytes, pendingBytes) - importBytes / 2
            : (long) limitBytes + importBytes;
    limitBytes = Math.clamp(newBytes, minBytes, maxBytes);
  }
}

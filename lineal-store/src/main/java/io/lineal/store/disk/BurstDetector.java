package io.lineal.store.disk;

import java.time.Duration;

/**
 * Tells when reads are much more frequent than on average, as when the hot keys change, or queue
 * up. The rate alone is not enough, because a saturated disk limits it.
 */
final class BurstDetector {
  private static final long SAMPLE_NANOS = Duration.ofMillis(20).toNanos();
  private static final long QUEUEING_HOLD_NANOS = Duration.ofMillis(200).toNanos();
  private static final double AVERAGE_SECONDS = 30;
  private static final double BURST_FACTOR = 1.5;

  /** Above the rate of the store's background reads, which must not count as a burst. */
  private static final double MIN_BURST_RATE = 2000;

  private long sampleNanos;
  private long sampleCount;
  private long queueingEndNanos;
  private double averageRate;
  private boolean inBurst;

  BurstDetector(long nowNanos) {
    sampleNanos = nowNanos;
    queueingEndNanos = nowNanos;
  }

  /** Notes that as many reads wait as the disk may be given at once. */
  void recordQueueing(long nowNanos) {
    queueingEndNanos = nowNanos + QUEUEING_HOLD_NANOS;
  }

  boolean isInBurst(long nowNanos, long totalCount) {
    if (nowNanos - sampleNanos >= SAMPLE_NANOS) {
      double seconds = (nowNanos - sampleNanos) / 1e9;
      double rate = (totalCount - sampleCount) / seconds;
      averageRate += (rate - averageRate) * Math.min(1, seconds / AVERAGE_SECONDS);
      inBurst = rate > Math.max(MIN_BURST_RATE, BURST_FACTOR * averageRate);
      sampleNanos = nowNanos;
      sampleCount = totalCount;
    }
    return inBurst || nowNanos - queueingEndNanos < 0;
  }
}

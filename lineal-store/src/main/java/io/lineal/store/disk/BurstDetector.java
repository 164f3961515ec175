package io.lineal.store.disk;

import java.time.Duration;

/** Tells when a count grows much faster than on average, as reads do when the hot keys change. */
final class BurstDetector {
  private static final long SAMPLE_NANOS = Duration.ofMillis(20).toNanos();
  private static final double AVERAGE_SECONDS = 30;
  private static final double BURST_FACTOR = 1.5;

  /** Above the rate of the store's background reads, which must not count as a burst. */
  private static final double MIN_BURST_RATE = 2000;

  private long sampleNanos;
  private long sampleCount;
  private double averageRate;
  private boolean inBurst;

  BurstDetector(long nowNanos) {
    sampleNanos = nowNanos;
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
    return inBurst;
  }
}

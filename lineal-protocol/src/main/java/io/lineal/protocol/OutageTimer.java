package io.lineal.protocol;

import java.time.Duration;

/** Measures a series of failed attempts, without the time in which nothing was attempted. */
public final class OutageTimer {
  /** A longer interval between two failures has a pause of the caller. */
  private static final long MAX_INTERVAL_NANOS = Limits.MAX_TIMEOUT.plusSeconds(1).toNanos();

  private boolean hasFailed;
  private long lastFailureNanos;
  private long outageNanos;

  /** Adds a failure at {@code nowNanos}, and returns the duration of the series so far. */
  public Duration addFailure(long nowNanos) {
    if (hasFailed) {
      outageNanos += Math.min(nowNanos - lastFailureNanos, MAX_INTERVAL_NANOS);
    }
    hasFailed = true;
    lastFailureNanos = nowNanos;
    return Duration.ofNanos(outageNanos);
  }

  public void reset() {
    hasFailed = false;
    outageNanos = 0;
  }
}

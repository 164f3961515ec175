package io.lineal.core.replication;

/**
 * X7: estimates how long one leader's statuses queue on their way here, in the network or for a
 * CPU. The two clocks have different origins, so it compares each transit time with the shortest.
 */
final class DelayMeter {
  // The shortest transit time rises by this fraction of the elapsed time, to follow clock drift.
  private static final double MAX_DRIFT = 0.001;

  private long baseTransitNanos;
  private long receivedNanos;
  private long lastDelayNanos;
  private long standingDelayNanos;

  DelayMeter(long firstSentNanos, long firstReceivedNanos) {
    this.baseTransitNanos = firstReceivedNanos - firstSentNanos;
    this.receivedNanos = firstReceivedNanos;
  }

  /** Adds a status that left at {@code sentNanos} on the sender's clock. */
  void addSample(long sentNanos, long nowNanos) {
    baseTransitNanos += (long) ((nowNanos - receivedNanos) * MAX_DRIFT);
    receivedNanos = nowNanos;
    long excessNanos = nowNanos - sentNanos - baseTransitNanos;
    baseTransitNanos += Math.min(excessNanos, 0);
    long delayNanos = Math.max(excessNanos, 0);
    standingDelayNanos = Math.min(delayNanos, lastDelayNanos);
    lastDelayNanos = delayNanos;
  }

  /** Returns the delay that the last two statuses both had, which excludes single outliers. */
  long getStandingDelayNanos() {
    return standingDelayNanos;
  }
}

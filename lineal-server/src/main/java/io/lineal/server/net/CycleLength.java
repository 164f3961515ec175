package io.lineal.server.net;

import java.time.Duration;

/**
 * The length of a {@link Shard}'s cycles. It is the configured one, unless the round trip to the
 * queue is several times as long. Short cycles then shorten a request by little, and their packets
 * lengthen the round trip of a congested network (journal/slow-networks.md).
 */
final class CycleLength {
  private static final int CYCLES_PER_ROUND_TRIP = 3;
  private static final int MAX_FACTOR = 4;

  /** The shortest time between two writes of an output that tolerates delay. */
  private static final long MIN_DELAYED_FLUSH_NANOS = Duration.ofMillis(2).toNanos();

  /** A shard without reads above {@code ANY} measures no round trip. */
  private static final long ROUND_TRIP_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  private final long configuredNanos;
  private long roundTripNanos;
  private long measurementNanos;

  CycleLength(Duration configured) {
    configuredNanos = configured.toNanos();
  }

  boolean isZero() {
    return configuredNanos == 0;
  }

  void recordRoundTrip(long meanNanos, long nowNanos) {
    roundTripNanos = meanNanos;
    measurementNanos = nowNanos;
  }

  /** Returns the length of the cycle that starts at {@code nowNanos}. */
  long startCycle(long nowNanos) {
    if (nowNanos - measurementNanos > ROUND_TRIP_LIFETIME_NANOS) {
      roundTripNanos = 0;
    }
    return getCycleNanos();
  }

  private long getCycleNanos() {
    return Math.clamp(
        roundTripNanos / CYCLES_PER_ROUND_TRIP, configuredNanos, MAX_FACTOR * configuredNanos);
  }

  long getDelayedFlushNanos() {
    return MIN_DELAYED_FLUSH_NANOS * getCycleNanos() / configuredNanos;
  }

  /**
   * Returns false if a cycle should not wait for its replies, because a later one will read them. A
   * shard that does not wait measures at least one cycle, so the threshold is above that.
   */
  boolean shouldAwaitReplies() {
    return 2 * roundTripNanos < 3 * configuredNanos;
  }
}

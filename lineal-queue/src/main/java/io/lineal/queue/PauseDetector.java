package io.lineal.queue;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells whether this process was recently paused for so long that its ZooKeeper peers have dropped
 * it. ZooKeeper reports its quorum until its own timeout has passed after the pause. Thread-safe.
 */
final class PauseDetector {
  static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private final LongSupplier nanoClock;
  private final long timeoutNanos;
  private long tickNanos;
  private long recoveryEndNanos;

  /** {@code quorumTimeout} is the silence after which a ZooKeeper peer leaves its quorum. */
  PauseDetector(LongSupplier nanoClock, Duration quorumTimeout) {
    this.nanoClock = nanoClock;
    timeoutNanos = quorumTimeout.toNanos();
    tickNanos = nanoClock.getAsLong();
    recoveryEndNanos = tickNanos;
  }

  /** The owner calls this once in each {@link #TICK_INTERVAL}. */
  synchronized void recordTick() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - tickNanos > timeoutNanos) {
      recoveryEndNanos = nowNanos + 2 * timeoutNanos;
    }
    tickNanos = nowNanos;
  }

  synchronized boolean wasRecentlyPaused() {
    recordTick();
    return tickNanos - recoveryEndNanos < 0;
  }
}

package io.lineal.core.replication;

import io.lineal.core.message.Message.RoundTripProbe;
import io.lineal.protocol.DeadlineClock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * T2: advances the deadline clock by a pause that stopped both clocks of this machine. A round trip
 * gives an upper bound on the clock of another site's leader, and a later reading above that bound
 * shows the missed time. Without that, an expired deadline would be forwarded as an open one.
 *
 * <p>The bound is on that leader's monotonic clock, which nothing advances. Two sites therefore
 * cannot advance each other for ever.
 */
final class PauseDetector {
  /** Monotonic clocks run within 1% of each other. */
  private static final double MAX_CLOCK_RATE = 1.02;

  /** Prevents an overflow if another process repeats an epoch (F12), with any clock origin. */
  private static final long MAX_PAUSE_NANOS = Duration.ofDays(30).toNanos();

  private final DeadlineClock clock;
  private @Nullable Bound bound;
  private long offsetNanos;

  /** The monotonic time since which {@link #offsetNanos} is known to have been the same. */
  private long offsetStartNanos;

  /**
   * The clock of the leader of {@code epoch} was at most {@code remoteNanos} when the monotonic
   * clock here was at {@code localNanos}, and the deadline clock {@code offsetNanos} ahead of that.
   */
  private record Bound(long epoch, long remoteNanos, long localNanos, long offsetNanos) {}

  PauseDetector(DeadlineClock clock, long nowNanos) {
    this.clock = clock;
    this.offsetNanos = clock.getOffsetNanos();
    this.offsetStartNanos = nowNanos;
  }

  void handleProbe(RoundTripProbe probe, long senderEpoch, long ownEpoch, long nowNanos) {
    if (bound != null && bound.epoch() == senderEpoch) {
      long elapsedNanos = (long) ((nowNanos - bound.localNanos()) * MAX_CLOCK_RATE);
      long missedNanos = probe.sentNanos() - bound.remoteNanos() - elapsedNanos;
      if (missedNanos > DeadlineClock.RESOLUTION_NANOS) {
        clock.raiseOffset(bound.offsetNanos() + Math.min(missedNanos, MAX_PAUSE_NANOS));
      }
    }
    long currentOffsetNanos = clock.getOffsetNanos();
    if (currentOffsetNanos != offsetNanos) {
      offsetNanos = currentOffsetNanos;
      offsetStartNanos = nowNanos;
    }
    // The echo of a probe from before a jump would have that jump counted a second time.
    if (probe.echoEpoch() == ownEpoch && probe.echoNanos() - offsetStartNanos >= 0) {
      bound =
          new Bound(
              senderEpoch, probe.sentNanos() - probe.holdNanos(), probe.echoNanos(), offsetNanos);
    }
  }
}

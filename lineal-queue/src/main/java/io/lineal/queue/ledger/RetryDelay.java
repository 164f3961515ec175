package io.lineal.queue.ledger;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/** How long a {@link FenceChecker} awaits a majority's votes before it asks all nodes. */
final class RetryDelay {
  private static final long MIN_NANOS = MICROSECONDS.toNanos(500);
  private static final long MAX_NANOS = MILLISECONDS.toNanos(100);

  /** A long round trip, or another ledger's failed ensemble, delays a new caller only this long. */
  private static final long MAX_NANOS_WITH_NEW_CALLER = MICROSECONDS.toNanos(1200);

  private long sentNanos;
  private long firstSentNanos;
  private long meanRoundTripNanos;
  private long delayNanos = MIN_NANOS;

  void recordRound(long nowNanos, boolean isRepeat) {
    firstSentNanos = isRepeat ? firstSentNanos : nowNanos;
    sentNanos = nowNanos;
  }

  /** Records a round that is sent while an earlier one is timed. */
  void recordOverlappingRound(long nowNanos) {
    sentNanos = nowNanos;
  }

  /** Returns true if the timed round has taken longer than the first delay. */
  boolean isLate(long nowNanos) {
    return nowNanos - firstSentNanos >= getFirstDelayNanos();
  }

  long getMeanRoundTripNanos() {
    return meanRoundTripNanos;
  }

  /** Doubles the delay, so that it comes to exceed any round trip. */
  void recordRetry() {
    delayNanos = Math.min(2 * delayNanos, MAX_NANOS);
  }

  /** Records that the timed round is confirmed. The last round that was sent is timed next. */
  void recordConfirmation(long nowNanos) {
    // The bound keeps one stall from delaying the retries of many later rounds.
    long roundTripNanos = Math.min(nowNanos - firstSentNanos, 2 * getFirstDelayNanos());
    meanRoundTripNanos += (roundTripNanos - meanRoundTripNanos) / 16;
    delayNanos = getFirstDelayNanos();
    firstSentNanos = sentNanos;
  }

  private long getFirstDelayNanos() {
    return Math.clamp(2 * meanRoundTripNanos, MIN_NANOS, MAX_NANOS);
  }

  Duration getDelay() {
    return Duration.ofNanos(delayNanos);
  }

  boolean isTooLongForNewCaller() {
    return delayNanos > MAX_NANOS_WITH_NEW_CALLER;
  }

  Duration getRemainingDelayForNewCaller(long nowNanos) {
    long remainingNanos = sentNanos + MAX_NANOS_WITH_NEW_CALLER - nowNanos;
    return Duration.ofNanos(Math.clamp(remainingNanos, 0, MAX_NANOS_WITH_NEW_CALLER));
  }
}

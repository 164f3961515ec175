package io.lineal.queue.ledger;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * When a {@link FenceChecker} sends its next round. A round costs system calls and wake-ups in
 * three processes, whatever the number of its callers (journal/fence-check.md).
 */
final class FenceCheckPacer {
  private static final long MAX_PAUSE_NANOS = MICROSECONDS.toNanos(1200);
  private static final long PAUSE_NANOS_PER_CALL = MICROSECONDS.toNanos(200);
  private static final long MIN_RETRY_DELAY_NANOS = MICROSECONDS.toNanos(500);
  private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private int callCount;
  private long sentNanos;
  private long firstSentNanos;
  private long pauseNanos;
  private long meanRoundTripNanos;
  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;

  /** Returns true for the first call since the last round. */
  boolean recordCall() {
    return ++callCount == 1;
  }

  /** A single caller is followed by no pause, because nobody would join it. */
  void recordRound(long nowNanos, boolean isRepeat) {
    firstSentNanos = isRepeat ? firstSentNanos : nowNanos;
    sentNanos = nowNanos;
    pauseNanos = Math.clamp((callCount - 1) * PAUSE_NANOS_PER_CALL, 0, MAX_PAUSE_NANOS);
    callCount = 0;
  }

  /** Doubles the delay, so that it comes to exceed any round trip. */
  void recordRetry() {
    retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
  }

  /** Records that every caller of the rounds that were sent has been confirmed. */
  void recordConfirmation(long nowNanos) {
    // The bound keeps one stall from delaying the retries of many later rounds.
    long roundTripNanos = Math.min(nowNanos - firstSentNanos, 2 * getFirstRetryDelayNanos());
    meanRoundTripNanos += (roundTripNanos - meanRoundTripNanos) / 16;
    retryDelayNanos = getFirstRetryDelayNanos();
  }

  private long getFirstRetryDelayNanos() {
    return Math.clamp(2 * meanRoundTripNanos, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
  }

  Duration getRemainingPause(long nowNanos) {
    return Duration.ofNanos(Math.clamp(sentNanos + pauseNanos - nowNanos, 0, pauseNanos));
  }

  Duration getRemainingMaxPause(long nowNanos) {
    return Duration.ofNanos(Math.clamp(sentNanos + MAX_PAUSE_NANOS - nowNanos, 0, MAX_PAUSE_NANOS));
  }

  boolean isRetryAfterMaxPause() {
    return retryDelayNanos > MAX_PAUSE_NANOS;
  }

  /** Returns the time after which a round without a majority is followed by one to all nodes. */
  Duration getRetryDelay() {
    return Duration.ofNanos(retryDelayNanos);
  }
}

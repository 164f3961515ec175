package io.lineal.core.log;

import java.time.Duration;

/**
 * The time for which a leader fills its next entry. A pause is useful only if further requests
 * arrive during it (journal/many-connections.md).
 */
final class AppendPause {
  private static final long NANOS_PER_ITEM = Duration.ofMillis(1).toNanos() * 2 / 3;

  /**
   * The pause is this multiple of the time over which the last entry's requests arrived.
   * Independent clients spread their requests over the whole pause, which therefore grows. Clients
   * that each await their previous commit return together, so they add no pause.
   */
  private static final int SPREAD_FACTOR = 4;

  private final long maxNanos;
  private long spreadPauseNanos;
  private long pauseNanos;
  private long firstRequestNanos;
  private long lastRequestNanos;
  private boolean hasRequest;

  AppendPause(Duration appendInterval) {
    this.maxNanos = appendInterval.toNanos();
  }

  long getNanos() {
    return pauseNanos;
  }

  /** Records that a request awaits the open entry. */
  void recordRequest(long nowNanos) {
    if (!hasRequest) {
      hasRequest = true;
      firstRequestNanos = nowNanos;
    }
    lastRequestNanos = nowNanos;
  }

  /** Computes the pause that follows an entry of {@code itemCount} changes and barriers. */
  void recordEntry(int itemCount) {
    long spreadNanos = hasRequest ? lastRequestNanos - firstRequestNanos : 0;
    hasRequest = false;
    // The excess over maxNanos keeps the pause through entries that are sparse by chance.
    spreadPauseNanos =
        Math.clamp(SPREAD_FACTOR * spreadNanos, spreadPauseNanos * 3 / 4, 2 * maxNanos);
    pauseNanos = Math.min(Math.max((itemCount - 1) * NANOS_PER_ITEM, spreadPauseNanos), maxNanos);
  }
}

package io.lineal.core.log;

import java.time.Duration;

/**
 * The time for which a leader fills its next entry. A pause is useful only if further changes
 * arrive during it (journal/many-connections.md, journal/closed-loops.md).
 *
 * <p>A pause of the whole interval ends at the site's phase, so that a queue node syncs once for
 * several leaders.
 */
final class AppendPause {
  private static final long NANOS_PER_ITEM = Duration.ofMillis(1).toNanos() * 2 / 3;

  /**
   * The pause is this multiple of the time over which the last entry's requests arrived.
   * Independent clients spread their requests over the whole pause, which therefore grows.
   */
  private static final int SPREAD_FACTOR = 4;

  private final long intervalNanos;
  private final ClosedLoopDetector detector;
  private long lastSealNanos;
  private long phaseNanos;
  private long spreadPauseNanos;
  private long pauseNanos;
  private long firstRequestNanos;
  private long lastRequestNanos;
  private int requestCount;

  AppendPause(Duration appendInterval, long nowNanos) {
    this.intervalNanos = appendInterval.toNanos();
    this.detector = new ClosedLoopDetector(intervalNanos, nowNanos);
    this.lastSealNanos = nowNanos;
    this.lastRequestNanos = nowNanos;
  }

  long getLastSealNanos() {
    return lastSealNanos;
  }

  /** Records that a request awaits the open entry. */
  void recordRequest(long nowNanos) {
    if (requestCount++ == 0) {
      firstRequestNanos = nowNanos;
    }
    lastRequestNanos = nowNanos;
  }

  /**
   * Computes the pause that follows an entry of {@code itemCount} changes and barriers.
   *
   * @param sitePhaseNanos a time, on the clock of {@code nowNanos}, from which all leaders of the
   *     site count their intervals
   */
  void recordSeal(int itemCount, long nowNanos, long sitePhaseNanos) {
    detector.recordEntry(itemCount, requestCount, nowNanos, nowNanos - lastRequestNanos);
    long spreadNanos = requestCount > 0 ? lastRequestNanos - firstRequestNanos : 0;
    // The excess over the interval keeps the pause through entries that are sparse by chance.
    spreadPauseNanos =
        Math.clamp(SPREAD_FACTOR * spreadNanos, spreadPauseNanos * 3 / 4, 2 * intervalNanos);
    long openLoopNanos = Math.max((itemCount - 1) * NANOS_PER_ITEM, spreadPauseNanos);
    pauseNanos = detector.isClosedLoop() ? 0 : Math.min(openLoopNanos, intervalNanos);
    lastSealNanos = nowNanos;
    phaseNanos = sitePhaseNanos;
    requestCount = 0;
  }

  /** Returns when the open entry should be sealed, unless a commit is awaited and comes earlier. */
  long computeDueNanos(long nowNanos, boolean hasUncommittedEntry) {
    if (intervalNanos == 0) {
      return lastSealNanos;
    }
    long holdNanos = detector.computeHoldNanos(nowNanos, phaseNanos);
    if (holdNanos > 0) {
      return nowNanos + holdNanos;
    }
    if (!hasUncommittedEntry && pauseNanos < intervalNanos) {
      return lastSealNanos + pauseNanos;
    }
    long latestNanos = lastSealNanos + intervalNanos * 3 / 2;
    return latestNanos - Math.floorMod(latestNanos - phaseNanos, intervalNanos);
  }
}

package io.lineal.core.log;

/**
 * Recognizes writers that each await their previous reply, for which a pause only lowers the rate
 * (journal/closed-loops.md).
 *
 * <p>In one of 32 intervals, the <i>probe</i>, all busy leaders of a site hold their entries. Such
 * writers then all wait, whichever partitions they use, so no request arrives at the end of the
 * probe. Independent requests keep their rate.
 */
final class ClosedLoopDetector {
  private static final int INTERVALS_PER_PERIOD = 32;

  /** With fewer requests since the last probe, a pause is too rare to be worth one. */
  private static final int MIN_PERIOD_REQUEST_COUNT = 2 * INTERVALS_PER_PERIOD;

  /** Independent requests miss this many of their expected arrivals with a probability of 1e-5. */
  private static final int MIN_MISSING_COUNT = 12;

  /** Clients that lack CPU time often stall during a probe, so it takes three in a row. */
  private static final int MAX_MISSING_COUNT_PER_PROBE = MIN_MISSING_COUNT / 3;

  /** A closed loop outlasts one probe with a late request, but not two in a row. */
  private static final int DECAY_DIVISOR = 3;

  private final long intervalNanos;
  private long periodStartNanos;
  private long periodRequestCount;
  private boolean hasSharedEntry;
  private boolean isProbing;
  private long probeEndNanos;
  private double missingCount;

  ClosedLoopDetector(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.periodStartNanos = nowNanos;
  }

  boolean isClosedLoop() {
    return missingCount >= MIN_MISSING_COUNT;
  }

  /** Returns for how long a probe holds the open entry, or 0. */
  long computeHoldNanos(long nowNanos, long phaseNanos) {
    long remainingNanos = Math.floorMod(phaseNanos - nowNanos, getPeriodNanos());
    if (remainingNanos == 0
        || remainingNanos > intervalNanos
        || !hasSharedEntry
        || periodRequestCount < MIN_PERIOD_REQUEST_COUNT) {
      return 0;
    }
    isProbing = true;
    probeEndNanos = nowNanos + remainingNanos;
    return remainingNanos;
  }

  /** Records an entry that is sealed {@code silenceNanos} after the leader's last request. */
  void recordEntry(int itemCount, int requestCount, long nowNanos, long silenceNanos) {
    periodRequestCount += requestCount;
    hasSharedEntry |= itemCount > 1;
    long periodNanos = nowNanos - periodStartNanos;
    if (isProbing && nowNanos - probeEndNanos >= 0) {
      double requestsPerNano = (double) periodRequestCount / periodNanos;
      double expectedCount = requestsPerNano * silenceNanos;
      // Without pauses, each writer of a closed loop sends several requests per interval.
      boolean hasKeptRate = isClosedLoop() && requestCount > requestsPerNano * intervalNanos / 2;
      missingCount =
          silenceNanos < intervalNanos / 4 || hasKeptRate
              ? missingCount / DECAY_DIVISOR
              : Math.min(
                  missingCount + Math.min(expectedCount, MAX_MISSING_COUNT_PER_PROBE),
                  DECAY_DIVISOR * MIN_MISSING_COUNT);
      startPeriod(nowNanos);
    } else if (periodNanos > 4 * getPeriodNanos()) {
      missingCount = 0;
      startPeriod(nowNanos);
    }
  }

  private void startPeriod(long nowNanos) {
    periodStartNanos = nowNanos;
    periodRequestCount = 0;
    hasSharedEntry = false;
    isProbing = false;
  }

  private long getPeriodNanos() {
    return INTERVALS_PER_PERIOD * intervalNanos;
  }
}

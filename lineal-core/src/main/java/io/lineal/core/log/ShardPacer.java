package io.lineal.core.log;

/**
 * Decides from the requests to all leaders of a shard whether they append only once per interval
 * (journal/closed-loops.md). They then do so together, at the site's phase, and share their sends
 * and the queue's fsyncs, however few requests each partition has.
 *
 * <p>That only slows a <i>closed loop</i>, whose writers each await their previous reply. In one of
 * 32 intervals, the <i>probe</i>, all busy leaders of a site hold their entries. Such writers then
 * all wait, whichever partitions they use, so no request arrives at the end of the probe.
 * Independent requests keep their rate.
 */
final class ShardPacer {
  private static final int INTERVALS_PER_PERIOD = 32;

  /** With fewer requests since the last probe, a pause is too rare to be worth one. */
  private static final int MIN_PROBED_REQUEST_COUNT = 2 * INTERVALS_PER_PERIOD;

  /** A shard is busy if this many requests of a period arrive while another one waits. */
  private static final int MIN_BUSY_OVERLAP_COUNT = 3 * INTERVALS_PER_PERIOD;

  /** Independent requests miss this many of their expected arrivals with a probability of 1e-5. */
  private static final int MIN_MISSING_COUNT = 12;

  /** Clients that lack CPU time often stall during a probe, so it takes three in a row. */
  private static final int MAX_MISSING_COUNT_PER_PROBE = MIN_MISSING_COUNT / 3;

  /** A closed loop outlasts one probe with a late request, but not two in a row. */
  private static final int DECAY_DIVISOR = 3;

  private static final long MAX_PHASE_JITTER_NANOS = 20_000;

  private final long intervalNanos;
  private long phaseNanos;
  private long periodStartNanos;
  private long periodRequestCount;
  private long periodOverlapCount;
  private long lastRequestNanos;
  private boolean hasWaitingRequest;
  private boolean hasSharedEntry;
  private boolean isBusy;
  private boolean isProbing;
  private long probeEndNanos;
  private long requestCountAtProbe;
  private double missingCount;

  ShardPacer(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.periodStartNanos = nowNanos;
    this.lastRequestNanos = nowNanos;
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  /**
   * Sets a time from which all leaders of the site count their intervals. It ignores the jitter of
   * the clocks, so that the leaders' timers expire together.
   */
  void updatePhase(long nanos) {
    if (Math.abs(nanos - phaseNanos) > MAX_PHASE_JITTER_NANOS) {
      phaseNanos = nanos;
    }
  }

  /** Returns the last end of an interval up to {@code nanos}. */
  long roundDown(long nanos) {
    return nanos - Math.floorMod(nanos - phaseNanos, intervalNanos);
  }

  boolean isClosedLoop() {
    return missingCount >= MIN_MISSING_COUNT;
  }

  /** Returns true if every entry is to wait for the end of the interval. */
  boolean isPacing(long nowNanos) {
    return isBusy && !isClosedLoop() && nowNanos - periodStartNanos < 2 * getPeriodNanos();
  }

  void recordRequest(long nowNanos) {
    periodRequestCount++;
    periodOverlapCount += hasWaitingRequest ? 1 : 0;
    hasWaitingRequest = true;
    lastRequestNanos = nowNanos;
  }

  /** Records that a leader has applied an entry, and answered its requests. */
  void recordAnswers() {
    hasWaitingRequest = false;
  }

  /**
   * Returns for how long a probe holds an entry that was opened at {@code openNanos}, or 0. It lets
   * one from before its interval pass, which may have waited for a whole other one.
   */
  long computeHoldNanos(long nowNanos, long openNanos) {
    long remainingNanos = Math.floorMod(phaseNanos - nowNanos, getPeriodNanos());
    if (remainingNanos == 0
        || nowNanos + remainingNanos - openNanos > intervalNanos
        || (!hasSharedEntry && periodOverlapCount == 0)
        || periodRequestCount < MIN_PROBED_REQUEST_COUNT) {
      return 0;
    }
    if (!isProbing) {
      isProbing = true;
      requestCountAtProbe = periodRequestCount;
    }
    probeEndNanos = nowNanos + remainingNanos;
    return remainingNanos;
  }

  /**
   * Ends a probe. That waits for a seal, because a thread that was late for the probe's end reads
   * its input first.
   */
  void recordSeal(int itemCount, long nowNanos) {
    hasSharedEntry |= itemCount > 1;
    long periodNanos = nowNanos - periodStartNanos;
    if (isProbing && nowNanos - probeEndNanos >= 0) {
      evaluateProbe(nowNanos - lastRequestNanos, (double) periodRequestCount / periodNanos);
      startPeriod(nowNanos);
    } else if (periodNanos > 4 * getPeriodNanos()) {
      missingCount = 0;
      startPeriod(nowNanos);
    }
  }

  private void evaluateProbe(long silenceNanos, double requestsPerNano) {
    // Without pauses, each writer of a closed loop sends several requests per interval.
    boolean hasKeptRate =
        isClosedLoop()
            && periodRequestCount - requestCountAtProbe > requestsPerNano * intervalNanos / 2;
    double expectedCount = requestsPerNano * silenceNanos;
    missingCount =
        silenceNanos < intervalNanos / 4 || hasKeptRate
            ? missingCount / DECAY_DIVISOR
            : Math.min(
                missingCount + Math.min(expectedCount, MAX_MISSING_COUNT_PER_PROBE),
                DECAY_DIVISOR * MIN_MISSING_COUNT);
  }

  private void startPeriod(long nowNanos) {
    long periodNanos = Math.max(nowNanos - periodStartNanos, getPeriodNanos());
    isBusy = periodOverlapCount * getPeriodNanos() >= MIN_BUSY_OVERLAP_COUNT * periodNanos;
    periodStartNanos = nowNanos;
    periodRequestCount = 0;
    periodOverlapCount = 0;
    hasSharedEntry = false;
    isProbing = false;
  }

  private long getPeriodNanos() {
    return INTERVALS_PER_PERIOD * intervalNanos;
  }
}

package io.lineal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.LongAdder;

/**
 * O9: distinguishes an overload of one connection from the jitter of a machine or a network
 * (journal/jitter.md). A delay alone proves nothing: an overload needs a queue that does not drain,
 * and lasts only while its refusals are many and leave the server with work.
 *
 * <p>Time is counted in the connection's checks, so a pause of this process adds none.
 */
final class OverloadDetector {
  /** The shortest target delay of an overload. */
  static final long MIN_TARGET_NANOS = MILLISECONDS.toNanos(20);

  private static final long MIN_STANDING_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** A queue is standing after this many checks, during which it has not drained. */
  private static final int STANDING_CHECK_COUNT = 40;

  private static final int TREND_CHECK_COUNT = 10;
  private static final int INTERVAL_CHECK_COUNT = 5;

  /** An overload ends after this many intervals that refuse under a tenth of the calls. */
  private static final int CALM_INTERVAL_COUNT = 2;

  /** An overload ends if its target delay would have to grow by more. */
  private static final double MAX_TARGET_FACTOR = 8;

  private final LongAdder refusedCount = new LongAdder();
  private int standingCheckCount;
  private long trendDelayNanos;
  private int intervalCheckCount;
  private int calmIntervalCount;
  private long intervalSentCount;
  private long peakAdmittedCount;
  private int pongCount;
  private int idlePongCount;

  // Any thread reads these.
  private volatile boolean standing;
  private volatile boolean overloaded;
  private volatile double targetFactor = 1;

  void reset() {
    standingCheckCount = 0;
    intervalCheckCount = 0;
    calmIntervalCount = 0;
    peakAdmittedCount = 0;
    standing = false;
    overloaded = false;
    targetFactor = 1;
  }

  boolean isStanding() {
    return standing;
  }

  boolean isOverloaded() {
    return overloaded;
  }

  /** Returns the factor by which jitter has lengthened the target delay. */
  double getTargetFactor() {
    return targetFactor;
  }

  /** For any thread. */
  void startOverload() {
    overloaded = true;
  }

  /** For any thread. */
  void countRefusal() {
    refusedCount.increment();
  }

  /** {@code hadQueue} is false if too few requests preceded the ping to explain any delay. */
  void recordPong(long delayNanos, boolean hadQueue) {
    pongCount++;
    if (!hadQueue || (double) delayNanos < targetFactor * MIN_TARGET_NANOS / 2) {
      idlePongCount++;
    }
  }

  /**
   * Runs at each check of the connection.
   *
   * @param delayNanos the age of the oldest unanswered ping, beyond the shortest round trip
   * @param sentCount the requests that the connection has sent in all
   */
  void check(long delayNanos, boolean isSilent, long sentCount) {
    if (!overloaded) {
      if (!isSilent) {
        updateStanding(delayNanos);
      }
      startInterval(sentCount);
    } else if (++intervalCheckCount == INTERVAL_CHECK_COUNT) {
      finishInterval(sentCount, isSilent);
    }
  }

  private void updateStanding(long delayNanos) {
    if (delayNanos < MIN_STANDING_DELAY_NANOS) {
      standingCheckCount = 0;
    } else if (standingCheckCount++ % TREND_CHECK_COUNT == 0) {
      // A queue that drains only because of refusals is still standing.
      boolean hasRefused = refusedCount.sumThenReset() > 0;
      if (!hasRefused && delayNanos < trendDelayNanos * 9 / 10) {
        standingCheckCount = 1;
      }
      trendDelayNanos = delayNanos;
    }
    standing = standingCheckCount >= STANDING_CHECK_COUNT;
  }

  private void finishInterval(long sentCount, boolean isSilent) {
    long admittedCount = sentCount - intervalSentCount;
    // Calls for a silent server must wait for a failover.
    boolean isCalm = (isSilent && pongCount == 0) || refusedCount.sum() * 9 <= admittedCount;
    refusedCount.reset();
    calmIntervalCount = isCalm ? calmIntervalCount + 1 : 0;
    peakAdmittedCount = Math.max(peakAdmittedCount * 31 / 32, admittedCount);
    // The refusals cost throughput if the queue often runs empty, or the network has become slower.
    boolean losesThroughput =
        idlePongCount * 4 > pongCount || admittedCount < peakAdmittedCount * 2 / 3;
    double factor = losesThroughput ? 2 * targetFactor : Math.max(targetFactor * 3 / 4, 1);
    if (calmIntervalCount == CALM_INTERVAL_COUNT || factor > MAX_TARGET_FACTOR) {
      reset();
    } else {
      targetFactor = factor;
    }
    startInterval(sentCount);
  }

  private void startInterval(long sentCount) {
    intervalCheckCount = 0;
    intervalSentCount = sentCount;
    pongCount = 0;
    idlePongCount = 0;
  }
}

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

  /** A queue is standing after this many checks, or a quarter more if it is draining. */
  private static final int STANDING_CHECK_COUNT = 40;

  private static final int INTERVAL_CHECK_COUNT = 5;

  /** For this many checks after an overload, one interval is enough, as it may only have paused. */
  private static final int RELAPSE_CHECK_COUNT = 60;

  /** An overload ends after this many intervals that refuse under a tenth of the calls. */
  private static final int CALM_INTERVAL_COUNT = 2;

  private static final double MAX_TARGET_FACTOR = 4;

  private final LongAdder refusedCount = new LongAdder();
  private int standingCheckCount;
  private long peakDelayNanos;
  private int relapseCheckCount;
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
    relapseCheckCount = 0;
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
    boolean hasQueue = delayNanos >= MIN_STANDING_DELAY_NANOS;
    standingCheckCount = hasQueue ? standingCheckCount + 1 : 0;
    peakDelayNanos = hasQueue ? Math.max(peakDelayNanos, delayNanos) : 0;
    boolean isDraining = delayNanos < peakDelayNanos * 3 / 4;
    int requiredCount = isDraining ? STANDING_CHECK_COUNT * 5 / 4 : STANDING_CHECK_COUNT;
    relapseCheckCount = Math.max(relapseCheckCount - 1, 0);
    standing = standingCheckCount >= (relapseCheckCount > 0 ? INTERVAL_CHECK_COUNT : requiredCount);
  }

  private void finishInterval(long sentCount, boolean isSilent) {
    long admittedCount = sentCount - intervalSentCount;
    // Calls for a silent server must wait for a failover.
    boolean isCalm = (isSilent && pongCount == 0) || refusedCount.sum() * 9 <= admittedCount;
    calmIntervalCount = isCalm ? calmIntervalCount + 1 : 0;
    peakAdmittedCount = Math.max(peakAdmittedCount * 31 / 32, admittedCount);
    // The refusals cost throughput if the queue often runs empty, or the network has become slower.
    boolean losesThroughput =
        idlePongCount * 4 > pongCount || admittedCount < peakAdmittedCount / 2;
    double factor = losesThroughput ? 2 * targetFactor : Math.max(targetFactor * 3 / 4, 1);
    if (calmIntervalCount == CALM_INTERVAL_COUNT) {
      reset();
      relapseCheckCount = RELAPSE_CHECK_COUNT;
    } else {
      targetFactor = Math.min(factor, MAX_TARGET_FACTOR);
    }
    startInterval(sentCount);
  }

  private void startInterval(long sentCount) {
    intervalCheckCount = 0;
    intervalSentCount = sentCount;
    refusedCount.reset();
    pongCount = 0;
    idlePongCount = 0;
  }
}

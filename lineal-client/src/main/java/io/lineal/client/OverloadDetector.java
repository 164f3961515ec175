package io.lineal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.LongAdder;

/**
 * O9: distinguishes an overload of one connection from the jitter of a machine or a network
 * (journal/jitter.md). Shortening a queue costs as many refusals as it has requests, so an overload
 * starts only after half as many have been refused anyway. It lasts while the refusals exceed the
 * server's spare capacity.
 *
 * <p>Time is counted in the connection's checks, so a pause of this process adds none.
 */
final class OverloadDetector {
  /** The shortest target delay of an overload. */
  static final long MIN_TARGET_NANOS = MILLISECONDS.toNanos(20);

  private static final long MAX_TARGET_EXTENSION_NANOS = MILLISECONDS.toNanos(40);
  private static final long TARGET_STEP_NANOS = MILLISECONDS.toNanos(10);
  private static final long MIN_STANDING_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** A queue is standing after this many checks. */
  private static final int STANDING_CHECK_COUNT = 10;

  /** The count if the calls have not become more frequent, so the machine has become slower. */
  private static final int SLOWDOWN_CHECK_COUNT = 100;

  /** Calls have become more frequent if their rate exceeds the usual one by this factor. */
  private static final double MIN_SURGE_FACTOR = 1.3;

  /** The usual rate is a moving average over about this many checks without a queue. */
  private static final int USUAL_RATE_CHECK_COUNT = 64;

  private static final int INTERVAL_CHECK_COUNT = 5;

  /** An overload may only have paused, so for this many checks a shorter delay resumes it. */
  private static final int RELAPSE_CHECK_COUNT = 60;

  private static final long MIN_RELAPSE_DELAY_NANOS = MILLISECONDS.toNanos(250);

  /** An overload ends after this many intervals with spare capacity for the refused calls. */
  private static final int CALM_INTERVAL_COUNT = 2;

  private final LongAdder refusedCount = new LongAdder();
  private int standingCheckCount;
  private double usualCallsPerCheck;
  private int relapseCheckCount;
  private int intervalCheckCount;
  private int calmIntervalCount;
  private long intervalSentCount;
  private long intervalReadCount;
  private long peakServedCount;
  private int pongCount;

  /** The pongs that found the queue empty. */
  private int idlePongCount;

  /** The pongs that found the queue well below its target, the idle ones included. */
  private int earlyPongCount;

  // Any thread reads these.
  private volatile boolean overloaded;
  private volatile long targetExtensionNanos;

  void reset() {
    standingCheckCount = 0;
    relapseCheckCount = 0;
    calmIntervalCount = 0;
    peakServedCount = 0;
    overloaded = false;
    targetExtensionNanos = 0;
  }

  boolean isOverloaded() {
    return overloaded;
  }

  /** Returns the time by which jitter has lengthened the target delay. */
  long getTargetExtensionNanos() {
    return targetExtensionNanos;
  }

  /** For any thread. */
  void countRefusal() {
    refusedCount.increment();
  }

  /** {@code hadQueue} is false if too few requests preceded the ping to explain any delay. */
  void recordPong(long delayNanos, boolean hadQueue) {
    pongCount++;
    if (!hadQueue || delayNanos < MIN_TARGET_NANOS / 4) {
      idlePongCount++;
    }
    if (!hadQueue || delayNanos < MIN_TARGET_NANOS / 2 + targetExtensionNanos) {
      earlyPongCount++;
    }
  }

  /** Takes the arguments of {@link #check}, which runs late while calls saturate the I/O thread. */
  void recordPing(long delayNanos, long sentCount, long readCount) {
    if (relapseCheckCount > 0 && !overloaded && delayNanos > MIN_RELAPSE_DELAY_NANOS) {
      startOverload(sentCount, readCount);
    }
  }

  /**
   * Runs at each check of the connection.
   *
   * @param delayNanos the age of the oldest unanswered ping, beyond the shortest round trip
   * @param sentCount the requests that the connection has sent in all
   * @param readCount those of them that a pong has confirmed
   */
  void check(long delayNanos, boolean isSilent, long sentCount, long readCount) {
    relapseCheckCount = Math.max(relapseCheckCount - 1, 0);
    if (overloaded) {
      if (++intervalCheckCount == INTERVAL_CHECK_COUNT) {
        finishInterval(sentCount, readCount, isSilent);
      }
    } else if (isSilent) {
      refusedCount.reset(); // Calls for a silent server wait for a failover.
    } else if (delayNanos < MIN_STANDING_DELAY_NANOS) {
      double callsPerCheck = computeCallsPerCheck(sentCount, standingCheckCount + 1);
      usualCallsPerCheck += (callsPerCheck - usualCallsPerCheck) / USUAL_RATE_CHECK_COUNT;
      standingCheckCount = 0;
      startInterval(sentCount, readCount);
    } else {
      standingCheckCount++;
      boolean isSurge =
          computeCallsPerCheck(sentCount, standingCheckCount)
              > MIN_SURGE_FACTOR * usualCallsPerCheck;
      if (standingCheckCount >= (isSurge ? STANDING_CHECK_COUNT : SLOWDOWN_CHECK_COUNT)
          && refusedCount.sum() * 2 > sentCount - readCount) {
        startOverload(sentCount, readCount);
      }
    }
  }

  private void startOverload(long sentCount, long readCount) {
    overloaded = true;
    startInterval(sentCount, readCount);
  }

  private double computeCallsPerCheck(long sentCount, int checkCount) {
    return (double) (sentCount - intervalSentCount + refusedCount.sum()) / checkCount;
  }

  private void finishInterval(long sentCount, long readCount, boolean isSilent) {
    long admittedCount = sentCount - intervalSentCount;
    long refusalCount = refusedCount.sum();
    // The counts differ while a queue fills or drains, and one pong can confirm seconds of work.
    long confirmedCount = readCount - intervalReadCount;
    long servedCount = Math.max(admittedCount, confirmedCount);
    peakServedCount = Math.max(peakServedCount * 31 / 32, Math.min(admittedCount, confirmedCount));
    boolean hasCollapsed =
        servedCount < peakServedCount / 2 && targetExtensionNanos == MAX_TARGET_EXTENSION_NANOS;
    boolean isCalm =
        (isSilent && pongCount == 0)
            || hasCollapsed
            || refusalCount == 0
            || refusalCount * pongCount < earlyPongCount * (admittedCount + refusalCount);
    calmIntervalCount = isCalm ? calmIntervalCount + 1 : 0;
    // A delay that does not depend on the load looks like a queue. The calls that it refuses are
    // either under a quarter, or reduce the throughput by a quarter.
    boolean mayLoseThroughput =
        idlePongCount * 8 > pongCount
            || refusalCount * 3 < admittedCount
            || servedCount < peakServedCount * 3 / 4;
    long stepNanos = mayLoseThroughput ? TARGET_STEP_NANOS : -TARGET_STEP_NANOS;
    targetExtensionNanos =
        Math.min(Math.max(targetExtensionNanos + stepNanos, 0), MAX_TARGET_EXTENSION_NANOS);
    if (calmIntervalCount == CALM_INTERVAL_COUNT) {
      reset();
      relapseCheckCount = RELAPSE_CHECK_COUNT;
    }
    startInterval(sentCount, readCount);
  }

  private void startInterval(long sentCount, long readCount) {
    intervalCheckCount = 0;
    intervalSentCount = sentCount;
    intervalReadCount = readCount;
    refusedCount.reset();
    pongCount = 0;
    idlePongCount = 0;
    earlyPongCount = 0;
  }
}

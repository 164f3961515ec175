package io.lineal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits hedges to a twentieth of the reads that may have one. While that is too few, the delay
 * before a hedge grows, so that the slowest reads get them (journal/slow-machines.md).
 */
final class HedgeBudget {
  private static final int READS_PER_HEDGE = 20;
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(10);

  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(160);
  private static final long INCREASE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long DECREASE_INTERVAL_NANOS = MILLISECONDS.toNanos(2000);

  /** Allows a burst of 1,000 hedges, which is 10 ms of a busy client's reads. */
  private static final int MAX_CREDIT = 1000 * READS_PER_HEDGE;

  private int credit;
  private long delayNanos = MIN_DELAY_NANOS;
  private long changeNanos;

  HedgeBudget(long nowNanos) {
    changeNanos = nowNanos;
  }

  /** Counts a read that starts at {@code startNanos}, and returns the time of its hedge. */
  long addRead(long startNanos) {
    credit = Math.min(credit + 1, MAX_CREDIT);
    if (delayNanos > MIN_DELAY_NANOS && startNanos - changeNanos >= DECREASE_INTERVAL_NANOS) {
      delayNanos /= 2;
      changeNanos = startNanos;
    }
    return startNanos + delayNanos;
  }

  boolean tryAcquireHedge(long nowNanos) {
    if (credit >= READS_PER_HEDGE) {
      credit -= READS_PER_HEDGE;
      return true;
    }
    if (nowNanos - changeNanos >= INCREASE_INTERVAL_NANOS) {
      delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
      changeNanos = nowNanos;
    }
    return false;
  }
}

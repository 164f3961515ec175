package io.lineal.net;

/** Makes the periodic timers of many connections expire together, so that a thread wakes once. */
public final class TimerAlignment {
  private static final int STEPS_PER_PERIOD = 5;

  private TimerAlignment() {}

  /** Returns the delay of a timer's next run, which is within 10% of {@code periodNanos}. */
  public static long computeDelayNanos(long nowNanos, long periodNanos) {
    long stepNanos = periodNanos / STEPS_PER_PERIOD;
    long latestDelayNanos = periodNanos + stepNanos / 2;
    return latestDelayNanos - Math.floorMod(nowNanos + latestDelayNanos, stepNanos);
  }
}

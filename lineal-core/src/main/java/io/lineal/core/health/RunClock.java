package io.lineal.core.health;

import io.lineal.core.spi.Scheduler;
import io.lineal.core.tick.ShardTicker;
import java.time.Duration;

/**
 * The time during which the replica's thread has been running, at the resolution of a tick. A
 * timeout on this clock does not blame a disk or a peer for a pause of this process.
 */
public final class RunClock {
  /** The period of heartbeats, site statuses and timeout checks. */
  public static final long TICK_NANOS = ShardTicker.PERIOD_NANOS;

  private static final long MAX_COUNTED_TICK_NANOS = Duration.ofMillis(75).toNanos();

  // A busy thread that has its CPU is a few milliseconds late.
  private static final long NORMAL_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  // One long pause says little about the machine's load, unlike many short ones.
  private static final long MAX_COUNTED_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private static final long MIN_PUNCTUAL_NANOS = Duration.ofMillis(5).toNanos();

  // The sum of delays halves in 7 s.
  private static final double DECAY_PER_TICK = 0.995;

  private final Scheduler scheduler;
  private long tickNanos;
  private long runNanos;
  private long punctualNanos;
  private long starvationNanos;

  public RunClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.tickNanos = scheduler.getNanos();
  }

  /** Runs once per period, even if the replica does not tick in it. */
  public void tick() {
    long elapsedNanos = scheduler.getNanos() - tickNanos;
    tickNanos += elapsedNanos;
    runNanos += Math.min(elapsedNanos, MAX_COUNTED_TICK_NANOS);
    long delayNanos = elapsedNanos - TICK_NANOS - NORMAL_DELAY_NANOS;
    punctualNanos += TICK_NANOS - Math.clamp(delayNanos, 0, TICK_NANOS - MIN_PUNCTUAL_NANOS);
    starvationNanos =
        (long) (starvationNanos * DECAY_PER_TICK)
            + Math.clamp(delayNanos, 0, MAX_COUNTED_DELAY_NANOS);
  }

  /** Returns the run time since the replica started. */
  public long getNanos() {
    return runNanos;
  }

  public long getNanosSince(long earlierNanos) {
    return runNanos - earlierNanos;
  }

  /**
   * Returns the run time of the ticks that were not late. A thread that is starved or saturated
   * collects and submits reads late, so only this time says how fast the disk is.
   */
  public long getPunctualNanos() {
    return punctualNanos;
  }

  /** Returns the decaying sum of the delays of recent ticks, which is near 0 with an idle CPU. */
  public long getStarvationNanos() {
    return starvationNanos;
  }
}

package io.lineal.core.health;

/** Tells whether a condition that is sampled once per tick has held for some run time. */
public final class SustainedCondition {
  private final RunClock clock;
  private final long durationNanos;
  private long sinceNanos;
  private boolean held;

  public SustainedCondition(RunClock clock, long durationNanos) {
    this.clock = clock;
    this.durationNanos = durationNanos;
  }

  /** Records a sample. Returns true if all samples of the last {@code durationNanos} were true. */
  public boolean update(boolean holds) {
    if (holds && !held) {
      sinceNanos = clock.getNanos();
    }
    held = holds;
    return holds && clock.getNanosSince(sinceNanos) >= durationNanos;
  }
}

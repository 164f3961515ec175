package io.lineal.core.log;

import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;
import java.util.function.Supplier;

/** Tells when a leader may order writes (F3), and when it may forward requests (K2). */
public final class Lease {
  // Clocks run within 1% of each other.
  private static final double DRIFT_FACTOR = 1.02;

  /** Is well below the 11 s between a survivor's fence and the end of the takeover. */
  private static final long MAX_COMMIT_AGE_NANOS = Duration.ofSeconds(8).toNanos();

  private final ReplicaRuntime runtime;
  private final long durationNanos;
  private final Supplier<LeaderPhase> phase;
  private long lastAppendNanos;

  public Lease(ReplicaRuntime runtime, Supplier<LeaderPhase> phase) {
    this.runtime = runtime;
    this.phase = phase;
    this.durationNanos = runtime.settings().leaseDuration().toNanos();
    this.lastAppendNanos = runtime.getDeadlineClockNanos();
  }

  /** Returns how long after fencing a new leader waits for a lease of {@code leaseNanos} to end. */
  public static long getFailoverWaitNanos(long leaseNanos) {
    return (long) (leaseNanos * DRIFT_FACTOR);
  }

  public long getDurationNanos() {
    return durationNanos;
  }

  /** Returns true from the end of the lease wait until the leader starts to hand over. */
  public boolean isActive() {
    return getPhase().isServing();
  }

  public LeaderPhase getPhase() {
    return phase.get();
  }

  /** K2: returns false if another leader could have logged a whole takeover without this one. */
  public boolean hasRecentCommit() {
    return runtime.scheduler().getInputNanos() - lastAppendNanos < MAX_COMMIT_AGE_NANOS;
  }

  /** {@code appendSentNanos} is on the deadline clock, so that its age includes a pause. */
  void extend(long appendSentNanos) {
    if (appendSentNanos - lastAppendNanos < 0) {
      return; // A confirmation has overtaken this append, or the reverse.
    }
    lastAppendNanos = appendSentNanos;
  }
}

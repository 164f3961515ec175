package io.lineal.core.log;

import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;
import java.util.function.Supplier;

/** Tells when a leader may order writes, and when it may forward requests (K2). */
public final class Leadership {
  /** Is well below the 11 s between a survivor's fence and the end of the takeover. */
  private static final long MAX_COMMIT_AGE_NANOS = Duration.ofSeconds(8).toNanos();

  private final ReplicaRuntime runtime;
  private final Supplier<LeaderPhase> phase;
  private long lastAppendNanos;

  public Leadership(ReplicaRuntime runtime, Supplier<LeaderPhase> phase) {
    this.runtime = runtime;
    this.phase = phase;
    this.lastAppendNanos = runtime.getDeadlineClockNanos();
  }

  /** Returns true until the leader starts to hand over. */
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
  void recordCommit(long appendSentNanos) {
    if (appendSentNanos - lastAppendNanos < 0) {
      return; // A confirmation has overtaken this append, or the reverse.
    }
    lastAppendNanos = appendSentNanos;
  }
}

package io.lineal.core.replication;

import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;

/**
 * The part of a lagging stream that counts as live traffic: as many mutations as its origin commits
 * meanwhile. Only the rest is paced as catch-up work, so pacing never makes the lag grow (X7).
 */
final class LiveTrafficQuota {
  // What the stream has not taken by the end of an interval joins the backlog.
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final ReplicaRuntime runtime;
  private long originSequence;
  private long backlogCount;
  private long intervalEndNanos;

  LiveTrafficQuota(ReplicaRuntime runtime) {
    this.runtime = runtime;
    reset(0, 0);
  }

  /** Declares everything between the two sequences a backlog. */
  void reset(long streamSequence, long latestOriginSequence) {
    originSequence = latestOriginSequence;
    backlogCount = latestOriginSequence - streamSequence;
    intervalEndNanos = runtime.getNanos() + INTERVAL_NANOS;
  }

  void update(long streamSequence, long latestOriginSequence) {
    if (runtime.hasReached(intervalEndNanos)) {
      reset(streamSequence, originSequence);
    }
    originSequence = latestOriginSequence;
  }

  /** Returns the origin's sequence at the last call. */
  long getOriginSequence() {
    return originSequence;
  }

  long getLastLiveSequence() {
    return originSequence - backlogCount;
  }
}

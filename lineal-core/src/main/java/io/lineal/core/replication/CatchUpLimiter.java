package io.lineal.core.replication;

import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;

/**
 * X6: pauses the import of backlogs while the log is nearly full, because a full one refuses
 * writes. Imports that follow a mutation of this site are trimmed only once another site has
 * checkpointed it.
 *
 * <p>That site may pause for the same reason, so a pause without progress has a timeout.
 */
final class CatchUpLimiter {
  /** On a slow link, batches arrive seconds apart. */
  private static final long EXPORT_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Applies once another site has the mutations. A requested checkpoint takes at least 11 s. */
  private static final long CHECKPOINT_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  /** The time from a timeout to the next pause. */
  private static final long RETRY_DELAY_NANOS = 4 * EXPORT_TIMEOUT_NANOS;

  private final ReplicaRuntime runtime;
  private boolean paused;
  private long minUnexportedCount;
  private long progressNanos;
  private long retryNanos;

  CatchUpLimiter(ReplicaRuntime runtime) {
    this.runtime = runtime;
    this.retryNanos = runtime.getNanos();
  }

  /** Returns false during the delay that follows a timeout. */
  boolean isPauseAllowed() {
    return runtime.hasReached(retryNanos);
  }

  /**
   * Ends a pause that has reached its timeout.
   *
   * @param needsPause true if the log is nearly full, and another site is reachable
   * @param unexportedCount the mutations of this site that no other has, or 0 if one is current
   */
  void tick(boolean needsPause, long unexportedCount) {
    if (!needsPause || !isPauseAllowed()) {
      paused = false;
    } else if (!paused || unexportedCount < minUnexportedCount) {
      paused = true;
      minUnexportedCount = unexportedCount;
      progressNanos = runtime.getNanos();
    } else if (runtime.hasReached(
        progressNanos + (unexportedCount == 0 ? CHECKPOINT_TIMEOUT_NANOS : EXPORT_TIMEOUT_NANOS))) {
      paused = false;
      retryNanos = runtime.getNanos() + RETRY_DELAY_NANOS;
    }
  }
}

package io.lineal.core.partition;

import java.util.concurrent.TimeUnit;

/**
 * T1: the log position up to which every write ID has expired. A standby that replays those entries
 * does not remember their IDs, of which a full log has more than the heap holds.
 */
public final class WriteExpiry {
  private static final long RETENTION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RecentWrites.RETENTION_MILLIS);

  private final ReplicaRuntime runtime;
  private long expiredPosition;
  private long markedPosition;
  private long markedNanos;

  WriteExpiry(ReplicaRuntime runtime) {
    this.runtime = runtime;
    this.markedNanos = runtime.getNanos();
  }

  public long getExpiredPosition() {
    return expiredPosition;
  }

  public void raiseTo(long position) {
    expiredPosition = Math.max(expiredPosition, position);
  }

  /** Notes that the entry at {@code position} is committed. */
  void handleCommit(long position) {
    if (runtime.hasReached(markedNanos + RETENTION_NANOS)) {
      raiseTo(markedPosition);
      markedPosition = position;
      markedNanos = runtime.getNanos();
    }
  }
}

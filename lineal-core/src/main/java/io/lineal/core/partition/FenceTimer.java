package io.lineal.core.partition;

import io.lineal.core.format.Membership;
import java.util.concurrent.TimeUnit;

/**
 * T1: measures how long a replica has known the latest fence. A standby does so too, so that a
 * failover does not restart the wait of a takeover.
 */
public final class FenceTimer {
  private final ReplicaRuntime runtime;

  /**
   * The last {@link Membership#getFirstVersion}. Each fence raises it, so a change shows a new one.
   */
  private long firstVersion;

  private long retryExpiryNanos;

  FenceTimer(ReplicaRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns true if no client can still repeat a write that precedes the latest fence. */
  public boolean haveRetriesExpired() {
    return runtime.hasReached(retryExpiryNanos);
  }

  public long getRemainingNanos() {
    return Math.max(retryExpiryNanos - runtime.getNanos(), 0);
  }

  /** Shortens the wait of a standby that has learned of the same fence later than its leader. */
  public void followLeader(Membership leaderMembership, long remainingNanos) {
    if (leaderMembership.getFirstVersion() == firstVersion
        && remainingNanos < getRemainingNanos()) {
      retryExpiryNanos = runtime.getNanos() + Math.max(remainingNanos, 0);
    }
  }

  void update(Membership committed) {
    if (committed.getFirstVersion() != firstVersion) {
      firstVersion = committed.getFirstVersion();
      retryExpiryNanos =
          runtime.getNanos() + TimeUnit.MILLISECONDS.toNanos(RecentWrites.RETENTION_MILLIS);
    }
  }
}

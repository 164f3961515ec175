package io.lineal.core.log;

import io.lineal.core.partition.History;
import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;

/**
 * O3: derives from one standby's progress how much its leader may append. While the standby has a
 * backlog, that is a fraction of what it applies: the backlog shrinks, and writes never stop for it
 * (journal/back-pressure.md).
 */
final class StandbyThrottle {
  private static final double BACKLOGGED_FACTOR = 0.75;
  private static final double RECOVERED_FACTOR = 1.25;
  private static final int RECOVERY_STATUS_COUNT = 16;
  private static final long MAX_BACKLOG_BYTES = 4 << 20;

  /** A failover first applies the backlog, so a slow standby may have less than the maximum. */
  private static final long MAX_LAG_NANOS = Duration.ofMillis(500).toNanos();

  /** A smaller backlog is late because of latency, which a lower rate would not reduce. */
  private static final long MIN_LATE_BACKLOG_BYTES = 256 << 10;

  private final ReplicaRuntime runtime;
  private final SendWindow window;
  private final History history;

  private long allowedBytes;
  private long markedPosition;
  private long markedNanos;
  private boolean late;
  private boolean active;

  StandbyThrottle(ReplicaRuntime runtime, SendWindow window, History history) {
    this.runtime = runtime;
    this.window = window;
    this.history = history;
    this.markedNanos = runtime.getNanos();
  }

  /** Returns the {@link AppendBudget#getAddedBytes} that the leader may reach. */
  long getAllowedBytes() {
    return active ? allowedBytes : Long.MAX_VALUE;
  }

  /** Measures how long the standby takes to reach a position of its leader. */
  void measureLag(long standbyPosition, long leaderPosition) {
    boolean isOverdue = runtime.hasReached(markedNanos + MAX_LAG_NANOS);
    if (standbyPosition >= markedPosition) {
      late = isOverdue;
      markedPosition = leaderPosition;
      markedNanos = runtime.getNanos();
    } else {
      late |= isOverdue;
    }
  }

  /**
   * Takes a status of the standby.
   *
   * @param appliedBytes what the standby has applied since its previous status
   * @param addedBytes the current {@link AppendBudget#getAddedBytes}
   */
  void update(long backlogBytes, boolean isCopying, long appliedBytes, long addedBytes) {
    long maxBacklogBytes = Math.min(MAX_BACKLOG_BYTES, window.getLimitBytes() / 3);
    // A standby that has just started is slow at first, which alone must not refuse a write.
    long unusedBytes = active ? allowedBytes - addedBytes : maxBacklogBytes / 4;
    if (isExcessive(backlogBytes, maxBacklogBytes, isCopying)) {
      unusedBytes += (long) (appliedBytes * BACKLOGGED_FACTOR);
      active |= appliedBytes > 0;
    } else {
      // The limit ends only once it is not reached, or all waiting writes would follow at once.
      active &= unusedBytes < maxBacklogBytes / 2;
      unusedBytes +=
          (long) (appliedBytes * RECOVERED_FACTOR) + maxBacklogBytes / RECOVERY_STATUS_COUNT;
    }
    allowedBytes = addedBytes + Math.min(unusedBytes, maxBacklogBytes);
  }

  /**
   * Returns true if the backlog calls for throttling. A standby that takes a copy cannot lead
   * anyway, so its backlog only has to stay within the leader's history.
   */
  private boolean isExcessive(long backlogBytes, long maxBacklogBytes, boolean isCopying) {
    return isCopying
        ? backlogBytes > Math.max(maxBacklogBytes, history.getCapacityBytes() / 2)
        : backlogBytes > maxBacklogBytes || (late && backlogBytes > MIN_LATE_BACKLOG_BYTES);
  }

  void restartLagTimer() {
    markedNanos = runtime.getNanos();
  }

  void deactivate() {
    active = false;
  }
}

package io.lineal.core.role;

import io.lineal.core.health.RunClock;
import java.time.Duration;

/** Measures how long a standby takes to reach a position that its leader has reported. */
final class LagTimer {
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(2).toNanos();

  private final RunClock clock;
  private long targetPosition;
  private long targetNanos;
  private boolean wasLate;

  LagTimer(RunClock clock) {
    this.clock = clock;
    this.targetNanos = clock.getNanos();
  }

  void update(long leaderPosition, long ownPosition) {
    if (ownPosition >= targetPosition) {
      wasLate = ownPosition < leaderPosition && isTargetOverdue();
      targetPosition = leaderPosition;
      targetNanos = clock.getNanos();
    } else {
      wasLate |= isTargetOverdue();
    }
  }

  /** Returns true from when a position is overdue until one is reached in time. */
  boolean isLagging() {
    return wasLate;
  }

  private boolean isTargetOverdue() {
    return clock.getNanosSince(targetNanos) > MAX_LAG_NANOS;
  }
}

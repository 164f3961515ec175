package io.lineal.core.health;

import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;

/**
 * Detects a leader that has just started and is too slow to meet its requests' timeouts, because of
 * a cold JVM, an empty cache and a backlog. Its node is not ready meanwhile. Later the cause would
 * be the load, and a load balancer must keep the node (journal/bursts-and-cold-sites.md).
 */
public final class ColdStartMonitor {
  private static final long START_PERIOD_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MAX_APPLY_WAIT_NANOS = Duration.ofMillis(400).toNanos();
  private static final long HOLD_NANOS = Duration.ofSeconds(3).toNanos();

  private final ReplicaRuntime runtime;
  private long periodEndNanos;
  private long slowUntilNanos;

  ColdStartMonitor(ReplicaRuntime runtime) {
    this.runtime = runtime;
    this.periodEndNanos = runtime.getNanos() + START_PERIOD_NANOS;
    this.slowUntilNanos = runtime.getNanos();
  }

  /** Starts the period again, because the first requests of an added site are still to come. */
  public void restartPeriod() {
    periodEndNanos = runtime.getNanos() + START_PERIOD_NANOS;
  }

  /** Takes the time from an entry's commit until this replica, as its leader, had applied it. */
  public void recordApplyWait(long waitNanos) {
    if (waitNanos > MAX_APPLY_WAIT_NANOS && !runtime.hasReached(periodEndNanos)) {
      slowUntilNanos = runtime.getNanos() + HOLD_NANOS;
    }
  }

  public boolean isSlow() {
    return !runtime.hasReached(slowUntilNanos);
  }

  public String describeProblem() {
    return isSlow() ? "has just started, and applies its log too slowly" : "";
  }
}

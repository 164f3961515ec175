package io.lineal.core.replication;

import java.time.Duration;

/**
 * S1: limits how long a copy is deferred for an unreachable origin, whose log may make it needless.
 * It counts only the ticks in which a copy could replace the replay, not the origin's silence,
 * because the links of a long cut heal at different times.
 */
final class OriginTimeout {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(6).toNanos();

  private long waitedNanos;
  private long tickNanos;
  private boolean awaited;

  /** Makes the time from the last tick to the next one count. */
  void markAwaited() {
    awaited = true;
  }

  /**
   * Only a reachable origin resets the timeout. A reset by a copy would delay each further copy,
   * during which the backlog could outgrow the relay's history again.
   */
  void tick(long nowNanos, boolean originReachable) {
    if (originReachable) {
      waitedNanos = 0;
    } else if (awaited) {
      waitedNanos += nowNanos - tickNanos;
    }
    tickNanos = nowNanos;
    awaited = false;
  }

  boolean hasExpired() {
    return waitedNanos >= TIMEOUT_NANOS;
  }
}

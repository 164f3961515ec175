package io.lineal.core.partition;

import static io.lineal.core.message.ClockReading.UNKNOWN;
import static io.lineal.core.partition.ExpiryClock.MAX_RATE;

import io.lineal.core.message.ClockReading;
import java.time.Duration;

/**
 * E6: a time that has passed even if every wall clock is wrong. Entries and checkpoints carry it
 * from one process to the next, and it advances only with the uptime: up to twice as fast on a
 * trusted clock. No start can therefore make it jump. After an outage of the whole cluster it lags,
 * for an hour at most once the clock is trusted.
 */
final class DeletionLimit {
  /** The operator's time to correct clocks that were all ahead at the start. */
  private static final long MAX_LAG_DURATION_MILLIS = Duration.ofHours(1).toMillis();

  private long lagStartUptimeMillis;
  private long limitMillis = UNKNOWN;
  private long limitUptimeMillis;

  /** True if the limit started at an untrusted clock, which no other process may rely on. */
  private boolean provisional;

  boolean isKnown() {
    return limitMillis != UNKNOWN;
  }

  /** Returns the limit as of its last change, or {@link ClockReading#UNKNOWN}. */
  long getMillis() {
    return limitMillis;
  }

  /** Like {@link #getMillis}, but a provisional limit is unknown. */
  long getStoredMillis() {
    return provisional ? UNKNOWN : limitMillis;
  }

  /** Starts the limit of a log that has none. */
  void startAt(long clockMillis, boolean isTrusted, long uptimeMillis) {
    raiseTo(clockMillis, uptimeMillis);
    provisional = !isTrusted;
  }

  /** Returns the limit if it advances at {@code rate} times the uptime. It must be known. */
  long extrapolate(long uptimeMillis, int rate) {
    return limitMillis + rate * (uptimeMillis - limitUptimeMillis);
  }

  /** Adopts the limit of an earlier process, or of a peer, if that is later. */
  void raiseTo(long millis, long uptimeMillis) {
    if (millis != UNKNOWN
        && (getStoredMillis() == UNKNOWN || millis > extrapolate(uptimeMillis, /* rate= */ 1))) {
      provisional = false;
      limitMillis = millis;
      limitUptimeMillis = uptimeMillis;
    }
  }

  /** Advances towards {@code clockMillis} if that is trusted, and otherwise by the uptime. */
  void follow(long clockMillis, boolean isTrusted, long uptimeMillis) {
    if (!isKnown()) {
      return;
    }
    long maxMillis = extrapolate(uptimeMillis, MAX_RATE);
    if (!isTrusted || clockMillis <= maxMillis) {
      lagStartUptimeMillis = uptimeMillis;
    }
    if (isTrusted && provisional) {
      startAt(clockMillis, /* isTrusted= */ true, uptimeMillis); // Its clock may have been behind.
    } else if (isTrusted) {
      limitMillis =
          uptimeMillis - lagStartUptimeMillis > MAX_LAG_DURATION_MILLIS
              ? clockMillis
              : Math.min(clockMillis, maxMillis);
    } else {
      limitMillis = extrapolate(uptimeMillis, /* rate= */ 1);
    }
    limitUptimeMillis = uptimeMillis;
  }
}

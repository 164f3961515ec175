package io.lineal.core.log;

import java.time.Duration;

/**
 * The time for which one leader fills its next entry. A pause is useful only if further changes
 * arrive during it (journal/many-connections.md), for this partition or, as the {@link ShardPacer}
 * knows, for the others of its shard.
 */
final class AppendPause {
  private static final long NANOS_PER_ITEM = Duration.ofMillis(1).toNanos() * 2 / 3;

  /**
   * The pause is this multiple of the time over which the last entry's requests arrived.
   * Independent clients spread their requests over the whole pause, which therefore grows.
   */
  private static final int SPREAD_FACTOR = 4;

  /** Adds at most this to the replication lag, whose limit is 100 ms. */
  private static final long IMPORT_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

  /**
   * H6: how long a steady leader's first import waits for an entry that is needed anyway. Its shard
   * has many logs, which each get few changes, so its cost follows the number of entries.
   */
  private static final long SPARSE_IMPORT_DELAY_NANOS = Duration.ofMillis(60).toNanos();

  private final ShardPacer pacer;
  private final long intervalNanos;
  private long lastSealNanos;
  private long spreadPauseNanos;
  private long pauseNanos;
  private long firstRequestNanos;
  private long lastRequestNanos;
  private boolean hasRequest;

  /** Since when the open entry has had an item, or one that is awaited. */
  private long openNanos;

  private boolean isOpen;
  private boolean wasAwaited;

  AppendPause(ShardPacer pacer, long nowNanos) {
    this.pacer = pacer;
    this.intervalNanos = pacer.getIntervalNanos();
    this.lastSealNanos = nowNanos;
  }

  /** Records that a request awaits the open entry. */
  void recordRequest(long nowNanos) {
    if (!hasRequest) {
      hasRequest = true;
      firstRequestNanos = nowNanos;
    }
    lastRequestNanos = nowNanos;
    pacer.recordRequest(nowNanos);
  }

  /** Computes the pause that follows an entry of {@code itemCount} changes and barriers. */
  void recordSeal(int itemCount, long nowNanos) {
    pacer.recordSeal(itemCount, nowNanos);
    long spreadNanos = hasRequest ? lastRequestNanos - firstRequestNanos : 0;
    // The excess over the interval keeps the pause through entries that are sparse by chance.
    spreadPauseNanos =
        Math.clamp(SPREAD_FACTOR * spreadNanos, spreadPauseNanos * 3 / 4, 2 * intervalNanos);
    long openLoopNanos = Math.max((itemCount - 1) * NANOS_PER_ITEM, spreadPauseNanos);
    pauseNanos = pacer.isClosedLoop() ? 0 : Math.min(openLoopNanos, intervalNanos);
    lastSealNanos = nowNanos;
    hasRequest = false;
    isOpen = false;
  }

  /**
   * Returns when the open entry should be sealed, unless a commit is awaited and comes earlier.
   * Unless {@code isAwaited}, the wait is extended to {@code IMPORT_INTERVAL_NANOS}, but only once
   * the usual one has passed, so that a busy leader sets one timer per entry.
   */
  long computeDueNanos(long nowNanos, boolean hasUncommittedEntry, boolean isAwaited) {
    markOpen(nowNanos, isAwaited);
    long dueNanos = computeUsualDueNanos(nowNanos, hasUncommittedEntry);
    if (!isAwaited && nowNanos - dueNanos >= 0) {
      dueNanos = lastSealNanos + IMPORT_INTERVAL_NANOS;
    }
    if (intervalNanos == 0 || !pacer.isPacing(nowNanos)) {
      return dueNanos;
    }
    long earliestNanos = openNanos + intervalNanos - 1;
    return pacer.roundDown(dueNanos - earliestNanos > 0 ? dueNanos : earliestNanos);
  }

  /** Like {@link #computeDueNanos}, for a steady leader's entry that nothing awaits. */
  long computeSparseImportDueNanos(long nowNanos) {
    markOpen(nowNanos, /* isAwaited= */ false);
    long dueNanos = openNanos + SPARSE_IMPORT_DELAY_NANOS;
    return intervalNanos == 0 ? dueNanos : pacer.roundDown(dueNanos);
  }

  private void markOpen(long nowNanos, boolean isAwaited) {
    if (!isOpen || isAwaited != wasAwaited) {
      isOpen = true;
      wasAwaited = isAwaited;
      openNanos = nowNanos;
    }
  }

  private long computeUsualDueNanos(long nowNanos, boolean hasUncommittedEntry) {
    if (intervalNanos == 0) {
      return lastSealNanos;
    }
    long holdNanos = pacer.computeHoldNanos(nowNanos, openNanos);
    if (holdNanos > 0) {
      return nowNanos + holdNanos;
    }
    return !hasUncommittedEntry && pauseNanos < intervalNanos
        ? lastSealNanos + pauseNanos
        : pacer.roundDown(lastSealNanos + intervalNanos * 3 / 2);
  }
}

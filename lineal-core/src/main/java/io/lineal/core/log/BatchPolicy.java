package io.lineal.core.log;

import io.lineal.core.ReplicaSettings;
import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;

/**
 * Decides when the {@link Appender}'s open entry ends, and how many entries may be uncommitted.
 *
 * <p>The queue's CPU cost follows the number of entries, so the pause between entries grows with
 * the load, from none for a lone request to the configured append interval. Imports that no request
 * waits for are postponed further, so that most join an entry that is needed anyway
 * (journal/fixed-cost.md).
 */
final class BatchPolicy {
  private static final int TARGET_ENTRY_BYTES = 512 << 10;
  private static final int MAX_UNCOMMITTED_ENTRIES = 8;
  private static final int MAX_UNCOMMITTED_BYTES = 3 << 20;

  /** Adds at most this to the replication lag, whose limit is 100 ms. */
  private static final long IMPORT_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

  /** From this size on, an entry's fixed cost is small, and a backlog must not be slowed. */
  private static final int MAX_POSTPONED_IMPORT_BYTES = 32 << 10;

  private final ReplicaRuntime runtime;
  private final AppendPause pause;

  BatchPolicy(ReplicaRuntime runtime) {
    this.runtime = runtime;
    this.pause = new AppendPause(runtime.settings().appendInterval(), runtime.getNanos());
  }

  static boolean isEntryFull(int entryBytes) {
    return entryBytes >= TARGET_ENTRY_BYTES;
  }

  static boolean mayPostponeImports(int importBytes) {
    return importBytes <= MAX_POSTPONED_IMPORT_BYTES;
  }

  static boolean hasAppendCapacity(int uncommittedCount, long uncommittedBytes) {
    return uncommittedCount < MAX_UNCOMMITTED_ENTRIES && uncommittedBytes < MAX_UNCOMMITTED_BYTES;
  }

  /** Records that a request awaits the open entry. */
  void recordRequest() {
    pause.recordRequest(runtime.getNanos());
  }

  /** Sites that share a machine take turns within the interval. */
  void recordSeal(int itemCount) {
    ReplicaSettings settings = runtime.settings();
    long nowNanos = runtime.getNanos();
    long siteOffsetNanos =
        settings.appendInterval().toNanos() * settings.site() / settings.configuredSites().size();
    pause.recordSeal(
        itemCount, nowNanos, nowNanos - runtime.scheduler().getPhaseNanos() + siteOffsetNanos);
  }

  /**
   * Returns when the open entry should be sealed. Unless {@code isAwaited}, the wait is extended to
   * {@code IMPORT_INTERVAL_NANOS}, but only once the usual one has passed, so that a busy leader
   * sets one timer per entry.
   */
  long computeDueNanos(boolean hasUncommittedEntry, boolean isAwaited) {
    long nowNanos = runtime.getNanos();
    long dueNanos = pause.computeDueNanos(nowNanos, hasUncommittedEntry);
    return isAwaited || nowNanos - dueNanos < 0
        ? dueNanos
        : pause.getLastSealNanos() + IMPORT_INTERVAL_NANOS;
  }
}

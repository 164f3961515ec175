package io.lineal.core.log;

import io.lineal.core.ReplicaSettings;
import io.lineal.core.partition.ReplicaRuntime;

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

  /** From this size on, an entry's fixed cost is small, and a backlog must not be slowed. */
  private static final int MAX_POSTPONED_IMPORT_BYTES = 32 << 10;

  private final ReplicaRuntime runtime;
  private final ShardPacer pacer;
  private final AppendPause pause;

  BatchPolicy(ReplicaRuntime runtime) {
    this.runtime = runtime;
    long intervalNanos = runtime.settings().appendInterval().toNanos();
    this.pacer =
        runtime
            .scheduler()
            .getShared(ShardPacer.class, () -> new ShardPacer(intervalNanos, runtime.getNanos()));
    this.pause = new AppendPause(pacer, runtime.getNanos());
    updatePhase();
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

  void recordSeal(int itemCount) {
    pause.recordSeal(itemCount, runtime.getNanos());
    updatePhase();
  }

  void recordAnswers() {
    pacer.recordAnswers();
  }

  /** Returns when the open entry should be sealed. */
  long computeDueNanos(boolean hasUncommittedEntry, boolean isAwaited) {
    return !isAwaited && runtime.ticks().isSteady()
        ? pause.computeSparseImportDueNanos(runtime.getNanos())
        : pause.computeDueNanos(runtime.getNanos(), hasUncommittedEntry, isAwaited);
  }

  /** Sites that share a machine take turns within the interval. */
  private void updatePhase() {
    ReplicaSettings settings = runtime.settings();
    long siteOffsetNanos =
        pacer.getIntervalNanos() * settings.site() / settings.configuredSites().size();
    pacer.updatePhase(runtime.getNanos() - runtime.scheduler().getPhaseNanos() + siteOffsetNanos);
  }
}

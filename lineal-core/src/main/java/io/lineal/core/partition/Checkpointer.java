package io.lineal.core.partition;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.LoadProgress;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.Progress;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * C4: persists the records, then the progress that they cover, so that the log can be trimmed.
 *
 * <p>Checkpoints overlap: each one lasts about four of the intervals at which they start. The log
 * then spans five intervals, and a record that keeps changing is written once in four or five.
 *
 * <p>Write IDs are normally not stored. Instead a checkpoint takes effect only after every write
 * before its position has left the retention of {@link RecentWrites}; replay restores the later
 * ones. An overdue checkpoint stores them and skips that wait, which would limit a copy to one log
 * size per retention. The {@link KeyedResults} before its position are always stored.
 */
public final class Checkpointer {
  private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(40).toNanos();
  private static final long MIN_DURATION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RecentWrites.RETENTION_MILLIS);

  // The duration of a flush, in intervals. Each replica draws its own, or all replicas on a disk
  // would sync their files in the same second.
  private static final double MIN_FLUSH_INTERVALS = 3.7;
  private static final double MAX_FLUSH_INTERVALS = 4;

  // The share of the log that one interval may fill. Five intervals then use 90%, which leaves some
  // for a rising write rate.
  private static final double INTERVAL_LOG_SHARE = 0.18;

  // Bounds the bookkeeping while the disk is stalled.
  private static final int MAX_PENDING_COUNT = 8;

  // Encoding this many occupies the thread for a few milliseconds.
  private static final int MAX_STORED_WRITE_COUNT = 100_000;

  private static final long STOP_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long STOP_POLL_NANOS = Duration.ofMillis(10).toNanos();

  private final ReplicaRuntime runtime;
  private final RecordStore store;
  private final PartitionState state;
  private final double flushIntervals;
  private final ArrayDeque<Checkpoint> pending = new ArrayDeque<>();
  private Checkpoint completed;
  private boolean saving;
  private boolean requested;

  /** The state at the start of a checkpoint, and whether its records are durable. */
  private final class Checkpoint {
    private final Progress progress = state.getProgress();
    private final long appliedBytes = state.getAppliedBytes();
    private final long copiedBytes = state.getCopies().getByteCount();
    private final long sampleCount = state.getCursorHistory().getAddedSampleCount();
    private final long exportedSequence = state.getExportedSequence();
    private final @Nullable UnauditedCopy unauditedCopy = state.getCopies().getUnauditedCopy();
    private final LoadProgress load = state.getLoad().getProgress();
    private final long keyedResultNumber = state.getKeyedResults().getNextNumber();
    private final long startNanos = runtime.getNanos();
    private final boolean wasRequested = requested;
    private boolean flushed;

    boolean haveWritesExpired() {
      return runtime.hasReached(startNanos + MIN_DURATION_NANOS);
    }
  }

  Checkpointer(ReplicaRuntime runtime, RecordStore store, PartitionState state) {
    this.runtime = runtime;
    this.store = store;
    this.state = state;
    this.flushIntervals =
        new SplittableRandom(runtime.settings().startId())
            .nextDouble(MIN_FLUSH_INTERVALS, MAX_FLUSH_INTERVALS);
    this.completed = new Checkpoint();
  }

  /** Returns the progress from which a restart would replay. */
  public Progress getCheckpoint() {
    return completed.progress;
  }

  /** Checkpoints the current state as soon as possible. */
  public void requestCheckpoint() {
    runtime.ticks().requestTick();
    requested = true;
  }

  /**
   * Checkpoints a stopped replica, so that its restart has little to replay. Runs {@code onDone}
   * after a short timeout at the latest, and the last completed checkpoint then stays in effect.
   */
  public void checkpointBeforeStop(Runnable onDone) {
    pollLastCheckpoint(runtime.getNanos() + STOP_TIMEOUT_NANOS, onDone);
  }

  private void pollLastCheckpoint(long deadlineNanos, Runnable onDone) {
    // A new checkpoint that cannot store the write IDs would outlast the timeout.
    boolean hasWork =
        saving
            || (hasChangesSince(completed) && areWritesStorable())
            || (!pending.isEmpty() && pending.getFirst().haveWritesExpired());
    if (!hasWork || runtime.hasReached(deadlineNanos)) {
      onDone.run();
      return;
    }
    requestCheckpoint();
    tick();
    runtime.scheduler().schedule(STOP_POLL_NANOS, () -> pollLastCheckpoint(deadlineNanos, onDone));
  }

  public void tick() {
    requested |= isAwaitedByLeavingSite();
    startIfDue();
    if (pending.isEmpty()) {
      requested = false;
      return;
    }
    boolean overdue = requested || computeLogShareSince(completed) >= 1;
    if (overdue || pending.getLast().wasRequested) {
      runtime.ticks().requestTick();
    }
    if (requested || (overdue && !pending.getFirst().flushed)) {
      store.expediteFlush();
    }
    Checkpoint checkpoint = saving ? null : findSavable(overdue);
    if (checkpoint != null) {
      saveCheckpoint(checkpoint);
    }
  }

  /**
   * Returns true if a leaving or exporting site's mutations are not all checkpointed. Its removal
   * or rebuild waits for that, because a restart could not fetch them again afterwards (A4, F8).
   */
  private boolean isAwaitedByLeavingSite() {
    Membership membership = state.getMembership();
    return IntStream.range(0, membership.members().size())
        .anyMatch(
            site ->
                site != runtime.getSite()
                    && (membership.getMember(site).isLeaving()
                        || membership.getMember(site).phase() == Member.Phase.EXPORTING)
                    && !completed
                        .progress
                        .cursor()
                        .covers(site, state.getProgress().cursor().get(site)));
  }

  private void startIfDue() {
    Checkpoint latest = pending.isEmpty() ? completed : pending.getLast();
    if (!hasChangesSince(latest) || pending.size() == MAX_PENDING_COUNT) {
      return;
    }
    long intervalNanos = Math.min(runtime.getNanos() - latest.startNanos, MAX_INTERVAL_NANOS);
    if (requested && pending.stream().noneMatch(checkpoint -> checkpoint.wasRequested)) {
      startCheckpoint(MIN_DURATION_NANOS);
    } else if (!requested
        && (intervalNanos == MAX_INTERVAL_NANOS
            || computeLogShareSince(latest) >= INTERVAL_LOG_SHARE)) {
      startCheckpoint(Math.max((long) (intervalNanos * flushIntervals), MIN_DURATION_NANOS));
    }
  }

  private boolean hasChangesSince(Checkpoint checkpoint) {
    return state.getPosition() != checkpoint.progress.position()
        || (checkpoint.unauditedCopy != null && state.getCopies().getUnauditedCopy() == null)
        || state.getAppliedBytes() != checkpoint.appliedBytes
        || !state.getLoad().getProgress().equals(checkpoint.load)
        || state.getCursorHistory().getAddedSampleCount() != checkpoint.sampleCount;
  }

  private boolean areWritesStorable() {
    return state.getRecentWrites().isStorable(MAX_STORED_WRITE_COUNT);
  }

  /**
   * Returns the changes since {@code checkpoint} as a share of those that may await a checkpoint.
   * The log must fit in the retention. Other sites keep their logs for this replica too (S5), hence
   * the limit on imports, which assumes that the busiest site has 1.5 times the mean share of the
   * writes. A copy may use the extended retention, so that checkpoints do not slow it down, but it
   * pauses once that much awaits a checkpoint.
   */
  private double computeLogShareSince(Checkpoint checkpoint) {
    double retentionBytes = (double) runtime.settings().getLogLimits().checkpointBytes();
    long copiedBytes = state.getCopies().getByteCount() - checkpoint.copiedBytes;
    long loggedBytes = state.getProgress().loggedBytes() - checkpoint.progress.loggedBytes();
    long appliedBytes = state.getAppliedBytes() - checkpoint.appliedBytes;
    int siteCount = runtime.getOtherSites(state.getMembership()).size() + 1;
    double busiestSiteBytes = 1.5 * (appliedBytes - copiedBytes) / Math.max(siteCount, 2);
    return Math.max(
        Math.max((double) (loggedBytes - copiedBytes), busiestSiteBytes) / retentionBytes,
        loggedBytes / (0.75 * runtime.settings().getLogLimits().extendedCheckpointBytes()));
  }

  private void startCheckpoint(long durationNanos) {
    Checkpoint checkpoint = new Checkpoint();
    pending.add(checkpoint);
    requested = false;
    store.flush(durationNanos, () -> checkpoint.flushed = true);
  }

  /** Returns the newest pending checkpoint that can take effect now. */
  private @Nullable Checkpoint findSavable(boolean overdue) {
    for (Checkpoint checkpoint : pending.reversed()) {
      if (checkpoint.flushed
          && (checkpoint.haveWritesExpired() || (overdue && areWritesStorable()))) {
        return checkpoint;
      }
    }
    return null;
  }

  private void saveCheckpoint(Checkpoint checkpoint) {
    ByteSink prefix = new ByteSink(0).put(checkpoint.progress.encodeCheckpoint());
    state.getCursorHistory().write(prefix);
    prefix.putLong(runtime.expiryClock().getStoredLimitMillis());
    prefix.putLong(checkpoint.exportedSequence);
    UnauditedCopy.write(checkpoint.unauditedCopy, prefix);
    if (checkpoint.progress.membership().getRestorePhase() == RestorePhase.LOADING) {
      checkpoint.load.write(prefix);
    }
    state.getKeyedResults().store(prefix, checkpoint.keyedResultNumber);
    StoredWrites.Encoder encoder = new StoredWrites.Encoder(prefix.finish());
    if (!checkpoint.haveWritesExpired()) {
      state.getRecentWrites().store(encoder);
    }
    saving = true;
    store.saveMetadata(encoder.finish(Key.getHashSeed()), () -> handleSaved(checkpoint));
  }

  private void handleSaved(Checkpoint checkpoint) {
    while (pending.contains(checkpoint)) {
      pending.removeFirst();
    }
    completed = checkpoint;
    state.getLoad().setCheckpointed(checkpoint.load);
    saving = false;
    runtime.metrics().checkpoints++;
  }
}

package io.lineal.core.partition;

import io.lineal.core.format.Membership;
import io.lineal.core.format.Progress;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * C4: persists the records, then the progress that they cover, so that the log can be trimmed.
 *
 * <p>Write IDs are normally not stored. Instead a checkpoint takes effect only after every write
 * before its position has left the retention of {@link RecentWrites}; replay restores the later
 * ones. An overdue checkpoint stores them and skips that wait, which would limit a copy to one log
 * size per retention.
 */
public final class Checkpointer {
  private static final long MAX_INTERVAL_NANOS = Duration.ofMinutes(2).toNanos();
  private static final long MIN_DURATION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RecentWrites.RETENTION_MILLIS);

  // A flush that fills most of the interval keeps the disk load even. Each replica draws its own
  // fraction, or all replicas on a disk would replace their files in the same second.
  private static final double MIN_FLUSH_FRACTION = 0.75;
  private static final double MAX_FLUSH_FRACTION = 0.95;

  // Encoding this many occupies the thread for a few milliseconds.
  private static final int MAX_STORED_WRITE_COUNT = 100_000;

  private static final long STOP_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long STOP_POLL_NANOS = Duration.ofMillis(10).toNanos();

  private final Host host;
  private final RecordStore store;
  private final PartitionState state;
  private final double flushFraction;
  private Progress checkpoint;
  private Progress started;
  private long startedNanos;
  private long startedAppliedBytes;
  private long startedCopiedBytes;
  private boolean inProgress;
  private boolean awaitingWriteExpiry;
  private boolean requested;

  Checkpointer(Host host, RecordStore store, PartitionState state) {
    this.host = host;
    this.store = store;
    this.state = state;
    this.flushFraction =
        new SplittableRandom(host.settings().incarnation())
            .nextDouble(MIN_FLUSH_FRACTION, MAX_FLUSH_FRACTION);
    this.checkpoint = state.getProgress();
    this.started = checkpoint;
    this.startedNanos = host.getNanos();
  }

  /** Returns the progress from which a restart would replay. */
  public Progress getCheckpoint() {
    return checkpoint;
  }

  /** Checkpoints the current state as soon as possible. */
  public void requestCheckpoint() {
    requested = true;
  }

  /**
   * Checkpoints a stopped replica, so that its restart has little to replay. Runs {@code onDone}
   * after a short timeout at the latest, and the last completed checkpoint then stays in effect.
   */
  public void checkpointBeforeStop(Runnable onDone) {
    pollLastCheckpoint(host.getNanos() + STOP_TIMEOUT_NANOS, onDone);
  }

  private void pollLastCheckpoint(long deadlineNanos, Runnable onDone) {
    // A new checkpoint that cannot store the write IDs would outlast the timeout.
    boolean hasWork = inProgress || (hasChanges() && areWritesStorable());
    if (!hasWork || host.hasReached(deadlineNanos)) {
      onDone.run();
      return;
    }
    requestCheckpoint();
    tick();
    host.scheduler().schedule(STOP_POLL_NANOS, () -> pollLastCheckpoint(deadlineNanos, onDone));
  }

  public void tick() {
    long elapsedNanos = host.getNanos() - startedNanos;
    boolean overdue = requested || isSizeReached() || isAwaitedByLeavingSite();
    if (awaitingWriteExpiry) {
      saveIfPossible(overdue);
    } else if (inProgress) {
      if (overdue) {
        store.expediteFlush();
      }
    } else if (hasChanges()) {
      if (overdue || elapsedNanos >= MAX_INTERVAL_NANOS) {
        long intervalNanos = Math.min(elapsedNanos, MAX_INTERVAL_NANOS);
        startCheckpoint(requested ? MIN_DURATION_NANOS : (long) (intervalNanos * flushFraction));
      }
    } else {
      requested = false;
    }
  }

  /** A4: a replay could not fetch that site's imports again once it is removed. */
  private boolean isAwaitedByLeavingSite() {
    Membership membership = state.getMembership();
    return IntStream.range(0, membership.members().size())
        .anyMatch(
            site ->
                site != host.getSite()
                    && membership.getMember(site).isLeaving()
                    && !checkpoint.cursor().covers(site, state.getProgress().cursor().get(site)));
  }

  private boolean hasChanges() {
    return state.getPosition() != checkpoint.position()
        || state.getAppliedBytes() != startedAppliedBytes;
  }

  private boolean areWritesStorable() {
    return state.getRecentWrites().isStorable(MAX_STORED_WRITE_COUNT);
  }

  /**
   * A log spans up to two checkpoint intervals, and must fit in the retention. Other sites keep
   * their logs for this replica too (S5), hence the limit on imports, which assumes that the
   * busiest site has 1.5 times the mean share of the writes. A copy may use the extended retention,
   * so that checkpoints do not slow it down, but it pauses once that much awaits a checkpoint.
   */
  private boolean isSizeReached() {
    long retentionBytes = host.settings().retentionBytes();
    long copiedBytes = state.getCopiedBytes() - startedCopiedBytes;
    long loggedBytes = state.getProgress().loggedBytes() - started.loggedBytes();
    long appliedBytes = state.getAppliedBytes() - startedAppliedBytes;
    long extendedBytes = host.settings().getExtendedRetentionBytes();
    return loggedBytes >= extendedBytes / 2
        || state.getProgress().loggedBytes() - checkpoint.loggedBytes() >= extendedBytes * 3 / 4
        || loggedBytes - copiedBytes >= retentionBytes / 2
        || appliedBytes - copiedBytes
            >= retentionBytes
                * Math.max(host.getOtherSites(state.getMembership()).size() + 1, 2)
                / 3;
  }

  private void startCheckpoint(long durationNanos) {
    inProgress = true;
    requested = false;
    started = state.getProgress();
    startedNanos = host.getNanos();
    startedAppliedBytes = state.getAppliedBytes();
    startedCopiedBytes = state.getCopiedBytes();
    store.flush(Math.max(durationNanos, MIN_DURATION_NANOS), () -> awaitingWriteExpiry = true);
  }

  private void saveIfPossible(boolean overdue) {
    boolean writesExpired = host.hasReached(startedNanos + MIN_DURATION_NANOS);
    if (writesExpired || (overdue && areWritesStorable())) {
      StoredWrites.Encoder encoder = new StoredWrites.Encoder(started.encodeCheckpoint());
      if (!writesExpired) {
        state.getRecentWrites().store(encoder);
      }
      awaitingWriteExpiry = false;
      store.saveMetadata(encoder.finish(Key.getHashSeed()), this::handleSaved);
    }
  }

  private void handleSaved() {
    checkpoint = started;
    inProgress = false;
    host.metrics().checkpoints++;
  }
}

package io.lineal.core.partition;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Progress;
import io.lineal.core.spi.RecordStore;
import io.lineal.core.spi.Scheduler;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Applies committed changes in order. It suspends on a cache miss or a full store, and yields the
 * thread during a backlog, so a completion callback may run inside the submitting call or later.
 */
public final class Applier {
  private static final int GROUP_SIZE = 16;
  private static final int MAX_GROUPS_PER_TASK = 8;
  private static final long FULL_STORE_POLL_NANOS = Duration.ofMillis(1).toNanos();

  private final Scheduler scheduler;
  private final RecordStore store;
  private final Records records;
  private final PartitionState state;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final KeyPrefetcher prefetcher;
  private final Sweeper sweeper;
  private final List<Key> groupKeys = new ArrayList<>();
  private Consumer<Key> changeListener = _ -> {};
  private long submittedPosition;
  private boolean running;

  private record Batch(ChangeReader changes, Kind kind, Runnable onApplied) {}

  private record EntryEnd(PartitionState state, LogEntry entry, Runnable onApplied)
      implements Runnable {
    @Override
    public void run() {
      state.finishEntry(entry);
      onApplied.run();
    }
  }

  private enum Kind {
    ENTRY,
    AHEAD,
    CALLBACK,
    DISCARDABLE_CALLBACK
  }

  Applier(Scheduler scheduler, RecordStore store, Records records, PartitionState state) {
    this.scheduler = scheduler;
    this.store = store;
    this.records = records;
    this.state = state;
    this.sweeper = new Sweeper(store);
    this.prefetcher = new KeyPrefetcher(store, records, () -> batches.stream().map(Batch::changes));
    this.submittedPosition = state.getPosition();
  }

  /** Sets the receiver of the key of each changed record. It must not use the store. */
  public void setChangeListener(Consumer<Key> listener) {
    changeListener = listener;
  }

  /** Returns the position that the state has once everything submitted is applied. */
  public long getSubmittedPosition() {
    return submittedPosition;
  }

  /** Submits the committed entry that follows {@link #getSubmittedPosition}. */
  public void submitEntry(LogEntry entry, Runnable onApplied) {
    submittedPosition++;
    submitBatch(entry.readChanges(), Kind.ENTRY, new EntryEnd(state, entry, onApplied));
  }

  /** Submits committed changes from this site's leader that alter records, but not the progress. */
  public void submitAhead(ChangeReader changes, Runnable onApplied) {
    submitBatch(changes, Kind.AHEAD, onApplied);
  }

  /** Submits the end of a copy from a replica of this site that had reached {@code source}. */
  public void submitLocalCopyEnd(Progress source, Runnable onApplied) {
    submittedPosition = source.position();
    afterSubmitted(
        () -> {
          state.finishLocalCopy(source);
          onApplied.run();
        });
  }

  /** Runs {@code callback} once everything submitted so far is applied. */
  public void afterSubmitted(Runnable callback) {
    submitBatch(new ChangeReader(Bytes.EMPTY, 0), Kind.CALLBACK, callback);
  }

  /** Like {@link #afterSubmitted}, but {@link #discardWaitingEntries} may drop the callback. */
  public void afterSubmittedUnlessDiscarded(Runnable callback) {
    submitBatch(new ChangeReader(Bytes.EMPTY, 0), Kind.DISCARDABLE_CALLBACK, callback);
  }

  /** Takes back the last entries, as far as none has begun and nothing else waits for them. */
  public void discardWaitingEntries() {
    while (batches.size() > 1
        && (batches.getLast().kind() == Kind.ENTRY
            || batches.getLast().kind() == Kind.DISCARDABLE_CALLBACK)) {
      submittedPosition -= batches.removeLast().kind() == Kind.ENTRY ? 1 : 0;
    }
    prefetcher.discardWindow();
  }

  private void submitBatch(ChangeReader changes, Kind kind, Runnable onApplied) {
    batches.add(new Batch(changes, kind, onApplied));
    prefetcher.handleSubmitted(changes);
    if (!running) {
      running = true;
      applyBatches();
    }
  }

  private void applyBatches() {
    int budget = MAX_GROUPS_PER_TASK;
    while (!batches.isEmpty()) {
      ChangeReader changes = batches.getFirst().changes();
      if (changes.hasNext() && store.isFull()) {
        scheduler.schedule(FULL_STORE_POLL_NANOS, this::applyBatches);
        return;
      }
      while (changes.hasNext()) {
        if (budget-- == 0) {
          scheduler.execute(this::applyBatches);
          return;
        }
        if (!applyGroup(changes, batches.getFirst().kind() == Kind.AHEAD)) {
          Key key = changes.peek().getKey();
          prefetcher.handleMiss(key);
          records.loadForChange(key, this::applyBatches);
          return;
        }
      }
      batches.removeFirst().onApplied().run();
    }
    running = false;
  }

  /**
   * Sets {@code keys} to those of the next changes, up to the first without a record, and at most a
   * group and {@code maxCount}. It does not consume {@code changes}.
   */
  static void listGroupKeys(ChangeReader changes, int maxCount, List<Key> keys) {
    keys.clear();
    ChangeReader ahead = changes.copy();
    while (keys.size() < Math.min(maxCount, GROUP_SIZE)
        && ahead.hasNext()
        && ahead.peek().hasRecord()) {
      keys.add(ahead.next().getKey());
    }
  }

  /** Applies and consumes the next few changes, or returns false at a record that is not cached. */
  private boolean applyGroup(ChangeReader changes, boolean isAhead) {
    if (changes.peek().raisesCursor()) {
      state.applyCopyEnd(changes.next());
      return true;
    }
    if (changes.peek().getKind() == Change.Kind.OUTCOME) {
      state.getKeyedResults().addOutcome(changes.next());
      return true;
    }
    if (changes.peek().getKind() == Change.Kind.SWEEP) {
      if (sweeper.applyStep(changes.peek())) {
        changes.next();
      }
      return true;
    }
    listGroupKeys(changes, GROUP_SIZE, groupKeys);
    store.prefetch(groupKeys);
    for (int index = 0; index < groupKeys.size(); index++) {
      Key key = groupKeys.get(index);
      long handle = records.findForChange(key, changes.peek());
      if (handle == RecordStore.NOT_CACHED) {
        prefetcher.handleApplied(index);
        return false;
      }
      Change change = changes.next();
      if (isAhead
          ? state.applyAhead(change, key, handle)
          : state.applyChange(change, key, handle)) {
        changeListener.accept(key);
      }
    }
    prefetcher.handleApplied(groupKeys.size());
    return true;
  }
}

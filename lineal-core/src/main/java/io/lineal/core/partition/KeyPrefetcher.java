package io.lineal.core.partition;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Loads the keys of a window of changes ahead of the {@link Applier}, in parallel. Otherwise every
 * miss would wait for the disk in turn.
 *
 * <p>A window that exceeds the cache evicts its own keys before their use. The window therefore
 * shrinks by a quarter at each such miss, and grows slowly (journal/health.md).
 */
final class KeyPrefetcher {
  private static final int MAX_PENDING_LOAD_COUNT = 1024;
  private static final int MAX_WINDOW_SIZE = 16_384;
  private static final int CHANGES_PER_GROWTH = 4;

  private final RecordStore store;
  private final Records records;
  private final Supplier<Stream<ChangeReader>> unappliedChanges;
  private final Set<Key> pendingKeys = new HashSet<>();
  private final List<Key> groupKeys = new ArrayList<>();

  /** The changes after the {@link #examinedCount} next ones. Empty while that is 0. */
  private final ArrayDeque<ChangeReader> unexaminedChanges = new ArrayDeque<>();

  private int examinedCount;
  private int appliedCount;
  private int windowSize = MAX_PENDING_LOAD_COUNT;

  KeyPrefetcher(
      RecordStore store, Records records, Supplier<Stream<ChangeReader>> unappliedChanges) {
    this.store = store;
    this.records = records;
    this.unappliedChanges = unappliedChanges;
  }

  void handleSubmitted(ChangeReader changes) {
    if (examinedCount > 0) {
      unexaminedChanges.add(changes.copy());
    }
  }

  /** Moves the window past {@code changeCount} changes, which are at most a group. */
  void handleApplied(int changeCount) {
    if (examinedCount > changeCount) {
      examinedCount -= changeCount;
    } else if (examinedCount > 0) {
      discardWindow();
    }
    appliedCount += changeCount;
    windowSize = Math.min(windowSize + appliedCount / CHANGES_PER_GROWTH, MAX_WINDOW_SIZE);
    appliedCount %= CHANGES_PER_GROWTH;
  }

  /** Fills the window. The next change has {@code missingKey}, which is not cached. */
  void handleMiss(Key missingKey) {
    if (examinedCount > 0 && !pendingKeys.contains(missingKey)) {
      windowSize = Math.max(Math.min(windowSize, examinedCount) * 3 / 4, 1);
      discardWindow();
    }
    if (pendingKeys.size() >= MAX_PENDING_LOAD_COUNT) {
      return;
    }
    if (examinedCount == 0) {
      unappliedChanges.get().map(ChangeReader::copy).forEach(unexaminedChanges::add);
    }
    while (!unexaminedChanges.isEmpty()
        && examinedCount < windowSize
        && pendingKeys.size() < MAX_PENDING_LOAD_COUNT) {
      if (unexaminedChanges.getFirst().hasNext()) {
        examineGroup(unexaminedChanges.getFirst());
      } else {
        unexaminedChanges.removeFirst();
      }
    }
  }

  /** Consumes the next few changes, whose lookups the store overlaps. */
  private void examineGroup(ChangeReader changes) {
    int maxCount =
        Math.min(windowSize - examinedCount, MAX_PENDING_LOAD_COUNT - pendingKeys.size());
    Applier.listGroupKeys(changes, maxCount, groupKeys);
    if (groupKeys.isEmpty()) {
      changes.next(); // It has no record.
      return;
    }
    store.prefetch(groupKeys);
    for (Key key : groupKeys) {
      examineChange(key, changes.next());
    }
  }

  private void examineChange(Key key, Change change) {
    examinedCount++;
    if (records.findForChange(key, change) == RecordStore.NOT_CACHED && pendingKeys.add(key)) {
      store.load(key, () -> pendingKeys.remove(key));
    }
  }

  void discardWindow() {
    examinedCount = 0;
    unexaminedChanges.clear();
  }
}

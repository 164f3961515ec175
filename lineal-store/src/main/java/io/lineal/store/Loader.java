package io.lineal.store;

import io.lineal.protocol.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads missing keys from disk, with one read for all who wait for a key. The number of waiters is
 * bounded by the caller's admission control.
 *
 * <p>A key is pinned while it loads. Otherwise it could be changed, written back and evicted during
 * the read, whose result would then bring back the old value.
 */
final class Loader {
  /**
   * More than the read threads, so that under load a thread takes its next key without sleeping.
   */
  private static final int MAX_READS_IN_FLIGHT = 128;

  private final RecordCache cache;
  private final RangeDatabase database;
  private final StoreTasks tasks;
  private final Runnable onLoaded;
  private final Map<Key, List<Runnable>> waiters = new HashMap<>();
  private final Queue<Key> unstartedKeys = new ArrayDeque<>();
  private int readsInFlight;
  private boolean readsScheduled;

  /**
   * Creates a loader.
   *
   * @param onLoaded runs at the end of each task that added an entry
   */
  Loader(RecordCache cache, RangeDatabase database, StoreTasks tasks, Runnable onLoaded) {
    this.cache = cache;
    this.database = database;
    this.tasks = tasks;
    this.onLoaded = onLoaded;
  }

  void load(Key key, Runnable onCached) {
    List<Runnable> callbacks = waiters.computeIfAbsent(key, _ -> new ArrayList<>(1));
    callbacks.add(onCached);
    if (callbacks.size() == 1) {
      unstartedKeys.add(key);
      scheduleReads();
    }
  }

  boolean isPinned(long cell) {
    return !waiters.isEmpty() && waiters.containsKey(Key.wrap(cache.getHeap().copyKey(cell)));
  }

  /** Waits for the end of the current task, so that its misses share a batch. */
  private void scheduleReads() {
    if (!readsScheduled) {
      readsScheduled = true;
      tasks.execute(
          () -> {
            readsScheduled = false;
            startReads();
          });
    }
  }

  private void startReads() {
    while (readsInFlight < MAX_READS_IN_FLIGHT && !unstartedKeys.isEmpty()) {
      List<Key> keys = new ArrayList<>();
      while (keys.size() < RocksTuning.CURRENT.readBatchSize() && !unstartedKeys.isEmpty()) {
        keys.add(unstartedKeys.remove());
      }
      readsInFlight += keys.size();
      tasks.read(() -> database.getAll(keys), values -> finishReads(keys, values));
    }
  }

  private void finishReads(List<Key> keys, List<byte @Nullable []> values) {
    readsInFlight -= keys.size();
    startReads();
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      byte[] value = values.get(index);
      tasks.runUnlessStopped(() -> finishRead(key, value));
    }
    tasks.runUnlessStopped(onLoaded);
  }

  private void finishRead(Key key, byte @Nullable [] value) {
    if (value == null) {
      cache.addNegativeIfAbsent(key);
    } else {
      cache.addIfAbsent(key, value);
    }
    for (Runnable callback : Objects.requireNonNull(waiters.remove(key))) {
      tasks.runUnlessStopped(callback); // An earlier callback may have closed the store.
    }
  }
}

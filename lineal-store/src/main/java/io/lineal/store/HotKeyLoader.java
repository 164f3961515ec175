package io.lineal.store;

import io.lineal.protocol.Key;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import java.util.List;

/**
 * Treats the keys that another replica has sampled as lookups, in the background. The eviction
 * policy then keeps the same records as there.
 */
final class HotKeyLoader {
  private static final int MAX_PENDING_LOAD_COUNT = 16;
  private static final int STEP_KEY_COUNT = 64;

  private final RecordCache cache;
  private final Loader loader;
  private final StoreTasks tasks;
  private final Runnable onLoaded = this::handleLoaded;
  private List<Key> keys = List.of();
  private int nextIndex;
  private int pendingLoadCount;
  private boolean stepScheduled;

  HotKeyLoader(RecordCache cache, Loader loader, StoreTasks tasks) {
    this.cache = cache;
    this.loader = loader;
    this.tasks = tasks;
  }

  /** Drops what remains of the previous keys, so a slow disk builds no backlog. */
  void replaceKeys(List<Key> newKeys) {
    keys = newKeys;
    nextIndex = 0;
    scheduleStep();
  }

  private void scheduleStep() {
    if (!stepScheduled && canContinue()) {
      stepScheduled = true;
      tasks.execute(this::runStep);
    }
  }

  private boolean canContinue() {
    return nextIndex < keys.size() && pendingLoadCount < MAX_PENDING_LOAD_COUNT;
  }

  private void runStep() {
    stepScheduled = false;
    int endIndex = Math.min(nextIndex + STEP_KEY_COUNT, keys.size());
    cache.prefetch(keys.subList(nextIndex, endIndex));
    while (nextIndex < endIndex && canContinue()) {
      Key key = keys.get(nextIndex++);
      long cell = cache.find(key);
      if (cell == RecordCache.NONE) {
        pendingLoadCount++;
        loader.load(key, onLoaded);
      } else {
        cache.countReference(cell);
      }
    }
    scheduleStep();
  }

  private void handleLoaded() {
    pendingLoadCount--;
    scheduleStep();
  }
}

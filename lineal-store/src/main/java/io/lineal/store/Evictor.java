package io.lineal.store;

import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import java.util.function.DoublePredicate;

/**
 * Keeps the cache below its capacity, in bounded steps, and writes dirty victims back. It runs only
 * in the store's own tasks, so what {@code find} has returned stays true for the caller's task.
 */
final class Evictor {
  /** Eviction starts below the capacity, so that writers are rarely postponed. */
  static final double TARGET_FRACTION = 63.0 / 64;

  /** The limit on one step, in units of one inspected entry (about 0.2 microseconds). */
  private static final int MAX_STEP_COST = 1024;

  private static final int EVICTION_COST = 4;
  private static final int WRITTEN_BYTES_PER_COST = 128;

  private final RecordCache cache;
  private final WriteBack writeBack;
  private final StoreTasks tasks;
  private final DoublePredicate isAbove;
  private final Runnable step = this::runStep;
  private boolean stepScheduled;

  /**
   * Creates an evictor.
   *
   * @param isAbove says whether the cache uses more than a fraction of its capacity
   */
  Evictor(RecordCache cache, WriteBack writeBack, StoreTasks tasks, DoublePredicate isAbove) {
    this.cache = cache;
    this.writeBack = writeBack;
    this.tasks = tasks;
    this.isAbove = isAbove;
  }

  void scheduleIfNeeded() {
    if (!stepScheduled && isAbove.test(TARGET_FRACTION)) {
      stepScheduled = true;
      tasks.execute(step);
    }
  }

  /** Returns false if the cache was below its target when it last grew, or its capacity shrank. */
  boolean isActive() {
    return stepScheduled;
  }

  private void runStep() {
    for (int cost = 0; cost < MAX_STEP_COST && isAbove.test(TARGET_FRACTION); cost++) {
      if (!writeBack.canWrite() && !isAbove.test(1)) {
        break;
      }
      long cell = cache.findVictim();
      if (cell != RecordCache.NONE) {
        cost += evictOrRetain(cell);
      }
    }
    if (writeBack.canWrite()) {
      stepScheduled = false;
      scheduleIfNeeded();
    } else {
      tasks.schedule(WriteBack.POLL_NANOS, step);
    }
  }

  /** Returns the cost. While the disk is behind, reads still get the room of clean records. */
  private int evictOrRetain(long cell) {
    int length = writeBack.tryPrepareEviction(cell);
    if (length < 0) {
      cache.retain(cell);
      return 0;
    }
    cache.evict(cell);
    return length == 0 ? EVICTION_COST : 2 * EVICTION_COST + length / WRITTEN_BYTES_PER_COST;
  }
}

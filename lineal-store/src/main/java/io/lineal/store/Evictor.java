package io.lineal.store;

import java.util.function.LongPredicate;

/**
 * Evicts clean entries by the CLOCK algorithm, in bounded steps. It runs only in the store's own
 * tasks, so what {@code find} has returned stays true for the rest of the caller's task.
 */
final class Evictor {
  /** Eviction starts below the capacity, so that writers are rarely postponed. */
  private static final double TARGET_FRACTION = 15.0 / 16;

  /** The limit on one step, in units of one skipped ID (about 0.01 microseconds). */
  private static final int MAX_STEP_COST = 16_384;

  private static final int INSPECTION_COST = 32;
  private static final int EVICTION_COST = 128;

  private final RecordCache cache;
  private final StoreTasks tasks;
  private final LongPredicate isPinned;
  private int hand;
  private long movesSinceEviction;
  private boolean stepScheduled;

  /**
   * Creates an evictor.
   *
   * @param isPinned says whether a clean cell must stay cached for now
   */
  Evictor(RecordCache cache, StoreTasks tasks, LongPredicate isPinned) {
    this.cache = cache;
    this.tasks = tasks;
    this.isPinned = isPinned;
  }

  /** Schedules eviction if the cache is above its target. */
  void scheduleIfNeeded() {
    movesSinceEviction = 0;
    scheduleStep();
  }

  private void scheduleStep() {
    if (!stepScheduled && cache.isAbove(TARGET_FRACTION)) {
      stepScheduled = true;
      tasks.execute(
          () -> {
            stepScheduled = false;
            runStep();
          });
    }
  }

  /** Evicts at once. Only a task of the store itself may call this. */
  void runStep() {
    int cost = 0;
    while (cost < MAX_STEP_COST && cache.isAbove(TARGET_FRACTION)) {
      // Two revolutions without a victim mean that every entry is dirty or pinned.
      if (movesSinceEviction >= 2L * cache.getEntries().getIdLimit()) {
        movesSinceEviction = 0;
        return;
      }
      cost += advanceHand();
    }
    scheduleStep();
  }

  /** Moves to the next entry, evicts it if possible, and returns the cost of that. */
  private int advanceHand() {
    hand = (hand + 1) % cache.getEntries().getIdLimit();
    movesSinceEviction++;
    long cell = cache.getEntries().getCell(hand);
    if (cell < 0 || cache.isDirty(hand)) {
      return 1;
    }
    if (cache.getHeap().setReferenced(cell, false) || isPinned.test(cell)) {
      return INSPECTION_COST;
    }
    cache.evict(cell);
    movesSinceEviction = 0;
    return EVICTION_COST;
  }
}

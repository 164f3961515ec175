package io.lineal.store;

import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;

/** Fills the cache from disk in key order, while the store serves, and marks slots complete. */
final class Warmer {
  private static final int PAGE_BYTES = 256 << 10;

  /** Just below the eviction target, so that warming itself evicts nothing. */
  private static final double MAX_FILL_FRACTION = 0.92;

  private final RecordCache cache;
  private final RangeDatabase database;
  private final StoreTasks tasks;
  private final SlotRanges ranges;
  private boolean running;
  private long initialEvictionCount;

  Warmer(RecordCache cache, RangeDatabase database, StoreTasks tasks) {
    this.cache = cache;
    this.database = database;
    this.tasks = tasks;
    this.ranges = cache.getRanges();
  }

  void start() {
    if (!running) {
      initialEvictionCount = cache.getEvictionCount();
      readPage(ScanPosition.atSlot(cache.findIncompleteSlot(ranges.firstSlot())));
    }
  }

  private void readPage(ScanPosition from) {
    running = from.slot() < ranges.endSlot() && !cache.isAbove(MAX_FILL_FRACTION);
    if (running) {
      tasks.read(() -> database.readPage(from, PAGE_BYTES), this::addPage);
    }
  }

  private void addPage(RangeDatabase.Page page) {
    // An evicted record may be newer than this page's copy, or belong to a slot already read.
    if (cache.getEvictionCount() != initialEvictionCount) {
      running = false;
      return;
    }
    for (ScanPage.Entry entry : page.entries()) {
      cache.addIfAbsent(entry.key(), entry.record());
    }
    cache.markCompleteBefore(page.next().slot());
    readPage(page.next());
  }
}

package io.lineal.store;

import io.lineal.protocol.Key;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.log.IndexEntry;
import io.lineal.store.log.RecordLog;
import org.jspecify.annotations.Nullable;

/**
 * Implements the methods of {@link io.lineal.core.spi.RecordStore} that update a record without
 * reading it.
 */
final class UncachedUpdater {
  /** Leaves room for the writes in flight, since a load would delay all that commit after one. */
  private static final double OUTLINE_DELTA_FRACTION = 0.98;

  /**
   * Below this part of their memory, as in the replay after a restart, deltas are not compressed.
   */
  private static final double RAW_DELTA_FRACTION = 0.4;

  private final RecordCache cache;
  private final RecordLog log;
  private final MemoryBudget memory;
  private final Loader loader;
  private final Evictor evictor;

  UncachedUpdater(
      RecordCache cache, RecordLog log, MemoryBudget memory, Loader loader, Evictor evictor) {
    this.cache = cache;
    this.log = log;
    this.memory = memory;
    this.loader = loader;
    this.evictor = evictor;
  }

  boolean peekHeader(Key key, int deltaLength, byte[] header) {
    IndexEntry entry = log.getIndex().find(key);
    if (entry == null
        || (deltaLength > 0
            && (memory.areDeltasAbove(1) || !log.canAddDelta(key, entry, deltaLength)))) {
      return false;
    }
    entry.writeHeader(header);
    return true;
  }

  byte @Nullable [] findOutline(Key key, int deltaLength) {
    // The index lags behind a cached placeholder, which the core treats as not cached.
    IndexEntry entry = cache.find(key) == RecordCache.NONE ? log.getIndex().find(key) : null;
    return entry == null || (deltaLength > 0 && memory.areDeltasAbove(OUTLINE_DELTA_FRACTION))
        ? null
        : log.createOutline(key, entry, deltaLength);
  }

  void putDelta(Key key, byte[] source, int sourceOffset, int length) {
    if (isUnreadable(key)) {
      cache.remove(cache.find(key));
    }
    log.addDelta(key, source, sourceOffset, length, memory.areDeltasAbove(RAW_DELTA_FRACTION));
    evictor.scheduleIfNeeded();
  }

  boolean isUnreadable(Key key) {
    IndexEntry entry = loader.isPlaceholder(key) ? log.getIndex().find(key) : null;
    return entry != null && !entry.isPlaceholder();
  }
}

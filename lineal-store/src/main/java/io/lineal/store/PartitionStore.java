package io.lineal.store;

import io.lineal.core.spi.RecordStore;

/** An open store. Only its owner thread may call it, except where a method says otherwise. */
public interface PartitionStore extends RecordStore, AutoCloseable {
  /** Returns the counters. Any thread may call this, but others than the owner see stale values. */
  StoreStatistics getStatistics();

  /**
   * Discards unflushed changes and pending callbacks, frees the cache, and closes the files in the
   * background. It does not block.
   */
  @Override
  void close();
}

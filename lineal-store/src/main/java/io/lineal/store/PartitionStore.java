package io.lineal.store;

import io.lineal.core.StoreStatistics;
import io.lineal.core.spi.RecordStore;

/** An open store. Only its owner thread may call it. */
public interface PartitionStore extends RecordStore, AutoCloseable {

  /** Says whether the store's replica serves reads, and may therefore use standbys' memory. */
  void setLeading(boolean leading);

  StoreStatistics getStatistics();

  /** Returns true while the store fills its cache from the disk, as after a restart. */
  boolean isWarming();

  /** Starts to read every record once. The caller closes the result. */
  RecordPass startPass(int firstSlot);

  /**
   * Discards unflushed changes and pending callbacks, frees the cache, and closes the files in the
   * background. It does not block.
   */
  @Override
  void close();
}

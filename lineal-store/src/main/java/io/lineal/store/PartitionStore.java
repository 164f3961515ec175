package io.lineal.store;

import io.lineal.core.StoreStatistics;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;

/** An open store. Only its owner thread may call it. */
public interface PartitionStore extends RecordStore, AutoCloseable {
  /** Makes {@code key} absent. Like {@link #put}, it invalidates handles. */
  void remove(Key key);

  /** Says whether the store's replica serves reads, and may therefore use standbys' memory. */
  void setLeading(boolean leading);

  StoreStatistics getStatistics();

  /**
   * Discards unflushed changes and pending callbacks, frees the cache, and closes the files in the
   * background. It does not block.
   */
  @Override
  void close();
}

package io.lineal.store.log;

import io.lineal.protocol.Key;
import java.util.List;

/** What the {@link Cleaner} and the {@link Warmer} need from the record cache. */
public interface CacheAccess {
  boolean isCached(Key key);

  /** Makes the following lookups of {@code keys} faster. */
  void prefetch(List<Key> keys);

  /** Returns true while adding records evicts none, and some are not cached. */
  boolean needsWarming();

  /** Returns the memory that deltas may use. */
  long getMaxDeltaBytes();

  /** Caches the start of {@code record} as the stored value of a key that is not cached. */
  void addRecord(Key key, byte[] record, int length);

  /** Appends the key's cached record to the log, or returns false if the cache has none. */
  boolean tryWriteBack(Key key);

  /** Appends the delta of a cached record to the log, or the whole record if that is better. */
  void writeChanges(Key key);

  void reportDamage(Key key);
}

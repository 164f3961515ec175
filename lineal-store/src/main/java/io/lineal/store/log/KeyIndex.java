package io.lineal.store.log;

import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.store.memory.PagePool;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every key of a store, in {@link Key} order. Keys are stored whole, so an absent key and a
 * filtered scan need no disk read.
 *
 * <p>A lookup's cost follows the size of a leaf, and a leaf needs room for several of its longest
 * keys. So long keys are kept apart, in larger leaves (journal/index-directory.md).
 */
public final class KeyIndex {
  private static final int MAX_SHORT_KEY_BYTES = 128;

  private final LeafList shortKeys;
  private final LeafList longKeys;

  /** Receives keys in order, and returns false to stop after one. It must not use the index. */
  @FunctionalInterface
  public interface Visitor {
    boolean visit(Key key, IndexEntry entry);
  }

  /** Creates an index for the keys of {@code slotCount} adjacent slots. */
  KeyIndex(PagePool pool, int slotCount) {
    shortKeys = new LeafList(pool, slotCount, /* leafBytes= */ 1280);
    longKeys = new LeafList(pool, slotCount, /* leafBytes= */ 4096);
  }

  public @Nullable IndexEntry find(Key key) {
    return selectList(key).find(key);
  }

  /** Makes the following lookups of {@code keys} faster, if they are short. */
  public void prefetch(List<Key> keys) {
    shortKeys.prefetch(keys);
  }

  /** Returns the entry that was replaced, if any. */
  @Nullable IndexEntry put(Key key, IndexEntry entry) {
    return selectList(key).put(key, entry);
  }

  /** Adds a key whose record is only in the cache, unless the index has the key. */
  public void addIfAbsent(Key key) {
    selectList(key).addIfAbsent(key);
  }

  /** Returns the entry that was removed, if any. */
  @Nullable IndexEntry remove(Key key) {
    return selectList(key).remove(key);
  }

  /** Visits the keys after {@code from}. Returns where to resume, or null after the last key. */
  public @Nullable ScanPosition walk(ScanPosition from, Visitor visitor) {
    Key shortKey = shortKeys.seekAfter(from);
    Key longKey = longKeys.seekAfter(from);
    while (true) {
      boolean isShort = longKey == null || (shortKey != null && shortKey.compareTo(longKey) < 0);
      Key key = isShort ? shortKey : longKey;
      if (key == null) {
        return null;
      }
      if (!visitor.visit(key, selectList(key).getCursorEntry())) {
        return ScanPosition.after(key);
      }
      if (isShort) {
        shortKey = shortKeys.advanceCursor();
      } else {
        longKey = longKeys.advanceCursor();
      }
    }
  }

  public long getKeyCount() {
    return shortKeys.getKeyCount() + longKeys.getKeyCount();
  }

  public long getUsedBytes() {
    return shortKeys.getUsedBytes() + longKeys.getUsedBytes();
  }

  void release() {
    shortKeys.release();
    longKeys.release();
  }

  private LeafList selectList(Key key) {
    return key.getBytes().length <= MAX_SHORT_KEY_BYTES ? shortKeys : longKeys;
  }
}

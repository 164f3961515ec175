package io.lineal.store.cache;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import io.lineal.store.memory.PagePool;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The cached records of one store. Each is in a cell, whose name is valid until the next record is
 * put or removed, and has an ID, which is valid until the next is removed. A record is dirty if it
 * has changed since it was last written back.
 */
public final class RecordCache {
  /** The absence of a cell. */
  public static final long NONE = HashIndex.NONE;

  /** A typical key, record header and directory. More gains nothing (journal/store-costs.md). */
  private static final int RECORD_PREFETCH_BYTES = 256;

  /** A table's values are read whole. */
  private static final int TABLE_PREFETCH_BYTES = 2048;

  private final CellHeap heap;
  private final HashIndex index;
  private final EntryTable entries;
  private final @Nullable EvictionPolicy policy;
  private final DirtySet dirtySet = new DirtySet();
  private final EntryTable.IdListener idListener = this::changeId;
  private final IntConsumer onIdChange;
  private final long[] prefetchHashes = new long[HashIndex.MAX_PREFETCH_KEY_COUNT];
  private long dirtyBytes;

  public RecordCache(PagePool pool) {
    this(pool, _ -> {}, /* evicts= */ true);
  }

  private RecordCache(PagePool pool, IntConsumer onIdChange, boolean evicts) {
    this.onIdChange = onIdChange;
    index = new HashIndex(pool);
    entries = new EntryTable(pool);
    heap =
        new CellHeap(
            pool, evicts ? RECORD_PREFETCH_BYTES : TABLE_PREFETCH_BYTES, this::redirectCell);
    policy = evicts ? new EvictionPolicy(pool, heap, entries) : null;
  }

  /**
   * Returns a cache without an order of eviction. {@code onIdChange} receives the new ID of each
   * record that a removal gives one.
   */
  public static RecordCache createTable(PagePool pool, IntConsumer onIdChange) {
    return new RecordCache(pool, onIdChange, /* evicts= */ false);
  }

  /** Returns the cell of {@code key}, or {@link #NONE}. It does not count as a reference. */
  public long find(Key key) {
    return find(key.getBytes(), key.getBytes().length, key.getHash());
  }

  /** Like the other {@code find}, for the start of {@code key} and its {@link Key#getHash}. */
  public long find(byte[] key, int keyLength, long keyHash) {
    return index.find(key, keyLength, keyHash, heap);
  }

  public void countReference(long cell) {
    heap.countReference(cell);
  }

  public void prefetch(List<Key> keys) {
    int count = Math.min(keys.size(), prefetchHashes.length);
    for (int keyIndex = 0; keyIndex < count; keyIndex++) {
      prefetchHashes[keyIndex] = keys.get(keyIndex).getHash();
    }
    prefetch(prefetchHashes, count);
  }

  public void prefetch(long[] keyHashes, int count) {
    index.prefetch(keyHashes, count, heap);
  }

  /**
   * Fills {@code cells} from the oldest group of dirty ones, which must not be empty, with those
   * whose ID is at least {@code firstId}. Loads them, and returns their count.
   */
  public int listOldestDirtyCells(int firstId, long[] cells) {
    int count = 0;
    for (int id = dirtySet.findOldestIdFrom(Math.max(firstId, dirtySet.findOldestId()));
        id != DirtySet.NO_ID && count < cells.length;
        id = dirtySet.findOldestIdFrom(id + 1)) {
      cells[count++] = entries.getCell(id);
    }
    for (int cellIndex = 0; cellIndex < count; cellIndex++) {
      prefetchHashes[cellIndex] = heap.loadCellStart(cells[cellIndex]);
    }
    return count;
  }

  /** Puts the record at the position of {@code target}, and advances that. */
  public void copyValue(long cell, ByteBuffer target) {
    heap.copyValue(cell, target);
  }

  public Key getKey(long cell) {
    return Key.wrap(heap.copyKey(cell));
  }

  public int getLength(long cell) {
    return heap.getValueLength(cell);
  }

  public void read(long cell, int offset, byte[] target, int targetOffset, int length) {
    heap.readValue(cell, offset, target, targetOffset, length);
  }

  public byte[] copyRecord(long cell) {
    byte[] record = new byte[getLength(cell)];
    read(cell, 0, record, 0, record.length);
    return record;
  }

  public void patch(long cell, int offset, byte[] source, int sourceOffset, int length) {
    heap.writeValue(cell, offset, source, sourceOffset, length);
    setDirty(cell, true);
  }

  /** Returns a number that the owner keeps with the record. It is 0 at first. */
  public long getTag(long cell) {
    return heap.getTag(cell);
  }

  public void setTag(long cell, long tag) {
    heap.setTag(cell, tag);
  }

  /**
   * Stores a dirty record, and returns its cell. {@code cell} is the result of {@link #find} for
   * {@code key}.
   */
  public long put(Key key, long cell, byte[] source, int sourceOffset, int length) {
    long target = cell;
    if (cell == NONE) {
      target = addEntry(key, length);
    } else if (!heap.tryResize(cell, length)) {
      target = reallocateCell(cell, key, length);
    }
    patch(target, 0, source, sourceOffset, length);
    return target;
  }

  /** Caches the start of {@code record} as the stored value of a key that is not cached. */
  public void addClean(Key key, byte[] record, int length) {
    heap.writeValue(addEntry(key, length), 0, record, 0, length);
  }

  /** See {@link EvictionPolicy#findVictim}. */
  public long findVictim() {
    return requireNonNull(policy).findVictim();
  }

  /** Keeps a victim that cannot be evicted now. */
  public void retain(long cell) {
    requireNonNull(policy).retainEntry(heap.getId(cell));
  }

  public void evict(long cell) {
    requireNonNull(policy).recordEviction(heap.getId(cell), heap.getHash(cell));
    remove(cell);
  }

  public void remove(long cell) {
    setDirty(cell, false);
    if (policy != null) {
      policy.removeEntry(heap.getId(cell));
    }
    index.remove(heap.getHash(cell), cell);
    entries.freeId(heap.getId(cell));
    heap.free(cell);
    if (entries.compactIds(idListener) && policy != null) {
      policy.shrinkTables();
    }
  }

  public boolean isDirty(long cell) {
    return heap.isDirty(cell);
  }

  public void markClean(long cell) {
    setDirty(cell, false);
  }

  public DirtySet getDirtySet() {
    return dirtySet;
  }

  public int getId(long cell) {
    return heap.getId(cell);
  }

  public long getCell(int id) {
    return entries.getCell(id);
  }

  /** Returns a number greater than every ID in use. */
  public int getIdLimit() {
    return entries.getIdLimit();
  }

  public int getRecordCount() {
    return entries.getEntryCount();
  }

  public long getDirtyBytes() {
    return dirtyBytes;
  }

  public long getUsedBytes() {
    return heap.getUsedBytes()
        + index.getUsedBytes()
        + entries.getUsedBytes()
        + (policy == null ? 0 : policy.getUsedBytes());
  }

  /** Returns true if the cache uses more than {@code fraction} of either of its limits. */
  public boolean isAbove(double fraction, long capacityBytes) {
    return getRecordCount() > 0
        && (getUsedBytes() > fraction * capacityBytes
            || getRecordCount() > fraction * HashIndex.MAX_ENTRY_COUNT);
  }

  public void release() {
    heap.release();
    index.release();
    entries.release();
    if (policy != null) {
      policy.release();
    }
  }

  private void setDirty(long cell, boolean dirty) {
    if (isDirty(cell) == dirty) {
      return;
    }
    heap.setDirty(cell, dirty);
    int id = heap.getId(cell);
    if (dirty) {
      dirtySet.add(id);
      dirtyBytes += CellHeap.getCellBytes(cell);
    } else {
      dirtySet.remove(id);
      dirtyBytes -= CellHeap.getCellBytes(cell);
    }
  }

  private long addEntry(Key key, int valueLength) {
    int hash = HashIndex.computeHash(key.getHash());
    int id = entries.allocateId();
    long cell = heap.allocate(hash, id, key.getBytes(), valueLength);
    entries.setCell(id, cell);
    index.add(hash, cell);
    if (policy != null) {
      policy.addEntry(id, hash);
    }
    return cell;
  }

  /** Moves a record to a cell of another size class, and leaves its value uninitialized. */
  private long reallocateCell(long oldCell, Key key, int valueLength) {
    long newCell =
        heap.allocate(heap.getHash(oldCell), heap.getId(oldCell), key.getBytes(), valueLength);
    if (isDirty(oldCell)) { // The record stays in its group, whose flush must still write it.
      heap.setDirty(newCell, true);
      dirtyBytes += CellHeap.getCellBytes(newCell) - CellHeap.getCellBytes(oldCell);
    }
    heap.setFrequency(newCell, heap.getFrequency(oldCell));
    heap.setTag(newCell, heap.getTag(oldCell));
    redirectCell(oldCell, newCell);
    heap.free(oldCell);
    return newCell;
  }

  private void changeId(int oldId, int newId) {
    long cell = entries.getCell(newId);
    heap.setId(cell, newId);
    if (policy != null) {
      policy.replaceId(oldId, newId);
    }
    if (isDirty(cell)) {
      dirtySet.replace(oldId, newId);
    }
    onIdChange.accept(newId);
  }

  private void redirectCell(long oldCell, long newCell) {
    index.replace(heap.getHash(newCell), oldCell, newCell);
    entries.setCell(heap.getId(newCell), newCell);
  }
}

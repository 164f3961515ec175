package io.lineal.store;

import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The cached entries of one store, and the indexes over them. An entry is a record, or a negative
 * entry, which says that its key is absent. A record is dirty if it has changed since it was last
 * copied for write-back. A slot is complete if all its records are cached.
 */
final class RecordCache {
  /** The approximate heap memory of {@link KeyOrder} per record. */
  private static final int ORDER_BYTES_PER_RECORD = 8;

  private final SlotRanges ranges;
  private final CellHeap heap;
  private final HashIndex index;
  private final EntryTable entries;
  private final KeyOrder order;
  private final BitSet dirtyIds = new BitSet();
  private final BitSet incompleteSlots = new BitSet();
  private final long[] recordBytesByRange;
  private final long[] dirtyBytesByRange;
  private long dirtyBytes;
  private long recordCount;
  private long evictionCount;
  private long capacityBytes;

  RecordCache(PagePool pool, SlotRanges ranges, long capacityBytes) {
    this.ranges = ranges;
    this.capacityBytes = capacityBytes;
    index = new HashIndex(pool);
    entries = new EntryTable(pool);
    heap = new CellHeap(pool, this::redirectCell);
    order = new KeyOrder(ranges, id -> heap.copyKey(entries.getCell(id)));
    recordBytesByRange = new long[ranges.getRangeCount()];
    dirtyBytesByRange = new long[ranges.getRangeCount()];
    incompleteSlots.set(ranges.firstSlot(), ranges.endSlot());
  }

  /** Implements {@link RecordStore#find}. The handle is the record's cell. */
  long find(Key key) {
    long cell = index.find(key, heap);
    if (cell == HashIndex.NONE) {
      return isFullyCached() || !incompleteSlots.get(key.getSlot())
          ? RecordStore.ABSENT
          : RecordStore.NOT_CACHED;
    }
    heap.setReferenced(cell, true);
    return isNegative(cell) ? RecordStore.ABSENT : cell;
  }

  void prefetch(List<Key> keys) {
    index.prefetch(keys, heap);
  }

  void patch(long cell, int offset, byte[] source, int sourceOffset, int length) {
    heap.writeValue(cell, offset, source, sourceOffset, length);
    setDirty(cell, true);
  }

  void put(Key key, byte[] source, int sourceOffset, int length) {
    long cell = index.find(key, heap);
    if (cell == HashIndex.NONE) {
      cell = addEntry(key, length);
    } else if (isNegative(cell)) {
      removeEntry(cell);
      cell = addEntry(key, length);
    } else if (!heap.tryResize(cell, length)) {
      cell = reallocateCell(cell, key, length);
    }
    patch(cell, 0, source, sourceOffset, length);
  }

  /** Caches what the disk holds for {@code key}, unless the cache has an entry, which is newer. */
  void addIfAbsent(Key key, byte[] storedValue) {
    if (index.find(key, heap) == HashIndex.NONE) {
      heap.writeValue(addEntry(key, storedValue.length), 0, storedValue, 0, storedValue.length);
    }
  }

  void addNegativeIfAbsent(Key key) {
    addIfAbsent(key, Bytes.EMPTY);
  }

  /** Removes an entry whose value, if it has one, is on disk. */
  void evict(long cell) {
    if (!isNegative(cell)) {
      int slot = heap.getSlot(cell);
      incompleteSlots.set(slot);
      order.remove(heap.getId(cell), slot, heap.copyKey(cell));
      countRecord(cell, -1);
    }
    removeEntry(cell);
    evictionCount++;
  }

  void setDirty(long cell, boolean dirty) {
    int id = heap.getId(cell);
    if (dirtyIds.get(id) != dirty) {
      dirtyIds.set(id, dirty);
      int delta = dirty ? CellHeap.getCellBytes(cell) : -CellHeap.getCellBytes(cell);
      dirtyBytesByRange[getRange(cell)] += delta;
      dirtyBytes += delta;
    }
  }

  boolean isDirty(int id) {
    return dirtyIds.get(id);
  }

  /** See {@link KeyOrder#walk}. */
  ScanPosition walk(
      ScanPosition from, int endSlot, IntPredicate selector, KeyOrder.Visitor visitor) {
    return order.walk(from, endSlot, selector, visitor);
  }

  void markCompleteBefore(int endSlot) {
    incompleteSlots.clear(ranges.firstSlot(), endSlot);
  }

  /** Returns the first incomplete slot from {@code slot} on, or the end of the partition. */
  int findIncompleteSlot(int slot) {
    int incompleteSlot = incompleteSlots.nextSetBit(slot);
    return incompleteSlot < 0 ? ranges.endSlot() : incompleteSlot;
  }

  boolean isFullyCached() {
    return incompleteSlots.isEmpty();
  }

  SlotRanges getRanges() {
    return ranges;
  }

  CellHeap getHeap() {
    return heap;
  }

  EntryTable getEntries() {
    return entries;
  }

  int getRange(long cell) {
    return ranges.getRange(heap.getSlot(cell));
  }

  long getRecordBytes(int range) {
    return recordBytesByRange[range];
  }

  long getDirtyBytes(int range) {
    return dirtyBytesByRange[range];
  }

  long getDirtyBytes() {
    return dirtyBytes;
  }

  long getUsedBytes() {
    return heap.getUsedBytes() + getIndexBytes();
  }

  /** Returns the memory that eviction cannot free until records are written back. */
  long getUnevictableBytes() {
    return dirtyBytes + getIndexBytes();
  }

  long getRecordCount() {
    return recordCount;
  }

  long getEvictionCount() {
    return evictionCount;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns true if the cache uses more than {@code fraction} of either of its limits. */
  boolean isAbove(double fraction) {
    return getUsedBytes() > fraction * capacityBytes
        || entries.getEntryCount() > fraction * HashIndex.MAX_ENTRY_COUNT;
  }

  void release() {
    heap.release();
    index.release();
    entries.release();
  }

  private long getIndexBytes() {
    return index.getUsedBytes() + entries.getUsedBytes() + recordCount * ORDER_BYTES_PER_RECORD;
  }

  private boolean isNegative(long cell) {
    return heap.getValueLength(cell) == 0;
  }

  private long addEntry(Key key, int valueLength) {
    int hash = HashIndex.computeHash(key);
    int id = entries.allocateId();
    long cell = heap.allocate(hash, id, key.getSlot(), key.getBytes(), valueLength);
    entries.setCell(id, cell);
    index.add(hash, cell);
    if (!isNegative(cell)) {
      order.add(id, key.getSlot(), key.getBytes());
      countRecord(cell, 1);
    }
    return cell;
  }

  private void removeEntry(long cell) {
    index.remove(heap.getHash(cell), cell);
    entries.freeId(heap.getId(cell));
    heap.free(cell);
  }

  /** Moves a record to a cell of another size class, and leaves its value uninitialized. */
  private long reallocateCell(long oldCell, Key key, int valueLength) {
    setDirty(oldCell, false);
    countRecord(oldCell, -1);
    long newCell =
        heap.allocate(
            heap.getHash(oldCell),
            heap.getId(oldCell),
            heap.getSlot(oldCell),
            key.getBytes(),
            valueLength);
    countRecord(newCell, 1);
    heap.setReferenced(newCell, true);
    redirectCell(oldCell, newCell);
    heap.free(oldCell);
    return newCell;
  }

  private void redirectCell(long oldCell, long newCell) {
    index.replace(heap.getHash(newCell), oldCell, newCell);
    entries.setCell(heap.getId(newCell), newCell);
  }

  private void countRecord(long cell, int delta) {
    recordCount += delta;
    recordBytesByRange[getRange(cell)] += (long) delta * CellHeap.getCellBytes(cell);
  }
}

package io.lineal.store.cache;

import io.lineal.store.memory.PagePool;
import io.lineal.store.memory.PagedBuffer;

/** Gives each cached entry a small ID that stays the same when its cell moves. */
final class EntryTable {
  private static final int END_OF_LIST = Integer.MAX_VALUE;

  /** Per ID: its cell or, if it is free, the complement of the next free ID. */
  private final PagedBuffer cells;

  private int idLimit;
  private int firstFreeId = END_OF_LIST;
  private int entryCount;

  EntryTable(PagePool pool) {
    cells = new PagedBuffer(pool);
  }

  /** Returns an unused ID, for which the caller must call {@link #setCell}. */
  int allocateId() {
    entryCount++;
    if (firstFreeId == END_OF_LIST) {
      cells.resize((idLimit + 1L) * Long.BYTES);
      return idLimit++;
    }
    int id = firstFreeId;
    firstFreeId = (int) ~cells.getLong(id);
    return id;
  }

  void freeId(int id) {
    entryCount--;
    cells.setLong(id, ~firstFreeId);
    firstFreeId = id;
  }

  /** Returns the cell of {@code id}, or a negative number if the ID is free. */
  long getCell(int id) {
    return cells.getLong(id);
  }

  void setCell(int id, long cell) {
    cells.setLong(id, cell);
  }

  /** Returns a number greater than every ID in use. */
  int getIdLimit() {
    return idLimit;
  }

  int getEntryCount() {
    return entryCount;
  }

  long getUsedBytes() {
    return (long) idLimit * Long.BYTES;
  }

  void release() {
    cells.release();
  }
}

package io.lineal.store.cache;

import io.lineal.store.memory.PagePool;
import io.lineal.store.memory.PagedBuffer;

/**
 * Gives each cached entry a small ID that stays the same when its cell moves. Once half of the IDs
 * are free, a compaction moves the highest entries to the lowest free IDs, so that every table that
 * IDs index can shrink.
 */
final class EntryTable {
  private static final int END_OF_LIST = Integer.MAX_VALUE;
  private static final int MIN_COMPACTED_ID_COUNT = 1024;

  /** Ends a compaction before another quarter of the entries is removed. */
  private static final int COMPACTION_STEP_ID_COUNT = 8;

  /** Per ID: its cell or, if it is free, the complement of the next free ID. */
  private final PagedBuffer cells;

  private int idLimit;
  private int firstFreeId = END_OF_LIST;
  private int entryCount;

  /** The first ID that the compaction has not reached. Only lower IDs are in the free list. */
  private int compactedLimit = END_OF_LIST;

  /** Is told after an entry has got another ID. */
  @FunctionalInterface
  interface IdListener {
    void onIdChange(int oldId, int newId);
  }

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
    if (id < compactedLimit) {
      firstFreeId = id;
    }
  }

  /** Continues a compaction, or starts one that is due. Returns false if there is none. */
  boolean compactIds(IdListener listener) {
    if (compactedLimit == END_OF_LIST) {
      if (idLimit < 2L * entryCount + MIN_COMPACTED_ID_COUNT) {
        return false;
      }
      compactedLimit = 0;
      firstFreeId = END_OF_LIST;
    }
    for (int count = 0; count < COMPACTION_STEP_ID_COUNT && compactedLimit < idLimit; count++) {
      if (getCell(idLimit - 1) < 0) {
        idLimit--;
      } else if (getCell(compactedLimit++) < 0) {
        setCell(compactedLimit - 1, getCell(--idLimit));
        listener.onIdChange(idLimit, compactedLimit - 1);
      }
    }
    if (compactedLimit == idLimit) {
      compactedLimit = END_OF_LIST;
    }
    cells.resize(getUsedBytes());
    return true;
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

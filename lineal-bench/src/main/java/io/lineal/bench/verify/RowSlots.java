package io.lineal.bench.verify;

import java.util.concurrent.atomic.AtomicIntegerArray;

/** Numbers the rows of a sparse {@link KeyTable} in the order of their first write. Thread-safe. */
final class RowSlots {
  /** The slot of all rows that were never written. */
  private static final int ZERO_SLOT = 0;

  private final AtomicIntegerArray slotByRow;
  private int slotCount = ZERO_SLOT + 1;

  RowSlots(int rowCount) {
    slotByRow = new AtomicIntegerArray(rowCount);
  }

  int findSlot(int row) {
    return slotByRow.get(row);
  }

  int findOrAssignSlot(int row) {
    int slot = findSlot(row);
    return slot == ZERO_SLOT ? assignSlot(row) : slot;
  }

  synchronized int getSlotCount() {
    return slotCount;
  }

  private synchronized int assignSlot(int row) {
    if (findSlot(row) == ZERO_SLOT) {
      slotByRow.set(row, slotCount++);
    }
    return findSlot(row);
  }
}

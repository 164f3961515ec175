package io.lineal.store;

import io.lineal.protocol.Slots;
import java.util.Locale;

/**
 * Divides a partition's slots into at most 16 ranges, the units in which a checkpoint replaces
 * files. The division is part of the stored format.
 */
record SlotRanges(int firstSlot, int endSlot) {
  private static final int MAX_RANGE_COUNT = 16;

  SlotRanges {
    if (firstSlot < 0 || firstSlot >= endSlot || endSlot > Slots.COUNT) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "slots are [%d, %d); expected a non-empty interval within [0, %d)",
              firstSlot,
              endSlot,
              Slots.COUNT));
    }
  }

  int getSlotCount() {
    return endSlot - firstSlot;
  }

  int getRangeCount() {
    return Math.min(getSlotCount(), MAX_RANGE_COUNT);
  }

  boolean contains(int slot) {
    return slot >= firstSlot && slot < endSlot;
  }

  int getRange(int slot) {
    return (slot - firstSlot) * getRangeCount() / getSlotCount();
  }

  int getFirstSlot(int range) {
    return firstSlot + Math.ceilDiv(range * getSlotCount(), getRangeCount());
  }

  int getEndSlot(int range) {
    return getFirstSlot(range + 1);
  }
}

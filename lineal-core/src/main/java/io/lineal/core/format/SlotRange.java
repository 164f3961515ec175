package io.lineal.core.format;

import io.lineal.protocol.Slots;
import java.util.List;
import java.util.stream.IntStream;

/** The slots from {@code firstSlot} up to, but without, {@code endSlot}. */
public record SlotRange(int firstSlot, int endSlot) {
  public static SlotRange ofPartition(int partition, int partitionCount) {
    return new SlotRange(
        Slots.getFirstSlot(partition, partitionCount),
        Slots.getFirstSlot(partition + 1, partitionCount));
  }

  public int getSlotCount() {
    return endSlot - firstSlot;
  }

  /** Returns up to {@code maxCount} ranges of nearly equal size, none of them empty. */
  public List<SlotRange> split(int maxCount) {
    int count = Math.min(maxCount, getSlotCount());
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new SlotRange(
                    firstSlot + getSlotCount() * index / count,
                    firstSlot + getSlotCount() * (index + 1) / count))
        .toList();
  }
}

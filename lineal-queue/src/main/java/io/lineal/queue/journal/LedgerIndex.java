package io.lineal.queue.journal;

import static io.lineal.queue.journal.IndexPages.NO_SLOT;
import static io.lineal.queue.journal.IndexPages.PAGE_LENGTH;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** The locations of one ledger's entries, in {@link IndexPages}. Not thread-safe. */
final class LedgerIndex {
  /** The pages in a group. The heap has an array of their slots. */
  private static final int GROUP_LENGTH = 64;

  private static final int GROUP_ENTRY_COUNT = GROUP_LENGTH * PAGE_LENGTH;

  private final IndexPages pages;
  private final NavigableMap<Long, int[]> slotsByGroup = new TreeMap<>();

  /** Lacks the {@link #appendedCount} entries that end at {@link #lastEntryId}. */
  private final RangeSet<Long> readableEntryIds = TreeRangeSet.create();

  private long appendedCount;
  private long lastEntryId = -1;

  LedgerIndex(IndexPages pages) {
    this.pages = pages;
  }

  long getLocation(long entryId) {
    if (entryId > lastEntryId) {
      return Locations.ABSENT;
    }
    int[] slots = slotsByGroup.get(entryId / GROUP_ENTRY_COUNT);
    int slot = slots == null ? NO_SLOT : slots[getPageIndex(entryId)];
    return slot == NO_SLOT
        ? Locations.ABSENT
        : pages.getLocation(slot, (int) (entryId % PAGE_LENGTH));
  }

  private static int getPageIndex(long entryId) {
    return (int) (entryId % GROUP_ENTRY_COUNT) / PAGE_LENGTH;
  }

  void setLocation(long entryId, long location) {
    int[] slots =
        slotsByGroup.computeIfAbsent(entryId / GROUP_ENTRY_COUNT, _ -> new int[GROUP_LENGTH]);
    int pageIndex = getPageIndex(entryId);
    if (slots[pageIndex] == NO_SLOT) {
      slots[pageIndex] = pages.allocatePage();
    }
    pages.setLocation(slots[pageIndex], (int) (entryId % PAGE_LENGTH), location);
    if (entryId == lastEntryId + 1 && Locations.isReadable(location)) {
      appendedCount++;
    } else if (Locations.isReadable(location)) {
      getReadableEntryIds().add(Range.closedOpen(entryId, entryId + 1));
    } else {
      getReadableEntryIds().remove(Range.closedOpen(entryId, entryId + 1));
    }
    lastEntryId = Math.max(lastEntryId, entryId);
  }

  /** Returns the highest entry ID that is stored, or -1. */
  long getLastEntryId() {
    return lastEntryId;
  }

  /** Returns closed-open ranges, which are valid until the next change. */
  RangeSet<Long> getReadableEntryIds() {
    if (appendedCount > 0) {
      readableEntryIds.add(Range.closedOpen(lastEntryId + 1 - appendedCount, lastEntryId + 1));
      appendedCount = 0;
    }
    return readableEntryIds;
  }

  /**
   * Drops the first group's entries below {@code endEntryId}, and reports their locations. Returns
   * true if later groups may have more.
   */
  boolean removeFirstBelow(long endEntryId, LongConsumer onRemoved) {
    getReadableEntryIds().remove(Range.lessThan(endEntryId));
    if (lastEntryId < endEntryId) {
      lastEntryId = -1;
    }
    Map.Entry<Long, int[]> group = slotsByGroup.firstEntry();
    if (group == null) {
      return false;
    }
    int[] slots = group.getValue();
    long remainingCount = endEntryId - group.getKey() * GROUP_ENTRY_COUNT;
    for (int pageIndex = 0; pageIndex < GROUP_LENGTH; pageIndex++) {
      int slot = slots[pageIndex];
      for (int index = 0;
          slot != NO_SLOT && index < Math.min(PAGE_LENGTH, remainingCount);
          index++) {
        onRemoved.accept(pages.getLocation(slot, index));
        pages.setLocation(slot, index, Locations.ABSENT);
      }
      if (remainingCount < PAGE_LENGTH) {
        return false;
      }
      if (slot != NO_SLOT) {
        pages.freePage(slot);
        slots[pageIndex] = NO_SLOT;
      }
      remainingCount -= PAGE_LENGTH;
    }
    slotsByGroup.pollFirstEntry();
    return true;
  }

  /** Marks the segment's readable entries as corrupt, and reports their former locations. */
  void markSegmentCorrupt(int segmentNumber, LongConsumer onMarked) {
    slotsByGroup.forEach(
        (groupNumber, slots) -> {
          for (int offset = 0; offset < GROUP_ENTRY_COUNT; offset++) {
            int slot = slots[offset / PAGE_LENGTH];
            long location =
                slot == NO_SLOT ? Locations.ABSENT : pages.getLocation(slot, offset % PAGE_LENGTH);
            if (Locations.isReadable(location)
                && Locations.getSegmentNumber(location) == segmentNumber) {
              setLocation(groupNumber * GROUP_ENTRY_COUNT + offset, Locations.toCorrupt(location));
              onMarked.accept(location);
            }
          }
        });
  }
}

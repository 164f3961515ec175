package io.lineal.queue.journal;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** The locations of one ledger's entries, at 8 bytes each. Not thread-safe. */
final class LedgerIndex {
  private static final int PAGE_LENGTH = 256;

  private final NavigableMap<Long, long[]> pages = new TreeMap<>();
  private final RangeSet<Long> readableEntryIds = TreeRangeSet.create();
  private long lastEntryId = -1;

  long getLocation(long entryId) {
    long[] page = pages.get(entryId / PAGE_LENGTH);
    return page == null ? Locations.ABSENT : page[(int) (entryId % PAGE_LENGTH)];
  }

  void setLocation(long entryId, long location) {
    long[] page = pages.computeIfAbsent(entryId / PAGE_LENGTH, _ -> new long[PAGE_LENGTH]);
    page[(int) (entryId % PAGE_LENGTH)] = location;
    lastEntryId = Math.max(lastEntryId, entryId);
    if (Locations.isReadable(location)) {
      readableEntryIds.add(Range.closedOpen(entryId, entryId + 1));
    } else {
      readableEntryIds.remove(Range.closedOpen(entryId, entryId + 1));
    }
  }

  /** Returns the highest entry ID that is stored, or -1. */
  long getLastEntryId() {
    return lastEntryId;
  }

  /** Returns a live view, made of closed-open ranges. */
  RangeSet<Long> getReadableEntryIds() {
    return readableEntryIds;
  }

  /** Drops the entries below {@code endEntryId}, and reports their locations. */
  void removeBelow(long endEntryId, LongConsumer onRemoved) {
    long endPageNumber = endEntryId / PAGE_LENGTH;
    for (Map.Entry<Long, long[]> page : pages.headMap(endPageNumber, true).entrySet()) {
      long[] locations = page.getValue();
      long count = Math.min(PAGE_LENGTH, endEntryId - page.getKey() * PAGE_LENGTH);
      for (int index = 0; index < count; index++) {
        onRemoved.accept(locations[index]);
        locations[index] = Locations.ABSENT;
      }
    }
    pages.headMap(endPageNumber).clear();
    readableEntryIds.remove(Range.lessThan(endEntryId));
    if (lastEntryId < endEntryId) {
      lastEntryId = -1;
    }
  }

  void markSegmentCorrupt(int segmentNumber) {
    pages.forEach(
        (pageNumber, locations) -> {
          for (int index = 0; index < PAGE_LENGTH; index++) {
            if (Locations.isReadable(locations[index])
                && Locations.getSegmentNumber(locations[index]) == segmentNumber) {
              setLocation(pageNumber * PAGE_LENGTH + index, Locations.CORRUPT);
            }
          }
        });
  }
}

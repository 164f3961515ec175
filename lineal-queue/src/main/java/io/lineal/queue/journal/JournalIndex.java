package io.lineal.queue.journal;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.lineal.queue.journal.Inventory.EntryRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/**
 * The durable contents of the journal, which a scan rebuilds at each start. Only a trim point takes
 * effect before it is durable; {@link SegmentReclaimer} stores it before it frees the entries.
 */
final class JournalIndex {
  private final IndexPages pages;
  private final NavigableMap<Long, LedgerIndex> ledgers = new TreeMap<>();
  private final Map<Integer, Long> fencedLedgerIdByPartition = new HashMap<>();
  private final Map<Integer, EntryAddress> trimPointByPartition = new HashMap<>();
  private final Map<Integer, Long> liveBytesBySegment = new HashMap<>();
  private final Map<Integer, Long> corruptCountBySegment = new HashMap<>();

  JournalIndex(IndexPages pages) {
    this.pages = pages;
  }

  /** Notes a durable record. A later copy of an entry replaces the earlier one. */
  synchronized void add(JournalRecord record, long location) {
    if (record.isFence()) {
      int partition = LedgerIds.getPartition(record.ledgerId());
      fencedLedgerIdByPartition.merge(partition, record.ledgerId(), Math::max);
    } else if (!record.isEntry()) {
      trim(record.getTrimPoint());
    } else if (!isTrimmed(record.getAddress())) {
      setLocation(record.getAddress(), location);
    }
  }

  private void setLocation(EntryAddress address, long location) {
    LedgerIndex ledger = ledgers.computeIfAbsent(address.ledgerId(), _ -> new LedgerIndex(pages));
    addLiveBytes(ledger.getLocation(address.entryId()), -1);
    ledger.setLocation(address.entryId(), location);
    addLiveBytes(location, 1);
  }

  private void addLiveBytes(long location, long sign) {
    int segmentNumber = Locations.getSegmentNumber(Locations.toReadable(location));
    if (Locations.isReadable(location)) {
      liveBytesBySegment.merge(segmentNumber, sign * Locations.getSize(location), Long::sum);
    } else if (Locations.isCorrupt(location)) {
      corruptCountBySegment.merge(segmentNumber, sign, Long::sum);
    }
  }

  synchronized long getLocation(EntryAddress address) {
    LedgerIndex ledger = ledgers.get(address.ledgerId());
    return ledger == null ? Locations.ABSENT : ledger.getLocation(address.entryId());
  }

  synchronized List<Long> getLedgerIds() {
    return List.copyOf(ledgers.keySet());
  }

  synchronized long getLastEntryId(long ledgerId) {
    LedgerIndex ledger = ledgers.get(ledgerId);
    return ledger == null ? -1 : ledger.getLastEntryId();
  }

  synchronized EntryAddress getLastEntry(int partition) {
    long ledgerId = fencedLedgerIdByPartition.getOrDefault(partition, LedgerIds.of(partition, 0));
    Map.Entry<Long, LedgerIndex> last =
        ledgers.subMap(ledgerId, true, LedgerIds.of(partition + 1, 0), false).lastEntry();
    return last == null
        ? new EntryAddress(ledgerId, -1)
        : new EntryAddress(last.getKey(), last.getValue().getLastEntryId());
  }

  synchronized long getLiveBytes(JournalSegment segment) {
    return liveBytesBySegment.getOrDefault(segment.getNumber(), 0L);
  }

  /**
   * Returns true if the segment has no readable entry, and no corrupt one that awaits its repair.
   * The bytes of such an entry are what tells the next start that this node has stored it (F5).
   */
  synchronized boolean isUnused(JournalSegment segment) {
    return getLiveBytes(segment) == 0
        && corruptCountBySegment.getOrDefault(segment.getNumber(), 0L) == 0;
  }

  /** Returns false, and changes nothing, if the entry is no longer at {@code expectedLocation}. */
  synchronized boolean replaceLocation(EntryAddress address, long expectedLocation, long location) {
    boolean isCurrent = getLocation(address) == expectedLocation;
    if (isCurrent) {
      setLocation(address, location);
    }
    return isCurrent;
  }

  synchronized void markSegmentCorrupt(JournalSegment segment) {
    for (LedgerIndex ledger : ledgers.values()) {
      ledger.markSegmentCorrupt(
          segment.getNumber(),
          location -> {
            addLiveBytes(location, -1);
            addLiveBytes(Locations.toCorrupt(location), 1);
          });
    }
  }

  synchronized boolean isFenced(long ledgerId) {
    return ledgerId
        <= fencedLedgerIdByPartition.getOrDefault(LedgerIds.getPartition(ledgerId), -1L);
  }

  synchronized List<Long> getFencedLedgerIds() {
    return List.copyOf(fencedLedgerIdByPartition.values());
  }

  synchronized boolean isTrimmed(EntryAddress address) {
    EntryAddress trimPoint = trimPointByPartition.get(LedgerIds.getPartition(address.ledgerId()));
    return trimPoint != null && address.isBefore(trimPoint);
  }

  synchronized List<EntryAddress> getTrimPoints() {
    return List.copyOf(trimPointByPartition.values());
  }

  /** Releases the lock between steps, because a large trim reads many pages while writes wait. */
  void trim(EntryAddress trimPoint) {
    if (raiseTrimPoint(trimPoint)) {
      while (removeFirstBefore(trimPoint)) {
        LockSupport.parkNanos(1); // A monitor is not fair.
      }
    }
  }

  private synchronized boolean raiseTrimPoint(EntryAddress trimPoint) {
    return !isTrimmed(trimPoint)
        && !trimPoint.equals(
            trimPointByPartition.put(LedgerIds.getPartition(trimPoint.ledgerId()), trimPoint));
  }

  /** Returns true if entries before {@code trimPoint} may remain. */
  private synchronized boolean removeFirstBefore(EntryAddress trimPoint) {
    Map.Entry<Long, LedgerIndex> first =
        ledgers.ceilingEntry(LedgerIds.of(LedgerIds.getPartition(trimPoint.ledgerId()), 0));
    if (first == null || first.getKey() > trimPoint.ledgerId()) {
      return false;
    }
    boolean isEarlierLedger = first.getKey() < trimPoint.ledgerId();
    long endEntryId = isEarlierLedger ? Long.MAX_VALUE : trimPoint.entryId();
    if (first.getValue().removeFirstBelow(endEntryId, location -> addLiveBytes(location, -1))) {
      return true;
    }
    if (isEarlierLedger) {
      ledgers.remove(first.getKey());
    }
    return isEarlierLedger;
  }

  synchronized Inventory getInventory() {
    List<EntryRange> entries = new ArrayList<>();
    ledgers.forEach((id, ledger) -> entries.addAll(toRanges(id, ledger.getReadableEntryIds())));
    return new Inventory(getFencedLedgerIds(), getTrimPoints(), entries);
  }

  /** Returns the parts of {@code range} that are neither readable nor trimmed. */
  synchronized List<EntryRange> findMissing(EntryRange range) {
    long ledgerId = range.ledgerId();
    if (isTrimmed(new EntryAddress(ledgerId, range.endEntryId() - 1))) {
      return List.of();
    }
    RangeSet<Long> missing = TreeRangeSet.create();
    missing.add(Range.closedOpen(range.firstEntryId(), range.endEntryId()));
    EntryAddress trimPoint = trimPointByPartition.get(LedgerIds.getPartition(ledgerId));
    if (trimPoint != null && trimPoint.ledgerId() == ledgerId) {
      missing.remove(Range.lessThan(trimPoint.entryId()));
    }
    LedgerIndex ledger = ledgers.get(ledgerId);
    if (ledger != null) {
      missing.removeAll(ledger.getReadableEntryIds().subRangeSet(missing.span()));
    }
    return toRanges(ledgerId, missing);
  }

  private static List<EntryRange> toRanges(long ledgerId, RangeSet<Long> entryIds) {
    return entryIds.asRanges().stream()
        .map(range -> new EntryRange(ledgerId, range.lowerEndpoint(), range.upperEndpoint()))
        .toList();
  }
}

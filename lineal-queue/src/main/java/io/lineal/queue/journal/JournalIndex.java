package io.lineal.queue.journal;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.lineal.queue.journal.Inventory.EntryRange;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The durable contents of the journal, which a scan rebuilds at each start. Only a trim point takes
 * effect before it is durable; {@link SegmentReclaimer} stores it before it frees the entries.
 */
final class JournalIndex {
  private final IndexPages pages;
  private final NavigableMap<Long, LedgerIndex> ledgers = new TreeMap<>();

  /** The same ledgers, for the lookups of each append. */
  private final LongObjectMap<LedgerIndex> ledgersById = new LongObjectHashMap<>();

  private final Map<Integer, Long> fencedLedgerIdByPartition = new HashMap<>();
  private final Map<Integer, EntryAddress> trimPointByPartition = new HashMap<>();
  private final Map<Integer, Long> liveBytesBySegment = new HashMap<>();
  private final Map<Integer, Long> corruptCountBySegment = new HashMap<>();

  /** Null after a change. Peers poll it twice a second. */
  private @Nullable Inventory inventory;

  JournalIndex(IndexPages pages) {
    this.pages = pages;
  }

  /** Notes a durable record. A later copy of an entry replaces the earlier one. */
  synchronized void add(JournalRecord record, long location) {
    inventory = null;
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
    inventory = null;
    LedgerIndex ledger = ledgersById.get(address.ledgerId());
    if (ledger == null) {
      ledger = new LedgerIndex(pages);
      ledgers.put(address.ledgerId(), ledger);
      ledgersById.put(address.ledgerId(), ledger);
      pages.setLedgerCount(ledgers.size());
    }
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
    LedgerIndex ledger = ledgersById.get(address.ledgerId());
    return ledger == null ? Locations.ABSENT : ledger.getLocation(address.entryId());
  }

  synchronized List<Long> getLedgerIds() {
    return List.copyOf(ledgers.keySet());
  }

  synchronized long getLastEntryId(long ledgerId) {
    LedgerIndex ledger = ledgersById.get(ledgerId);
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
    inventory = null;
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
    int partition = LedgerIds.getPartition(trimPoint.ledgerId());
    EntryAddress previous = trimPointByPartition.get(partition);
    if (previous != null && !previous.isBefore(trimPoint)) {
      return false;
    }
    trimPointByPartition.put(partition, trimPoint);
    inventory = null;
    return true;
  }

  /** Returns true if entries before {@code trimPoint} may remain. */
  private synchronized boolean removeFirstBefore(EntryAddress trimPoint) {
    Map.Entry<Long, LedgerIndex> first =
        ledgers.ceilingEntry(LedgerIds.of(LedgerIds.getPartition(trimPoint.ledgerId()), 0));
    if (first == null || first.getKey() > trimPoint.ledgerId()) {
      return false;
    }
    inventory = null;
    boolean isEarlierLedger = first.getKey() < trimPoint.ledgerId();
    long endEntryId = isEarlierLedger ? Long.MAX_VALUE : trimPoint.entryId();
    if (first.getValue().removeFirstBelow(endEntryId, location -> addLiveBytes(location, -1))) {
      return true;
    }
    if (isEarlierLedger) {
      ledgers.remove(first.getKey());
      ledgersById.remove(first.getKey().longValue());
      pages.setLedgerCount(ledgers.size());
    }
    return isEarlierLedger;
  }

  synchronized Inventory getInventory() {
    if (inventory == null) {
      List<EntryRange> entries = new ArrayList<>();
      ledgers.forEach((id, ledger) -> addRanges(id, ledger.getReadableEntryIds(), entries));
      inventory = new Inventory(getFencedLedgerIds(), getTrimPoints(), List.copyOf(entries));
    }
    return inventory;
  }

  /** Returns the parts of {@code range} that are neither readable nor trimmed. */
  synchronized List<EntryRange> findMissing(EntryRange range) {
    long ledgerId = range.ledgerId();
    LedgerIndex ledger = ledgersById.get(ledgerId);
    Range<Long> entryIds = Range.closedOpen(range.firstEntryId(), range.endEntryId());
    if (isTrimmed(new EntryAddress(ledgerId, range.endEntryId() - 1))
        || (ledger != null && ledger.getReadableEntryIds().encloses(entryIds))) {
      return List.of();
    }
    RangeSet<Long> missing = TreeRangeSet.create();
    missing.add(entryIds);
    EntryAddress trimPoint = trimPointByPartition.get(LedgerIds.getPartition(ledgerId));
    if (trimPoint != null && trimPoint.ledgerId() == ledgerId) {
      missing.remove(Range.lessThan(trimPoint.entryId()));
    }
    if (ledger != null) {
      missing.removeAll(ledger.getReadableEntryIds().subRangeSet(missing.span()));
    }
    List<EntryRange> ranges = new ArrayList<>();
    addRanges(ledgerId, missing, ranges);
    return ranges;
  }

  private static void addRanges(long ledgerId, RangeSet<Long> entryIds, List<EntryRange> ranges) {
    for (Range<Long> range : entryIds.asRanges()) {
      ranges.add(new EntryRange(ledgerId, range.lowerEndpoint(), range.upperEndpoint()));
    }
  }
}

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

/**
 * The durable contents of the journal, in memory. A scan rebuilds it at each start, except for the
 * trim points: those are stored in ZooKeeper, and forgetting one only delays the reuse of files.
 */
final class JournalIndex {
  private final NavigableMap<Long, LedgerIndex> ledgers = new TreeMap<>();
  private final Map<Integer, Long> fencedLedgerIdByPartition = new HashMap<>();
  private final Map<Integer, EntryAddress> trimPointByPartition = new HashMap<>();
  private final Map<Integer, Long> liveBytesBySegment = new HashMap<>();

  /** Notes a durable record. A later copy of an entry replaces the earlier one. */
  synchronized void add(JournalRecord record, long location) {
    if (record.isFence()) {
      int partition = LedgerIds.getPartition(record.ledgerId());
      fencedLedgerIdByPartition.merge(partition, record.ledgerId(), Math::max);
    } else if (!isTrimmed(record.getAddress())) {
      setLocation(record.getAddress(), location);
    }
  }

  private void setLocation(EntryAddress address, long location) {
    LedgerIndex ledger = ledgers.computeIfAbsent(address.ledgerId(), _ -> new LedgerIndex());
    addLiveBytes(ledger.getLocation(address.entryId()), -1);
    ledger.setLocation(address.entryId(), location);
    addLiveBytes(location, 1);
  }

  private void addLiveBytes(long location, long sign) {
    if (Locations.isReadable(location)) {
      liveBytesBySegment.merge(
          Locations.getSegmentNumber(location), sign * Locations.getSize(location), Long::sum);
    }
  }

  synchronized long getLocation(EntryAddress address) {
    LedgerIndex ledger = ledgers.get(address.ledgerId());
    return ledger == null ? Locations.ABSENT : ledger.getLocation(address.entryId());
  }

  synchronized long getLastEntryId(long ledgerId) {
    LedgerIndex ledger = ledgers.get(ledgerId);
    return ledger == null ? -1 : ledger.getLastEntryId();
  }

  synchronized EntryAddress getLastEntry(int partition) {
    long ledgerId = LedgerIds.of(partition, 0);
    Map.Entry<Long, LedgerIndex> last =
        ledgers.subMap(ledgerId, true, LedgerIds.of(partition + 1, 0), false).lastEntry();
    return last == null
        ? new EntryAddress(ledgerId, -1)
        : new EntryAddress(last.getKey(), last.getValue().getLastEntryId());
  }

  synchronized long getLiveBytes(JournalSegment segment) {
    return liveBytesBySegment.getOrDefault(segment.getNumber(), 0L);
  }

  /** Returns false, and changes nothing, if the entry is no longer at {@code location}. */
  synchronized boolean markCorrupt(EntryAddress address, long location) {
    boolean isCurrent = getLocation(address) == location;
    if (isCurrent) {
      setLocation(address, Locations.CORRUPT);
    }
    return isCurrent;
  }

  synchronized void markSegmentCorrupt(JournalSegment segment) {
    ledgers.values().forEach(ledger -> ledger.markSegmentCorrupt(segment.getNumber()));
    liveBytesBySegment.remove(segment.getNumber());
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

  synchronized void trim(EntryAddress trimPoint) {
    if (isTrimmed(trimPoint)) {
      return;
    }
    int partition = LedgerIds.getPartition(trimPoint.ledgerId());
    trimPointByPartition.put(partition, trimPoint);
    Map<Long, LedgerIndex> earlier =
        ledgers.subMap(LedgerIds.of(partition, 0), trimPoint.ledgerId());
    for (LedgerIndex ledger : earlier.values()) {
      ledger.removeBelow(Long.MAX_VALUE, location -> addLiveBytes(location, -1));
    }
    earlier.clear();
    LedgerIndex first = ledgers.get(trimPoint.ledgerId());
    if (first != null) {
      first.removeBelow(trimPoint.entryId(), location -> addLiveBytes(location, -1));
    }
  }

  synchronized Inventory getInventory() {
    List<EntryRange> entries = new ArrayList<>();
    ledgers.forEach((id, ledger) -> entries.addAll(toRanges(id, ledger.getReadableEntryIds())));
    return new Inventory(getFencedLedgerIds(), List.copyOf(trimPointByPartition.values()), entries);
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

package io.lineal.queue.journal;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * What one node stores. Fences and trim points only grow and entries never change, so inventories
 * merge by union, in any order.
 *
 * @param fencedLedgerIds for each partition, the last fenced ledger
 * @param trimPoints for each partition, the first entry that is not trimmed
 */
public record Inventory(
    List<Long> fencedLedgerIds, List<EntryAddress> trimPoints, List<EntryRange> entries) {

  /** The entries of a ledger from {@code firstEntryId} up to but excluding {@code endEntryId}. */
  public record EntryRange(long ledgerId, long firstEntryId, long endEntryId) {}

  public boolean coversAll(List<EntryRange> ranges) {
    if (ranges.isEmpty()) {
      return true;
    }
    Set<Long> ledgerIds = ranges.stream().map(EntryRange::ledgerId).collect(Collectors.toSet());
    ListMultimap<Long, EntryRange> byLedgerId =
        Multimaps.index(
            entries.stream().filter(stored -> ledgerIds.contains(stored.ledgerId)).iterator(),
            EntryRange::ledgerId);
    return ranges.stream()
        .allMatch(
            range ->
                byLedgerId.get(range.ledgerId).stream()
                    .anyMatch(
                        stored ->
                            stored.firstEntryId <= range.firstEntryId
                                && stored.endEntryId >= range.endEntryId));
  }

  /** Keeps every fence and trim point, and the entries of the matching partitions. */
  public Inventory selectEntries(IntPredicate partitionFilter) {
    return new Inventory(
        fencedLedgerIds,
        trimPoints,
        entries.stream()
            .filter(range -> partitionFilter.test(LedgerIds.getPartition(range.ledgerId)))
            .toList());
  }

  public boolean isEmpty() {
    return fencedLedgerIds.isEmpty() && entries.isEmpty();
  }
}

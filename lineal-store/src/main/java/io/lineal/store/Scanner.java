package io.lineal.store;

import io.lineal.core.spi.RecordStore.MutationFilter;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Produces one page of a scan: from the cache alone in complete slots, otherwise from the cache and
 * the disk.
 *
 * <p>The cache is read first. A record that it lacks at that moment is already on disk, so the
 * later disk read finds it, whatever is written back or evicted in between.
 */
final class Scanner {
  private static final int MAX_DISK_PAGE_BYTES = 4 << 20;
  private static final Comparator<ScanPosition> POSITION_ORDER =
      Comparator.comparingInt(ScanPosition::slot)
          .thenComparing(ScanPosition::afterKey, Arrays::compareUnsigned);

  private final RecordCache cache;
  private final SlotRanges ranges;
  private final int maxBytes;
  private final MutationFilter filter;
  private final byte[] header = new byte[RecordFormat.HEADER_BYTES];
  private final List<ScanPage.Entry> cachedEntries = new ArrayList<>();
  private final List<Key> rejectedKeys = new ArrayList<>();
  private long cachedBytes;

  Scanner(RecordCache cache, int maxBytes, MutationFilter filter) {
    this.cache = cache;
    this.ranges = cache.getRanges();
    this.maxBytes = maxBytes;
    this.filter = filter;
  }

  void scan(
      ScanPosition from, RangeDatabase database, StoreTasks tasks, Consumer<ScanPage> onPage) {
    int incompleteSlot = cache.findIncompleteSlot(from.slot());
    if (incompleteSlot > from.slot()) {
      ScanPosition next = cache.walk(from, incompleteSlot, _ -> true, id -> visitEntry(id, false));
      onPage.accept(createPage(cachedEntries, next));
    } else {
      int endSlot = ranges.getEndSlot(ranges.getRange(from.slot()));
      ScanPosition cacheEnd = cache.walk(from, endSlot, _ -> true, id -> visitEntry(id, true));
      int diskBytes = Math.min(maxBytes, MAX_DISK_PAGE_BYTES);
      tasks.read(() -> mergePage(database.readPage(from, diskBytes), cacheEnd), onPage);
    }
  }

  private boolean visitEntry(int id, boolean keepRejectedKey) {
    CellHeap heap = cache.getHeap();
    long cell = cache.getEntries().getCell(id);
    heap.readValue(cell, 0, header, 0, header.length);
    if (isAccepted(header)) {
      byte[] record = new byte[heap.getValueLength(cell)];
      heap.readValue(cell, 0, record, 0, record.length);
      cachedEntries.add(new ScanPage.Entry(Key.wrap(heap.copyKey(cell)), record));
      cachedBytes += heap.getKeyLength(cell) + record.length;
    } else if (keepRejectedKey) {
      rejectedKeys.add(Key.wrap(heap.copyKey(cell)));
    }
    return cachedBytes == 0 || cachedBytes < maxBytes;
  }

  /** Lets cached records override stored ones, up to the position that both sources reached. */
  private ScanPage mergePage(RangeDatabase.Page stored, ScanPosition cacheEnd) {
    NavigableMap<Key, byte[]> records = new TreeMap<>();
    for (ScanPage.Entry entry : stored.entries()) {
      if (isAccepted(entry.record())) {
        records.put(entry.key(), entry.record());
      }
    }
    rejectedKeys.forEach(records::remove);
    cachedEntries.forEach(entry -> records.put(entry.key(), entry.record()));
    ScanPosition end =
        POSITION_ORDER.compare(stored.next(), cacheEnd) < 0 ? stored.next() : cacheEnd;
    List<ScanPage.Entry> entries = new ArrayList<>();
    long pageBytes = 0;
    for (Map.Entry<Key, byte[]> record : records.entrySet()) {
      ScanPosition position = ScanPosition.after(record.getKey());
      if (POSITION_ORDER.compare(position, end) > 0) {
        break;
      }
      entries.add(new ScanPage.Entry(record.getKey(), record.getValue()));
      pageBytes += record.getKey().getBytes().length + record.getValue().length;
      if (pageBytes >= maxBytes) {
        return createPage(entries, position);
      }
    }
    return createPage(entries, end);
  }

  private boolean isAccepted(byte[] record) {
    return filter.accepts(RecordFormat.getOrigin(record, 0), RecordFormat.getSequence(record, 0));
  }

  private ScanPage createPage(List<ScanPage.Entry> entries, ScanPosition next) {
    return new ScanPage(entries, next.slot() < ranges.endSlot() ? next : null);
  }
}

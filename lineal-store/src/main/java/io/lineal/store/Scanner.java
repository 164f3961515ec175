package io.lineal.store;

import io.lineal.core.spi.RecordReader.MutationFilter;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.log.IndexEntry;
import io.lineal.store.log.RecordLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Produces one page of a scan. The filter is applied to the index, so only the records that it
 * accepts are read from the disk. They do not enter the cache.
 */
final class Scanner {
  private static final int MAX_VISITED_KEY_COUNT = 1024;
  private static final int MAX_READ_COUNT = 256;

  private final RecordCache cache;
  private final RecordLog log;
  private final long minAddress;
  private final int maxBytes;
  private final MutationFilter filter;
  private final Consumer<ScanPage> onPage;
  private final byte[] header = new byte[RecordFormat.HEADER_BYTES];
  private final List<Selection> selections = new ArrayList<>();
  private @Nullable ScanPosition next;
  private int visitedKeyCount;
  private int unfinishedCount;
  private long pageBytes;

  /** A key of the page. {@code record} is null until it is read, and if the key is removed. */
  private static final class Selection {
    private final Key key;
    private final IndexEntry entry;
    private byte @Nullable [] record;

    private Selection(Key key, IndexEntry entry, byte @Nullable [] record) {
      this.key = key;
      this.entry = entry;
      this.record = record;
    }
  }

  Scanner(
      RecordCache cache,
      RecordLog log,
      long minAddress,
      int maxBytes,
      MutationFilter filter,
      Consumer<ScanPage> onPage) {
    this.cache = cache;
    this.log = log;
    this.minAddress = minAddress;
    this.maxBytes = maxBytes;
    this.filter = filter;
    this.onPage = onPage;
  }

  void scan(ScanPosition from) {
    next = log.getIndex().walk(from, this::visitKey);
    unfinishedCount++;
    for (Selection selection : selections) {
      if (selection.record == null) {
        readRecord(selection);
      }
    }
    finishRead();
  }

  private boolean visitKey(Key key, IndexEntry entry) {
    if (log.getAddress(entry) >= minAddress) {
      selectIfAccepted(key, entry);
    }
    return ++visitedKeyCount < MAX_VISITED_KEY_COUNT
        && unfinishedCount < MAX_READ_COUNT
        && (pageBytes == 0 || pageBytes < maxBytes);
  }

  private void selectIfAccepted(Key key, IndexEntry entry) {
    long cell = cache.find(key);
    if (cell != RecordCache.NONE) {
      cache.read(cell, 0, header, 0, header.length);
      if (isAccepted(header)) {
        selections.add(new Selection(key, entry, cache.copyRecord(cell)));
        pageBytes += key.getBytes().length + cache.getLength(cell);
      }
    } else if (filter.accepts(entry.getOrigin(), entry.sequence())) {
      selections.add(new Selection(key, entry, null));
      pageBytes += key.getBytes().length + entry.recordLength();
      unfinishedCount++;
    }
  }

  private void readRecord(Selection selection) {
    RecordLog.RecordCallback callback =
        (record, length, _) -> {
          long cell = cache.find(selection.key);
          if (cell != RecordCache.NONE) {
            selection.record = cache.copyRecord(cell);
          } else if (length > 0) {
            selection.record = Arrays.copyOf(record, length);
          }
          finishRead();
        };
    if (!log.tryReadFromDisk(selection.key, selection.entry, callback)) {
      log.readRecord(selection.key, callback);
    }
  }

  private void finishRead() {
    if (--unfinishedCount > 0) {
      return;
    }
    List<ScanPage.Entry> entries = new ArrayList<>(selections.size());
    for (Selection selection : selections) {
      if (selection.record != null && isAccepted(selection.record)) {
        entries.add(new ScanPage.Entry(selection.key, selection.record));
      }
    }
    onPage.accept(new ScanPage(entries, next));
  }

  private boolean isAccepted(byte[] record) {
    return filter.accepts(RecordFormat.getOrigin(record, 0), RecordFormat.getSequence(record, 0));
  }
}

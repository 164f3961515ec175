package io.lineal.store;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.log.IndexEntry;
import io.lineal.store.log.RecordLog;
import java.util.ArrayList;
import java.util.List;

/** Lists keys with their records' headers, without reading the disk. */
final class HeaderScanner {
  private final RecordCache cache;
  private final RecordLog log;

  HeaderScanner(RecordCache cache, RecordLog log) {
    this.cache = cache;
    this.log = log;
  }

  ScanPage scanHeaders(ScanPosition from, int maxKeyCount) {
    List<ScanPage.Entry> entries = new ArrayList<>();
    ScanPosition next =
        log.getIndex()
            .walk(
                from,
                (key, entry) -> {
                  entries.add(new ScanPage.Entry(key, copyHeader(key, entry)));
                  return entries.size() < maxKeyCount;
                });
    return new ScanPage(entries, next);
  }

  /** The index lags only behind a dirty record. */
  private byte[] copyHeader(Key key, IndexEntry entry) {
    byte[] header = new byte[RecordFormat.HEADER_BYTES];
    long cell = cache.find(key);
    if (cell != RecordCache.NONE && cache.isDirty(cell)) {
      cache.read(cell, 0, header, 0, header.length);
    } else if (entry.isPlaceholder()) {
      return RecordFormat.createDamaged(entry.version(), entry.getOrigin(), entry.sequence());
    } else {
      entry.writeHeader(header);
    }
    return header;
  }
}

package io.lineal.store;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;

/** Copies parts of a cached record to their own offsets in one array, which each call reuses. */
final class RecordBuffer {
  /** Covers the directory of a typical record, and no more than a prefetch has loaded. */
  private static final int FIRST_READ_BYTES = 200;

  private final RecordCache cache;
  private byte[] record = new byte[FIRST_READ_BYTES];

  RecordBuffer(RecordCache cache) {
    this.cache = cache;
  }

  byte[] readRecord(long cell) {
    return readPrefix(cell, cache.getLength(cell));
  }

  /** Reads the header and the directory of a present record. */
  byte[] readDirectory(long cell) {
    readPrefix(cell, Math.min(cache.getLength(cell), FIRST_READ_BYTES));
    if (!RecordFormat.isPresent(record, 0)) {
      throw new IllegalArgumentException("a delta needs a present record");
    }
    int directoryEnd = HEADER_BYTES + FieldsFormat.getValuesOffset(record, HEADER_BYTES);
    return directoryEnd > FIRST_READ_BYTES ? readPrefix(cell, directoryEnd) : record;
  }

  /** Adds the value of {@code field} to the result of {@link #readDirectory}. */
  void readValue(long cell, FieldCursor field) {
    int offset = field.getValueOffset();
    cache.read(cell, offset, record, offset, field.getValueLength());
  }

  private byte[] readPrefix(long cell, int length) {
    if (record.length < cache.getLength(cell)) {
      record = new byte[Math.min(2 * cache.getLength(cell), RecordFormat.MAX_BYTES)];
    }
    cache.read(cell, 0, record, 0, length);
    return record;
  }
}

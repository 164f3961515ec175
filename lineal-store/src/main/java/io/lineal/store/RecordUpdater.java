package io.lineal.store;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;

/** Applies deltas to cached records. */
final class RecordUpdater {
  /** Covers the directory of a typical record, and no more than a prefetch has loaded. */
  private static final int FIRST_READ_BYTES = 208;

  private final RecordCache cache;
  private byte[] record = new byte[FIRST_READ_BYTES];
  private int[] valueOffsets = {};

  RecordUpdater(RecordCache cache) {
    this.cache = cache;
  }

  /** Overwrites values if the delta leaves the record's directory as it is. */
  boolean tryPatch(long cell, byte[] delta, int offset) {
    readDirectory(cell);
    if (RecordFormat.hasExpiry(record, 0) || RecordFormat.hasExpiry(delta, offset)) {
      return false;
    }
    int changeCount = FieldsFormat.getCount(delta, offset + HEADER_BYTES);
    if (valueOffsets.length < changeCount) {
      valueOffsets = new int[changeCount];
    }
    FieldCursor existing = new FieldCursor(record, HEADER_BYTES);
    FieldCursor change = new FieldCursor(delta, offset + HEADER_BYTES);
    for (int index = 0; change.next(); index++) {
      if (change.isRemoval()
          || !existing.advanceTo(change)
          || existing.getValueLength() != change.getValueLength()) {
        return false;
      }
      valueOffsets[index] = existing.getValueOffset();
    }
    change = new FieldCursor(delta, offset + HEADER_BYTES);
    for (int index = 0; change.next(); index++) {
      cache.patch(
          cell, valueOffsets[index], delta, change.getValueOffset(), change.getValueLength());
    }
    cache.patch(cell, 0, delta, offset, HEADER_BYTES);
    return true;
  }

  /** Returns the record that the delta makes of the one in {@code cell}. */
  byte[] mergeRecord(long cell, byte[] delta, int offset) {
    readPrefix(cell, cache.getLength(cell));
    return FieldMerger.applyDelta(record, delta, offset);
  }

  private void readDirectory(long cell) {
    readPrefix(cell, Math.min(cache.getLength(cell), FIRST_READ_BYTES));
    if (!RecordFormat.isPresent(record, 0)) {
      throw new IllegalArgumentException("a delta needs a present record");
    }
    int directoryEnd = HEADER_BYTES + FieldsFormat.getValuesOffset(record, HEADER_BYTES);
    if (directoryEnd > FIRST_READ_BYTES) {
      readPrefix(cell, directoryEnd);
    }
  }

  private void readPrefix(long cell, int length) {
    if (record.length < length) {
      record = new byte[Math.min(2 * length, RecordFormat.MAX_BYTES)];
    }
    cache.read(cell, 0, record, 0, length);
  }
}

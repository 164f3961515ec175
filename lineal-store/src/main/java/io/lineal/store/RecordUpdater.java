package io.lineal.store;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;

/** Applies deltas to cached records, and keeps their {@link ChangedFields} in the cells' tags. */
final class RecordUpdater {
  private final RecordCache cache;
  private final RecordBuffer buffer;
  private final Evictor evictor;
  private byte[] merged = Bytes.EMPTY;
  private int[] valueOffsets = {};

  RecordUpdater(RecordCache cache, RecordBuffer buffer, Evictor evictor) {
    this.evictor = evictor;
    this.cache = cache;
    this.buffer = buffer;
  }

  /** Returns false, and changes nothing, if the record or the delta has an expiry time. */
  boolean tryApplyDelta(Key key, long cell, byte[] delta, int offset) {
    byte[] record = buffer.readDirectory(cell);
    if (RecordFormat.hasExpiry(record, 0) || RecordFormat.hasExpiry(delta, offset)) {
      return false;
    }
    if (!tryPatch(cell, record, delta, offset)) {
      mergeDelta(key, cell, delta, offset);
    }
    return true;
  }

  /** Overwrites values if the delta leaves the directory of {@code record} as it is. */
  private boolean tryPatch(long cell, byte[] record, byte[] delta, int offset) {
    int fieldCount = FieldsFormat.getCount(record, HEADER_BYTES);
    int changeCount = FieldsFormat.getCount(delta, offset + HEADER_BYTES);
    if (valueOffsets.length < changeCount) {
      valueOffsets = new int[changeCount];
    }
    long mask = cache.getTag(cell);
    FieldCursor existing = new FieldCursor(record, HEADER_BYTES);
    FieldCursor change = new FieldCursor(delta, offset + HEADER_BYTES);
    for (int index = 0; change.next(); index++) {
      if (change.isRemoval()
          || !existing.advanceTo(change)
          || existing.getValueLength() != change.getValueLength()) {
        return false;
      }
      valueOffsets[index] = existing.getValueOffset();
      mask |= ChangedFields.getBit(fieldCount - 1 - existing.getRemainingCount(), fieldCount);
    }
    change = new FieldCursor(delta, offset + HEADER_BYTES);
    for (int index = 0; change.next(); index++) {
      cache.patch(
          cell, valueOffsets[index], delta, change.getValueOffset(), change.getValueLength());
    }
    cache.patch(cell, 0, delta, offset, HEADER_BYTES);
    cache.setTag(cell, mask);
    return true;
  }

  private void mergeDelta(Key key, long cell, byte[] delta, int offset) {
    byte[] record = buffer.readRecord(cell);
    FieldMerger merger = new FieldMerger(record, delta, offset + HEADER_BYTES);
    merged = merger.writeDeltaResult(merged);
    long mask = ChangedFields.addDelta(record, cache.getTag(cell), delta, offset, merged);
    cache.setTag(cache.put(key, cell, merged, 0, HEADER_BYTES + merger.getFieldsLength()), mask);
    evictor.scheduleIfNeeded();
  }
}

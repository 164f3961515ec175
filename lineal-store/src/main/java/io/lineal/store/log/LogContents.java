package io.lineal.store.log;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.memory.PagePool;

/** Which entries of the log are current: the key index, the deltas, and each segment's counts. */
final class LogContents {
  final KeyIndex index;
  final DeltaTable deltas;
  final ExpiryTable expiries;
  final SegmentTable segments = new SegmentTable();
  final FieldNames fieldNames = new FieldNames();

  /** The sum of the stored lengths of records, each time that one got its first delta. */
  long totalOutdatedBytes;

  LogContents(PagePool pool) {
    index = new KeyIndex(pool);
    deltas = new DeltaTable(pool);
    expiries = new ExpiryTable(pool);
  }

  /** Makes a record or a removal the key's current entry. */
  void addEntry(Key key, IndexEntry entry) {
    IndexEntry previous = entry.isRemoval() ? index.remove(key) : index.put(key, entry);
    if (entry.isRemoval()) {
      segments.getSegment(entry.fileNumber()).removalBytes += entry.length();
    } else {
      segments.countLiveBytes(entry.fileNumber(), entry.length());
    }
    if (previous == null || !previous.isWritten()) {
      return;
    }
    segments.countLiveBytes(previous.fileNumber(), -previous.length());
    long cell = deltas.find(key);
    if (cell != RecordCache.NONE) {
      segments.getSegment(previous.fileNumber()).outdatedBytes -= previous.length();
      moveDelta(deltas.getLocation(cell), DeltaTable.NO_LOCATION);
      deltas.getCells().remove(cell);
    }
  }

  /** Adds the delta at {@code offset} of {@code source} to a key that has a stored record. */
  void addDelta(Key key, byte[] source, int offset, int length) {
    long cell = deltas.find(key);
    IndexEntry record = requireNonNull(index.find(key));
    long fieldMask = fieldNames.updateMask(record.fieldMask(), source, offset);
    advanceRecord(key, record.withHeader(source, offset, fieldMask), cell);
    deltas.addDelta(key, cell, source, offset, length);
  }

  /** Notes the entry of a delta, which counts as damaged until its body is restored. */
  void recoverDelta(Key key, IndexEntry entry) {
    IndexEntry record = index.find(key);
    if (record == null) {
      return; // The record's segment was cleaned, so a later entry replaces both.
    }
    byte[] placeholder =
        RecordFormat.createDamaged(entry.version(), entry.getOrigin(), entry.sequence());
    long cell = deltas.find(key);
    long location = DeltaTable.encodeLocation(entry);
    advanceRecord(key, record.withHeader(placeholder, 0, record.fieldMask()), cell);
    moveDelta(
        cell == RecordCache.NONE ? DeltaTable.NO_LOCATION : deltas.getLocation(cell), location);
    deltas.restoreDelta(key, location, placeholder, placeholder.length);
  }

  /** Replaces the placeholder of a recovered delta by the start of {@code delta}. */
  void restoreDelta(Key key, long location, byte[] delta, int length) {
    if (length > RecordFormat.HEADER_BYTES) {
      IndexEntry record = requireNonNull(index.find(key));
      long fieldMask = fieldNames.updateMask(record.fieldMask(), delta, 0);
      index.put(key, record.withHeader(delta, 0, fieldMask));
      deltas.restoreDelta(key, location, delta, length);
    }
  }

  long computeFieldMask(byte[] record) {
    if (RecordFormat.hasExpiry(record, 0)) {
      return FieldNames.UNKNOWN; // An outline would lack the expiry time.
    }
    if (RecordFormat.isPresent(record, 0)) {
      return fieldNames.updateMask(FieldNames.NO_FIELDS, record, 0);
    }
    return RecordFormat.isDamaged(record, 0) ? FieldNames.UNKNOWN : FieldNames.NO_FIELDS;
  }

  void markDeltaWritten(long cell, IndexEntry entry) {
    moveDelta(deltas.getLocation(cell), DeltaTable.encodeLocation(entry));
    deltas.markWritten(cell, DeltaTable.encodeLocation(entry));
  }

  void release() {
    index.release();
    expiries.release();
    deltas.getCells().release();
  }

  /** The index names a record's latest mutation, although its location has an earlier one. */
  private void advanceRecord(Key key, IndexEntry record, long cell) {
    if (cell == RecordCache.NONE) {
      segments.getSegment(record.fileNumber()).outdatedBytes += record.length();
      totalOutdatedBytes += record.length();
    }
    index.put(key, record);
  }

  private void moveDelta(long oldLocation, long newLocation) {
    if (oldLocation != DeltaTable.NO_LOCATION) {
      segments.countLiveBytes(
          DeltaTable.getFileNumber(oldLocation), -DeltaTable.getEntryLength(oldLocation));
    }
    if (newLocation != DeltaTable.NO_LOCATION) {
      segments.countLiveBytes(
          DeltaTable.getFileNumber(newLocation), DeltaTable.getEntryLength(newLocation));
    }
  }
}

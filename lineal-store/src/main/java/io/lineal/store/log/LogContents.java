package io.lineal.store.log;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.memory.PagePool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Which entries of the log are current: the key index, the deltas, and each segment's counts. */
final class LogContents {
  final KeyIndex index;
  final DeltaTable deltas;
  final ExpiryTable expiries;
  final SegmentTable segments = new SegmentTable();
  final FieldNames fieldNames = new FieldNames();

  /** The sum of the stored lengths of records, each time that one got its first delta. */
  long totalOutdatedBytes;

  final List<ObjLongConsumer<Key>> moveListeners = new ArrayList<>();

  private final EntryCodec codec = new EntryCodec();

  LogContents(PagePool pool, int slotCount) {
    index = new KeyIndex(pool, slotCount);
    deltas = new DeltaTable(pool);
    expiries = new ExpiryTable(pool);
  }

  void prefetch(List<Key> keys) {
    index.prefetch(keys);
    deltas.getCells().prefetch(keys);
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
    for (int number = 0; number < moveListeners.size(); number++) {
      moveListeners
          .get(number)
          .accept(key, segments.getSegment(previous.fileNumber()).getAddress(previous.offset()));
    }
    segments.markDead(previous.fileNumber(), previous.offset(), previous.length());
    long cell = deltas.find(key);
    if (cell != RecordCache.NONE) {
      segments.getSegment(previous.fileNumber()).outdatedBytes -= previous.length();
      removeDelta(cell);
    }
  }

  /** Adds the delta at {@code offset} of {@code source} to a key that has a stored record. */
  void addDelta(Key key, byte[] source, int offset, int length, boolean compresses) {
    long cell = deltas.find(key);
    advanceRecord(key, cell, source, offset);
    deltas.addDelta(key, cell, source, offset, length, compresses);
  }

  /** Makes the index describe the record that the delta at {@code offset} produces. */
  void advanceRecord(Key key, long cell, byte[] delta, int offset) {
    IndexEntry record = requireNonNull(index.find(key));
    long fieldMask = fieldNames.updateMask(record.fieldMask(), delta, offset);
    putOutdatedRecord(key, record.withHeader(delta, offset, fieldMask), cell);
  }

  /** Like {@link #addEntry}, before {@link #attachDelta} has been called for any key. */
  void recoverEntry(Key key, IndexEntry entry) {
    removeDelta(deltas.find(key));
    addEntry(key, entry);
  }

  /**
   * Notes the entry of a delta, which counts as damaged until its body is restored. Most are
   * replaced by later entries, so the index learns only of the last, in {@link #attachDelta}.
   */
  void recoverDelta(Key key, IndexEntry entry) {
    byte[] placeholder =
        RecordFormat.createDamaged(entry.version(), entry.getOrigin(), entry.sequence());
    long cell = deltas.find(key);
    long location = DeltaTable.encodeLocation(entry);
    moveDelta(cell, location);
    deltas.putWritten(key, cell, location, placeholder.length, placeholder, 0, placeholder.length);
  }

  /** Makes a recovered delta part of its record. Returns false, and drops it, if there is none. */
  boolean attachDelta(Key key) {
    long cell = deltas.find(key);
    IndexEntry record = index.find(key);
    if (record == null) {
      removeDelta(cell);
      return false;
    }
    IndexEntry outdated = record.withHeader(deltas.readDelta(cell), 0, record.fieldMask());
    putOutdatedRecord(key, outdated, RecordCache.NONE);
    return true;
  }

  private void removeDelta(long cell) {
    if (cell != RecordCache.NONE) {
      moveDelta(cell, DeltaTable.NO_LOCATION);
      deltas.getCells().remove(cell);
    }
  }

  /** Replaces the placeholder of a recovered delta by the intact entry at {@code offset}. */
  void restoreDelta(Key key, byte[] bytes, int offset) {
    int length = EntryCodec.getRecordLength(bytes, offset);
    if (length > RecordFormat.HEADER_BYTES) {
      long cell = deltas.find(key);
      advanceRecord(key, cell, codec.decodeRecord(bytes, offset), 0);
      deltas.putWritten(
          key,
          cell,
          deltas.getLocation(cell),
          length,
          bytes,
          EntryCodec.getBodyOffset(bytes, offset),
          EntryCodec.getBodyLength(bytes, offset));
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

  void release() {
    index.release();
    expiries.release();
    deltas.getCells().release();
  }

  /** The index names a record's latest mutation, although its location has an earlier one. */
  private void putOutdatedRecord(Key key, IndexEntry record, long cell) {
    if (cell == RecordCache.NONE) {
      segments.getSegment(record.fileNumber()).outdatedBytes += record.length();
      totalOutdatedBytes += record.length();
    }
    index.put(key, record);
  }

  /** Counts the entry at {@code newLocation} as live, instead of that of {@code cell}. */
  void moveDelta(long cell, long newLocation) {
    long oldLocation = deltas.getLocation(cell);
    if (oldLocation != DeltaTable.NO_LOCATION) {
      segments.markDead(
          DeltaTable.getFileNumber(oldLocation),
          DeltaTable.getOffset(oldLocation),
          DeltaTable.getEntryLength(oldLocation));
    }
    if (newLocation != DeltaTable.NO_LOCATION) {
      segments.countLiveBytes(
          DeltaTable.getFileNumber(newLocation), DeltaTable.getEntryLength(newLocation));
    }
  }
}

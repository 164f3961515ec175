package io.lineal.store;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.FieldsWriter;
import io.lineal.protocol.Key;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.log.Cleaner;
import io.lineal.store.log.DeltaTable;
import io.lineal.store.log.RecordLog;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Appends cached records to the log: as deltas of their {@link ChangedFields} while those are a
 * small part, and else whole (journal/delta-write-back.md).
 *
 * <p>The {@link DeltaTable} keeps only the location of a delta that the cache can derive. So a
 * record must not leave the cache without {@link #tryPrepareEviction}.
 */
final class WriteBack {
  /** How long appends wait before they look again whether the disk has caught up. */
  static final long POLL_NANOS = Duration.ofMillis(1).toNanos();

  /** Each delta repeats the earlier ones, so a whole record makes the next few cheaper. */
  private static final double MAX_DELTA_FRACTION = 0.7;

  /** A smaller saving is not worth the memory of a delta's location. */
  private static final int MIN_SAVED_BYTES = 256;

  static final int NO_DELTA = -1;

  private final RecordCache cache;
  private final RecordBuffer buffer;
  private final RecordLog log;
  private final DeltaTable deltas;
  private final Cleaner cleaner;
  private final BooleanSupplier areDeltasFull;
  private byte[] delta = Bytes.EMPTY;

  WriteBack(
      RecordCache cache,
      RecordBuffer buffer,
      RecordLog log,
      Cleaner cleaner,
      BooleanSupplier areDeltasFull) {
    this.cache = cache;
    this.buffer = buffer;
    this.log = log;
    this.deltas = log.getDeltas();
    this.cleaner = cleaner;
    this.areDeltasFull = areDeltasFull;
  }

  boolean canWrite() {
    return log.getFiles().hasRoom() && !cleaner.isBehind();
  }

  /** Writes the whole record, and returns its length. */
  int writeRecord(Key key, long cell) {
    int length = cache.getLength(cell);
    log.appendRecord(key, buffer.readRecord(cell), length);
    cache.setTag(cell, ChangedFields.NONE);
    cache.markClean(cell);
    return length;
  }

  /** Writes a delta or the whole record, and returns its length. */
  int writeChanges(Key key, long cell) {
    int length = tryWriteDelta(key, cell);
    return length == NO_DELTA ? writeRecord(key, cell) : length;
  }

  /** Writes a delta and returns its length, or else marks the record to be written whole. */
  int tryWriteDelta(Key key, long cell) {
    int length = extractDelta(key, cell);
    if (length == NO_DELTA) {
      cache.setTag(cell, ChangedFields.ALL);
      return NO_DELTA;
    }
    log.appendCachedDelta(key, delta, length);
    cache.markClean(cell);
    return length;
  }

  /**
   * Makes the log able to return the record without the cache. Returns the length that it has
   * compressed for that, or -1 if a write has to wait for the disk.
   */
  int tryPrepareEviction(long cell) {
    boolean isDirty = cache.isDirty(cell);
    if (!isDirty && (cache.getTag(cell) & ChangedFields.DELTA_IN_CACHE) == 0) {
      return 0;
    }
    if (cache.getTag(cell) == ChangedFields.ALL && !canWrite()) {
      return -1;
    }
    Key key = cache.getKey(cell);
    int length = areDeltasFull.getAsBoolean() ? NO_DELTA : extractDelta(key, cell);
    if (length == NO_DELTA) {
      return canWrite() ? writeRecord(key, cell) : -1;
    }
    if (isDirty) {
      // The flush that would have written the record writes the delta instead.
      int groupIndex = cache.getDirtySet().findGroup(cache.getId(cell));
      RecordCache deltaCells = deltas.getCells();
      int deltaId = deltaCells.getId(log.replaceDelta(key, delta, length));
      deltaCells.getDirtySet().moveToOlderGroup(deltaId, groupIndex);
    } else {
      deltas.restoreBody(key, delta, length);
    }
    return length;
  }

  /** Frees the memory of a written delta whose record has just been cached. */
  void releaseDeltaBody(Key key) {
    long deltaCell = deltas.find(key);
    if (deltaCell != RecordCache.NONE && !deltas.getCells().isDirty(deltaCell)) {
      long cell = cache.find(key);
      long mask = computeMask(key, cell, buffer.readDirectory(cell));
      if (mask != ChangedFields.ALL) {
        cache.setTag(cell, mask | ChangedFields.DELTA_IN_CACHE);
        deltas.releaseBody(key, deltaCell);
      }
    }
  }

  /** Builds {@link #delta}, and returns its length, unless the whole record is better. */
  private int extractDelta(Key key, long cell) {
    if (cache.getTag(cell) == ChangedFields.ALL) {
      return NO_DELTA;
    }
    byte[] record = buffer.readDirectory(cell);
    long mask = computeMask(key, cell, record);
    if (mask == ChangedFields.ALL) {
      return NO_DELTA;
    }
    int fieldCount = FieldsFormat.getCount(record, HEADER_BYTES);
    int changeCount = 0;
    int nameBytes = 0;
    int valueBytes = 0;
    FieldCursor field = new FieldCursor(record, HEADER_BYTES);
    for (int position = 0; field.next(); position++) {
      if ((mask & ChangedFields.getBit(position, fieldCount)) != 0) {
        changeCount++;
        nameBytes += field.getNameLength();
        valueBytes += field.getValueLength();
      }
    }
    int length =
        HEADER_BYTES + (int) FieldsWriter.computeLength(changeCount, nameBytes + valueBytes);
    int recordLength = cache.getLength(cell);
    // The cleaner will write the whole record anyway. Doing that now wastes only the stored one's
    // remaining lifetime.
    if (length > Math.min(MAX_DELTA_FRACTION * recordLength, recordLength - MIN_SAVED_BYTES)
        || length >= DeltaTable.MAX_DELTA_BYTES
        || length > recordLength * cleaner.estimateRemainingLifetime(key)) {
      return NO_DELTA;
    }
    if (delta.length < length) {
      delta = new byte[2 * length];
    }
    System.arraycopy(record, 0, delta, 0, HEADER_BYTES);
    FieldsWriter writer = new FieldsWriter(delta, HEADER_BYTES, changeCount, nameBytes);
    field = new FieldCursor(record, HEADER_BYTES);
    for (int position = 0; field.next(); position++) {
      if ((mask & ChangedFields.getBit(position, fieldCount)) != 0) {
        buffer.readValue(cell, field);
        writer.add(field);
      }
    }
    cache.setTag(cell, mask | ChangedFields.DELTA_IN_CACHE);
    return length;
  }

  /** Returns the cell's mask, with the fields of a delta that the record had when it was loaded. */
  private long computeMask(Key key, long cell, byte[] record) {
    boolean isComplete = (cache.getTag(cell) & ChangedFields.DELTA_IN_CACHE) != 0;
    long deltaCell = isComplete ? RecordCache.NONE : deltas.find(key);
    return deltaCell == RecordCache.NONE
        ? cache.getTag(cell)
        : ChangedFields.addDelta(
            record, cache.getTag(cell), deltas.readDelta(deltaCell), 0, record);
  }
}

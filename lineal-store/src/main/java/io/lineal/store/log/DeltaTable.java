package io.lineal.store.log;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.memory.PagePool;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The updates of records that were changed without being read. A key's delta has all its changes
 * since its stored record, and stays in memory until a whole record replaces that one, so a miss
 * still costs one read. The log has the delta too, for recovery.
 *
 * <p>A cell is the delta's {@linkplain #getLocation location}, a record header, and field changes.
 */
final class DeltaTable {
  /** Keeps the length of a delta's log entry within 16 bits. */
  static final int MAX_DELTA_BYTES = 32 << 10;

  static final long NO_LOCATION = 0;

  private static final int LOCATION_BYTES = Long.BYTES;
  private static final int OFFSET_SHIFT = 16;
  private static final int FILE_SHIFT = 40;

  private final RecordCache cells;
  private final byte[] scratch = new byte[LOCATION_BYTES + MAX_DELTA_BYTES];
  private byte[] merged = Bytes.EMPTY;

  DeltaTable(PagePool pool) {
    cells = new RecordCache(pool);
  }

  /** Returns the cells, of which the dirty ones differ from the log. */
  RecordCache getCells() {
    return cells;
  }

  /** Returns the cell of {@code key}, or {@link RecordCache#NONE}. */
  long find(Key key) {
    return cells.getRecordCount() == 0 ? RecordCache.NONE : cells.find(key);
  }

  int getLength(long cell) {
    return cells.getLength(cell) - LOCATION_BYTES;
  }

  /** Returns true if {@code cell} stands in for a delta that recovery found damaged. */
  boolean isPlaceholder(long cell) {
    return getLength(cell) == HEADER_BYTES;
  }

  /** Returns an array that starts with the delta. The next call of this table overwrites it. */
  byte[] readDelta(long cell) {
    cells.read(cell, LOCATION_BYTES, scratch, 0, getLength(cell));
    return scratch;
  }

  /** Adds later changes to those in {@code cell}, the result of {@link #find} for {@code key}. */
  void addDelta(Key key, long cell, byte[] source, int offset, int length) {
    if (cell == RecordCache.NONE) {
      putDelta(key, cell, NO_LOCATION, source, offset, length);
    } else {
      byte[] combined = FieldMerger.combineDeltas(readDelta(cell), source, offset);
      putDelta(key, cell, getLocation(cell), combined, 0, combined.length);
    }
  }

  /** Replaces the delta of {@code key} by one that the log has at {@code location}. */
  void restoreDelta(Key key, long location, byte[] delta, int length) {
    putDelta(key, cells.find(key), location, delta, 0, length);
    cells.markClean(cells.find(key));
  }

  /** Passes the record that the delta in {@code cell} makes of the start of {@code base}. */
  void applyDelta(long cell, byte[] base, RecordLog.RecordCallback callback) {
    byte[] delta = readDelta(cell);
    if (RecordFormat.isDamaged(base, 0) || isPlaceholder(cell)) {
      byte[] placeholder =
          RecordFormat.createDamaged(
              RecordFormat.getVersion(delta, 0),
              RecordFormat.getOrigin(delta, 0),
              RecordFormat.getSequence(delta, 0));
      callback.handleRecord(placeholder, placeholder.length, RecordFormat.isDamaged(base, 0));
      return;
    }
    FieldMerger merger = new FieldMerger(base, delta, HEADER_BYTES);
    merged = merger.writeDeltaResult(merged);
    callback.handleRecord(merged, HEADER_BYTES + merger.getFieldsLength(), true);
  }

  /** Returns the file number, offset and length of the delta's entry, or {@link #NO_LOCATION}. */
  long getLocation(long cell) {
    byte[] location = new byte[LOCATION_BYTES];
    cells.read(cell, 0, location, 0, LOCATION_BYTES);
    return Bytes.getLong(location, 0);
  }

  void markWritten(long cell, long location) {
    Bytes.putLong(scratch, 0, location);
    cells.patch(cell, 0, scratch, 0, LOCATION_BYTES);
    cells.markClean(cell);
  }

  /** Returns the locations of all deltas, in the order of files and offsets. */
  long[] listLocations() {
    return streamCells().map(this::getLocation).sorted().toArray();
  }

  List<Key> listPlaceholderKeys() {
    return streamCells().filter(this::isPlaceholder).mapToObj(cells::getKey).toList();
  }

  static long encodeLocation(IndexEntry entry) {
    return ((long) entry.fileNumber() << FILE_SHIFT)
        | ((long) entry.offset() << OFFSET_SHIFT)
        | entry.length();
  }

  static int getFileNumber(long location) {
    return (int) (location >>> FILE_SHIFT);
  }

  static int getOffset(long location) {
    return (int) (location >>> OFFSET_SHIFT) & (Segment.MAX_BYTES - 1);
  }

  static int getEntryLength(long location) {
    return (int) location & ((1 << OFFSET_SHIFT) - 1);
  }

  private LongStream streamCells() {
    return IntStream.range(0, cells.getIdLimit())
        .mapToLong(cells::getCell)
        .filter(cell -> cell >= 0);
  }

  private void putDelta(Key key, long cell, long location, byte[] source, int offset, int length) {
    Bytes.putLong(scratch, 0, location);
    System.arraycopy(source, offset, scratch, LOCATION_BYTES, length);
    cells.put(key, cell, scratch, 0, LOCATION_BYTES + length);
  }
}

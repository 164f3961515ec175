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
 * The deltas of a store. A key's delta is a record header and all its field changes since its
 * stored record. It stays in memory until a whole record replaces that one, so a miss still costs
 * one read. The log has the delta too, for recovery.
 *
 * <p>A cell's tag is the delta's {@linkplain #getLocation location}. Its value is the delta's u16
 * length, then its body, which is LZ4 if it is shorter. The body may be missing while the cache has
 * the record, from which it can be derived.
 */
public final class DeltaTable {
  /** Keeps the length of a delta's log entry within 16 bits. */
  public static final int MAX_DELTA_BYTES = 32 << 10;

  static final long NO_LOCATION = 0;

  private static final int BODY = Short.BYTES;
  private static final int OFFSET_SHIFT = 16;
  private static final int FILE_SHIFT = 40;

  private final RecordCache cells;
  private final byte[] lengthBytes = new byte[BODY];
  private byte[] value = new byte[BODY];
  private byte[] delta = Bytes.EMPTY;
  private byte[] combined = Bytes.EMPTY;
  private byte[] merged = Bytes.EMPTY;
  private long totalGrowthBytes;

  DeltaTable(PagePool pool) {
    cells = RecordCache.createTable(pool, _ -> {});
  }

  /** Returns the cells, of which the dirty ones differ from the log. */
  public RecordCache getCells() {
    return cells;
  }

  /** Returns the cell of {@code key}, or {@link RecordCache#NONE}. */
  public long find(Key key) {
    return cells.getRecordCount() == 0 ? RecordCache.NONE : cells.find(key);
  }

  /** Returns false if only the cached record has the delta's fields. */
  public boolean hasBody(long cell) {
    return cells.getLength(cell) > BODY;
  }

  /** Returns an array that starts with the delta. The next call of this table overwrites it. */
  public byte[] readDelta(long cell) {
    int length = getLength(cell);
    int bodyLength = copyBody(cell, reserveValue(length), 0);
    if (delta.length < length) {
      delta = new byte[2 * length];
    }
    EntryCodec.decompress(value, 0, bodyLength, delta, length);
    return delta;
  }

  /** Frees the body of a delta that is not dirty, and whose record is cached. */
  public void releaseBody(Key key, long cell) {
    cells.markClean(putValue(key, cell, getLength(cell), 0));
  }

  /** Reverses {@link #releaseBody} with the start of {@code source}, which has the same effect. */
  public void restoreBody(Key key, byte[] source, int length) {
    cells.markClean(putDelta(key, cells.find(key), source, 0, length, /* compresses= */ true));
  }

  /** Returns the length before compression. */
  int getLength(long cell) {
    cells.read(cell, 0, lengthBytes, 0, BODY);
    return Bytes.getUnsignedShort(lengthBytes, 0);
  }

  /** Returns true if {@code cell} stands in for a delta that recovery found damaged. */
  boolean isPlaceholder(long cell) {
    return getLength(cell) == HEADER_BYTES;
  }

  boolean isCompressed(long cell) {
    return cells.getLength(cell) - BODY < getLength(cell);
  }

  /** Copies the body, and returns its length. */
  int copyBody(long cell, byte[] target, int offset) {
    if (!hasBody(cell)) {
      throw new IllegalStateException("a delta has no body, and its record is not cached");
    }
    cells.read(cell, BODY, target, offset, cells.getLength(cell) - BODY);
    return cells.getLength(cell) - BODY;
  }

  /** Adds later changes to those in {@code cell}, the result of {@link #find} for {@code key}. */
  void addDelta(Key key, long cell, byte[] source, int offset, int length, boolean compresses) {
    if (cell == RecordCache.NONE) {
      putDelta(key, cell, source, offset, length, compresses);
    } else {
      FieldMerger merger = FieldMerger.combineDeltas(readDelta(cell), source, offset);
      combined = merger.writeDeltaResult(combined);
      putDelta(key, cell, combined, 0, HEADER_BYTES + merger.getFieldsLength(), compresses);
    }
  }

  /**
   * Replaces the delta in {@code cell} by one of {@code length} that the log has at {@code
   * location}, and whose body is {@code bodyLength} bytes of {@code source}, or is left out.
   */
  void putWritten(
      Key key,
      long cell,
      long location,
      int length,
      byte[] source,
      int bodyOffset,
      int bodyLength) {
    System.arraycopy(source, bodyOffset, reserveValue(bodyLength), BODY, bodyLength);
    markWritten(putValue(key, cell, length, bodyLength), location);
  }

  /** Passes the record that the delta in {@code cell} makes of the start of {@code base}. */
  void applyDelta(long cell, byte[] base, RecordLog.RecordCallback callback) {
    byte[] changes = readDelta(cell);
    if (RecordFormat.isDamaged(base, 0) || isPlaceholder(cell)) {
      byte[] placeholder =
          RecordFormat.createDamaged(
              RecordFormat.getVersion(changes, 0),
              RecordFormat.getOrigin(changes, 0),
              RecordFormat.getSequence(changes, 0));
      callback.handleRecord(placeholder, placeholder.length, RecordFormat.isDamaged(base, 0));
      return;
    }
    FieldMerger merger = new FieldMerger(base, changes, HEADER_BYTES);
    merged = merger.writeDeltaResult(merged);
    callback.handleRecord(merged, HEADER_BYTES + merger.getFieldsLength(), true);
  }

  /** Returns the file number, offset and length of the delta's entry, or {@link #NO_LOCATION}. */
  long getLocation(long cell) {
    return cell == RecordCache.NONE ? NO_LOCATION : cells.getTag(cell);
  }

  void markWritten(long cell, long location) {
    cells.setTag(cell, location);
    cells.markClean(cell);
  }

  /** Returns the memory that deltas have ever taken, including those that were merged since. */
  long getTotalGrowthBytes() {
    return totalGrowthBytes;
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

  /** Replaces the delta in {@code cell}, keeps its location, and returns the new, dirty cell. */
  long putDelta(Key key, long cell, byte[] source, int offset, int length, boolean compresses) {
    if (compresses) {
      return putValue(
          key,
          cell,
          length,
          EntryCodec.compress(source, offset, length, reserveValue(length), BODY));
    }
    System.arraycopy(source, offset, reserveValue(length), BODY, length);
    return putValue(key, cell, length, length);
  }

  /** Stores the body that {@link #value} has, and returns the new cell, which is dirty. */
  private long putValue(Key key, long cell, int length, int bodyLength) {
    Bytes.putShort(value, 0, length);
    totalGrowthBytes -= cells.getUsedBytes();
    long newCell = cells.put(key, cell, value, 0, BODY + bodyLength);
    totalGrowthBytes += cells.getUsedBytes();
    return newCell;
  }

  private byte[] reserveValue(int length) {
    int capacity = EntryCodec.getMaxLength(BODY, length);
    if (value.length < capacity) {
      value = new byte[2 * capacity];
    }
    return value;
  }
}

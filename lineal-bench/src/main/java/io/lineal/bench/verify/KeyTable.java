package io.lineal.bench.verify;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * What all generator threads know about each key, in one cache line per key for up to five sites.
 * Every access is atomic, and a read that learns nothing new writes nothing, so the line of a hot
 * key stays shared between cores. Versions are {@linkplain ExpectedState#toRelativeVersion
 * relative}.
 */
public final class KeyTable {
  /** A long: the {@link Mastership} of the newest answer from the key's master. */
  public static final int MASTERSHIP = 0;

  /** A long: the highest acknowledged version in the high half, and its write ID in the low. */
  static final int LAST_WRITE = 8;

  /** The highest version in any answer: the minimum for {@code LATEST} reads (R4). */
  public static final int SEEN_VERSION = 16;

  /** The highest version that the user wrote, or read in the session (R3). */
  public static final int SESSION_VERSION = 20;

  /** When the last commit was acknowledged, on the run's millisecond clock. */
  public static final int COMMIT_MILLIS = 24;

  /** When the last move became known, on the run's millisecond clock. */
  public static final int MOVE_MILLIS = 28;

  /** The initial version plus the number of acknowledged commits. */
  static final int MIN_FINAL_VERSION = 32;

  /** The initial version plus the number of writes that were sent and did not definitely fail. */
  static final int MAX_VERSION = 36;

  /**
   * From bit 0: 1 if a delete was sent; the index of the version base; the history's index plus 1.
   */
  static final int FLAGS = 40;

  private static final int FIRST_SITE_VERSION = 44;
  private static final int CACHE_LINE_BYTES = 64;
  private static final VarHandle INT = ValueLayout.JAVA_INT.varHandle();
  private static final VarHandle LONG = ValueLayout.JAVA_LONG.varHandle();

  private final MemorySegment rows;
  private final long rowBytes;
  private final int rowCount;

  /** Null if every row may be written. A row's slot in {@code rows} is then its own number. */
  private final @Nullable RowSlots slots;

  /** At most {@code maxWrittenRowCount} of the rows may be written. All others contain zeros. */
  KeyTable(int rowCount, long maxWrittenRowCount, int siteCount) {
    this.rowCount = rowCount;
    slots = maxWrittenRowCount < rowCount ? new RowSlots(rowCount) : null;
    long slotCount = Math.min(rowCount, maxWrittenRowCount + 1);
    rowBytes =
        Math.ceilDiv(getSiteVersionColumn(siteCount), CACHE_LINE_BYTES) * (long) CACHE_LINE_BYTES;
    rows = Arena.ofAuto().allocate(slotCount * rowBytes, CACHE_LINE_BYTES);
  }

  /** Returns the column of the minimum version for {@code MONOTONIC} reads at a site (R2). */
  public static int getSiteVersionColumn(int site) {
    return FIRST_SITE_VERSION + site * Integer.BYTES;
  }

  /** Loads the row's cache line. The JIT compiler keeps a volatile read whose value is unused. */
  public void prefetchRow(int row) {
    var _ = getInt(row, FLAGS);
  }

  public int getInt(int row, int column) {
    return (int) INT.getVolatile(rows, findSlot(row) * rowBytes + column);
  }

  public void setInt(int row, int column, int value) {
    INT.setRelease(rows, getWriteOffset(row, column), value);
  }

  public long getLong(int row, int column) {
    return (long) LONG.getVolatile(rows, findSlot(row) * rowBytes + column);
  }

  public boolean compareAndSetLong(int row, int column, long expected, long value) {
    return LONG.compareAndSet(rows, getWriteOffset(row, column), expected, value);
  }

  /** Returns a number below {@link #getSlotCount} that no other written row has. */
  int findSlot(int row) {
    return slots == null ? row : slots.findSlot(row);
  }

  int getSlotCount() {
    return slots == null ? rowCount : slots.getSlotCount();
  }

  void setLong(int row, int column, long value) {
    LONG.setRelease(rows, getWriteOffset(row, column), value);
  }

  /** Adds {@code delta}, and returns the previous value. */
  int addInt(int row, int column, int delta) {
    return (int) INT.getAndAdd(rows, getWriteOffset(row, column), delta);
  }

  /** Sets the column to {@code value} if that is higher. */
  void raiseInt(int row, int column, int value) {
    int current = getInt(row, column);
    while (current < value && !INT.compareAndSet(rows, getWriteOffset(row, column), current, value)) {
      current = getInt(row, column);
    }
  }

  /** Sets the column to {@code value} if that is higher, and returns the previous value. */
  long raiseLong(int row, int column, long value) {
    long current = getLong(row, column);
    while (current < value && !compareAndSetLong(row, column, current, value)) {
      current = getLong(row, column);
    }
    return current;
  }

  private long getWriteOffset(int row, int column) {
    return (slots == null ? row : slots.findOrAssignSlot(row)) * rowBytes + column;
  }
}

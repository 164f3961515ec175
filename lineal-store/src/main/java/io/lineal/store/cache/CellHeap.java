package io.lineal.store.cache;

import static io.lineal.store.memory.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.lineal.protocol.Bytes;
import io.lineal.store.memory.PagePool;
import io.lineal.store.memory.PagedBuffer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * The memory of the cached entries. Each size class is a dense array of cells: freeing a cell moves
 * the last one into the gap. So there is no external fragmentation, and a class that shrinks gives
 * its pages to those that grow.
 *
 * <pre>
 * offset  0  i32  key hash
 *         4  i32  entry ID
 *         8  i32  value length
 *        12  u16  key length
 *        14  u8   references since {@link EvictionPolicy} last considered the cell, saturating
 *        15  u8   1 if the record is dirty
 *        16  i64  a tag, whose meaning is up to the owner
 *        24  the key, then the value
 * </pre>
 *
 * <p>A cell is named by its size class and its index in that class. It may span pages, but its
 * header never does, because cells are 32-byte aligned.
 */
final class CellHeap {
  private static final int INDEX_BITS = 28;

  /** The number of significant bits in a cell's name. */
  static final int CELL_BITS = INDEX_BITS + Byte.SIZE;

  private static final int ID = 4;
  private static final int VALUE_LENGTH = 8;
  private static final int KEY_LENGTH = 12;
  private static final int FREQUENCY = 14;
  private static final int DIRTY = 15;
  private static final int TAG = 16;
  private static final int HEADER_BYTES = 24;
  private static final int MAX_FREQUENCY = 3;

  /**
   * Loading more gains nothing: a copy is then limited by the bandwidth (journal/cache-layout.md).
   */
  private static final int PREFETCH_BYTES = 256;

  private final PagedBuffer[] buffers = new PagedBuffer[SizeClasses.COUNT];
  private final int[] cellCounts = new int[SizeClasses.COUNT];
  private final MoveListener moveListener;
  private long usedBytes;

  /** Is told after a cell has moved. */
  @FunctionalInterface
  interface MoveListener {
    void onMove(long oldCell, long newCell);
  }

  CellHeap(PagePool pool, MoveListener moveListener) {
    Arrays.setAll(buffers, _ -> new PagedBuffer(pool));
    this.moveListener = moveListener;
  }

  /** Returns an unreferenced cell whose value is uninitialized. */
  long allocate(int hash, int id, byte[] key, int valueLength) {
    int sizeClass = SizeClasses.getSizeClass(HEADER_BYTES + key.length + valueLength);
    long cell = (long) sizeClass << INDEX_BITS | cellCounts[sizeClass];
    changeCellCount(sizeClass, 1);
    long header = getHeaderAddress(cell);
    ALL.set(JAVA_INT_UNALIGNED, header, hash);
    ALL.set(JAVA_INT_UNALIGNED, header + ID, id);
    ALL.set(JAVA_INT_UNALIGNED, header + VALUE_LENGTH, valueLength);
    ALL.set(JAVA_CHAR_UNALIGNED, header + KEY_LENGTH, (char) key.length);
    ALL.set(JAVA_BYTE, header + FREQUENCY, (byte) 0);
    ALL.set(JAVA_BOOLEAN, header + DIRTY, false);
    ALL.set(JAVA_LONG_UNALIGNED, header + TAG, 0);
    getBuffer(cell).write(getOffset(cell) + HEADER_BYTES, key, 0, key.length);
    return cell;
  }

  void free(long cell) {
    int sizeClass = getSizeClass(cell);
    long last = (long) sizeClass << INDEX_BITS | (cellCounts[sizeClass] - 1);
    if (last != cell) {
      int length = HEADER_BYTES + getKeyLength(last) + getValueLength(last);
      buffers[sizeClass].copy(getOffset(last), getOffset(cell), length);
      moveListener.onMove(last, cell);
    }
    changeCellCount(sizeClass, -1);
  }

  /** Changes the value's length, unless the new length belongs to another size class. */
  boolean tryResize(long cell, int valueLength) {
    int length = HEADER_BYTES + getKeyLength(cell) + valueLength;
    if (SizeClasses.getSizeClass(length) != getSizeClass(cell)) {
      return false;
    }
    ALL.set(JAVA_INT_UNALIGNED, getHeaderAddress(cell) + VALUE_LENGTH, valueLength);
    return true;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  static int getCellBytes(long cell) {
    return SizeClasses.getCellBytes(getSizeClass(cell));
  }

  int getHash(long cell) {
    return ALL.get(JAVA_INT_UNALIGNED, getHeaderAddress(cell));
  }

  int getId(long cell) {
    return ALL.get(JAVA_INT_UNALIGNED, getHeaderAddress(cell) + ID);
  }

  void setId(long cell, int id) {
    ALL.set(JAVA_INT_UNALIGNED, getHeaderAddress(cell) + ID, id);
  }

  long getTag(long cell) {
    return ALL.get(JAVA_LONG_UNALIGNED, getHeaderAddress(cell) + TAG);
  }

  void setTag(long cell, long tag) {
    ALL.set(JAVA_LONG_UNALIGNED, getHeaderAddress(cell) + TAG, tag);
  }

  int getValueLength(long cell) {
    return ALL.get(JAVA_INT_UNALIGNED, getHeaderAddress(cell) + VALUE_LENGTH);
  }

  int getKeyLength(long cell) {
    return ALL.get(JAVA_CHAR_UNALIGNED, getHeaderAddress(cell) + KEY_LENGTH);
  }

  int getFrequency(long cell) {
    return ALL.get(JAVA_BYTE, getHeaderAddress(cell) + FREQUENCY);
  }

  void setFrequency(long cell, int frequency) {
    ALL.set(JAVA_BYTE, getHeaderAddress(cell) + FREQUENCY, (byte) frequency);
  }

  void countReference(long cell) {
    long address = getHeaderAddress(cell) + FREQUENCY;
    byte frequency = ALL.get(JAVA_BYTE, address);
    if (frequency < MAX_FREQUENCY) { // An unconditional store would dirty the cache line.
      ALL.set(JAVA_BYTE, address, (byte) (frequency + 1));
    }
  }

  /** Loads a typical key, record header and directory. See {@link PagedBuffer#loadCacheLines}. */
  int loadCellStart(long cell) {
    return getBuffer(cell)
        .loadCacheLines(getOffset(cell), Math.min(getCellBytes(cell), PREFETCH_BYTES));
  }

  boolean isDirty(long cell) {
    return ALL.get(JAVA_BOOLEAN, getHeaderAddress(cell) + DIRTY);
  }

  void setDirty(long cell, boolean dirty) {
    ALL.set(JAVA_BOOLEAN, getHeaderAddress(cell) + DIRTY, dirty);
  }

  /** Compares words: a library call is slow for so few bytes. An aligned word spans no pages. */
  boolean hasKey(long cell, byte[] key, int keyLength) {
    PagedBuffer buffer = getBuffer(cell);
    long start = getOffset(cell);
    if (ALL.get(JAVA_CHAR_UNALIGNED, buffer.getAddress(start) + KEY_LENGTH) != keyLength) {
      return false;
    }
    for (int index = 0; index < keyLength; index += Long.BYTES) {
      int count = Math.min(keyLength - index, Long.BYTES);
      long word = ALL.get(JAVA_LONG_UNALIGNED, buffer.getAddress(start + HEADER_BYTES + index));
      if ((word ^ Bytes.getPartialLong(key, index, count)) << (Long.SIZE - Byte.SIZE * count)
          != 0) {
        return false;
      }
    }
    return true;
  }

  byte[] copyKey(long cell) {
    byte[] key = new byte[getKeyLength(cell)];
    getBuffer(cell).read(getOffset(cell) + HEADER_BYTES, key, 0, key.length);
    return key;
  }

  void readValue(long cell, int offset, byte[] target, int targetOffset, int length) {
    getBuffer(cell).read(getValueOffset(cell, offset, length), target, targetOffset, length);
  }

  void copyValue(long cell, ByteBuffer target) {
    int length = getValueLength(cell);
    getBuffer(cell).read(getValueOffset(cell, 0, length), target, length);
  }

  void writeValue(long cell, int offset, byte[] source, int sourceOffset, int length) {
    getBuffer(cell).write(getValueOffset(cell, offset, length), source, sourceOffset, length);
  }

  void release() {
    for (PagedBuffer buffer : buffers) {
      buffer.release();
    }
  }

  private void changeCellCount(int sizeClass, int delta) {
    long cellBytes = SizeClasses.getCellBytes(sizeClass);
    buffers[sizeClass].resize((cellCounts[sizeClass] + delta) * cellBytes);
    cellCounts[sizeClass] += delta;
    usedBytes += delta * cellBytes;
  }

  private long getValueOffset(long cell, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, getValueLength(cell));
    return getOffset(cell) + HEADER_BYTES + getKeyLength(cell) + offset;
  }

  private long getHeaderAddress(long cell) {
    return getBuffer(cell).getAddress(getOffset(cell));
  }

  private PagedBuffer getBuffer(long cell) {
    return buffers[getSizeClass(cell)];
  }

  private static long getOffset(long cell) {
    return (cell & ((1 << INDEX_BITS) - 1)) * getCellBytes(cell);
  }

  private static int getSizeClass(long cell) {
    return (int) (cell >>> INDEX_BITS);
  }
}

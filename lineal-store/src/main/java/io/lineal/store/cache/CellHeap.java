package io.lineal.store.cache;

import static io.lineal.store.memory.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.lineal.protocol.Bytes;
import io.lineal.store.memory.NativeMemory;
import io.lineal.store.memory.PagePool;
import io.lineal.store.memory.PagedBuffer;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The memory of the cached entries. Each size class is a dense array of cells: freeing a cell moves
 * the last one into the gap. So there is no external fragmentation, and a class that shrinks gives
 * its pages to those that grow. A large class keeps a few gaps for its next allocations, because a
 * move costs several CPU cache misses (journal/uncached-apply.md).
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

  /** Differs from every negative handle, whose use must fail. */
  private static final long NO_CELL = Long.MIN_VALUE;

  /** Gaps do not count as used, so they may add this part to the memory. */
  private static final int CELLS_PER_GAP = 256;

  private static final int MAX_GAP_COUNT = 64;
  private static final long[] NO_GAPS = {};

  private final PagedBuffer[] buffers = new PagedBuffer[SizeClasses.COUNT];
  private final int[] cellCounts = new int[SizeClasses.COUNT];
  private final long[][] gaps = new long[SizeClasses.COUNT][];
  private final int[] gapCounts = new int[SizeClasses.COUNT];
  private final int prefetchBytes;
  private final MoveListener moveListener;
  private long usedBytes;

  /** The last cell that was used, with its address. One operation uses a cell about ten times. */
  private long selectedCell = NO_CELL;

  private long selectedAddress;

  /** The distance from {@link #selectedAddress} to the end of its page. */
  private int selectedContiguousBytes;

  /** Is told after a cell has moved. */
  @FunctionalInterface
  interface MoveListener {
    void onMove(long oldCell, long newCell);
  }

  /** Creates a heap whose {@link #loadCellStart} loads {@code prefetchBytes} at most. */
  CellHeap(PagePool pool, int prefetchBytes, MoveListener moveListener) {
    this.prefetchBytes = prefetchBytes;
    Arrays.fill(gaps, NO_GAPS);
    Arrays.setAll(buffers, _ -> new PagedBuffer(pool));
    this.moveListener = moveListener;
  }

  /** Returns an unreferenced cell whose value is uninitialized. */
  long allocate(int hash, int id, byte[] key, int valueLength) {
    int sizeClass = SizeClasses.getSizeClass(HEADER_BYTES + key.length + valueLength);
    long cell;
    if (gapCounts[sizeClass] > 0) {
      cell = gaps[sizeClass][--gapCounts[sizeClass]];
    } else {
      changeCellCount(sizeClass, 1);
      cell = getLastCell(sizeClass);
    }
    usedBytes += getCellBytes(cell);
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

  /** Frees {@code cell}, which may move other cells. */
  void free(long cell) {
    int sizeClass = getSizeClass(cell);
    usedBytes -= getCellBytes(cell);
    if (gapCounts[sizeClass] == gaps[sizeClass].length) {
      gaps[sizeClass] = Arrays.copyOf(gaps[sizeClass], gapCounts[sizeClass] + 1);
    }
    gaps[sizeClass][gapCounts[sizeClass]++] = cell;
    while (gapCounts[sizeClass] > Math.min(cellCounts[sizeClass] / CELLS_PER_GAP, MAX_GAP_COUNT)) {
      closeGap(sizeClass);
    }
  }

  /** Drops the last cell of a class. Unless that is a gap, it first moves into the newest one. */
  private void closeGap(int sizeClass) {
    long[] classGaps = gaps[sizeClass];
    long newestGap = classGaps[--gapCounts[sizeClass]];
    long last = getLastCell(sizeClass);
    int index = gapCounts[sizeClass];
    while (index >= 0 && classGaps[index] != last) {
      index--;
    }
    if (index >= 0) {
      classGaps[index] = newestGap;
    } else {
      int length = HEADER_BYTES + getKeyLength(last) + getValueLength(last);
      buffers[sizeClass].copy(getOffset(last), getOffset(newestGap), length);
      moveListener.onMove(last, newestGap);
    }
    changeCellCount(sizeClass, -1);
  }

  private long getLastCell(int sizeClass) {
    return (long) sizeClass << INDEX_BITS | (cellCounts[sizeClass] - 1);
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

  /** See {@link PagedBuffer#loadRange}. */
  int loadCellStart(long cell) {
    return getBuffer(cell).loadRange(getOffset(cell), Math.min(getCellBytes(cell), prefetchBytes));
  }

  boolean isDirty(long cell) {
    return ALL.get(JAVA_BOOLEAN, getHeaderAddress(cell) + DIRTY);
  }

  void setDirty(long cell, boolean dirty) {
    ALL.set(JAVA_BOOLEAN, getHeaderAddress(cell) + DIRTY, dirty);
  }

  /** Compares words: a library call is slow for so few bytes. An aligned word spans no pages. */
  boolean hasKey(long cell, byte[] key, int keyLength) {
    if (getKeyLength(cell) != keyLength) {
      return false;
    }
    for (int index = 0; index < keyLength; index += Long.BYTES) {
      int count = Math.min(keyLength - index, Long.BYTES);
      int offset = HEADER_BYTES + index;
      long address =
          offset < selectedContiguousBytes
              ? selectedAddress + offset
              : getBuffer(cell).getAddress(getOffset(cell) + offset);
      long word = ALL.get(JAVA_LONG_UNALIGNED, address);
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
    int start = findValueRange(cell, offset, length);
    if (start + length < selectedContiguousBytes) {
      NativeMemory.read(selectedAddress + start, target, targetOffset, length);
    } else {
      getBuffer(cell).read(getOffset(cell) + start, target, targetOffset, length);
    }
  }

  void copyValue(long cell, ByteBuffer target) {
    int length = getValueLength(cell);
    getBuffer(cell).read(getOffset(cell) + findValueRange(cell, 0, length), target, length);
  }

  void writeValue(long cell, int offset, byte[] source, int sourceOffset, int length) {
    int start = findValueRange(cell, offset, length);
    if (start + length < selectedContiguousBytes) {
      NativeMemory.write(selectedAddress + start, source, sourceOffset, length);
    } else {
      getBuffer(cell).write(getOffset(cell) + start, source, sourceOffset, length);
    }
  }

  void release() {
    selectedCell = NO_CELL;
    for (PagedBuffer buffer : buffers) {
      buffer.release();
    }
  }

  private void changeCellCount(int sizeClass, int delta) {
    selectedCell = NO_CELL; // Its page may be released.
    long cellBytes = SizeClasses.getCellBytes(sizeClass);
    buffers[sizeClass].resize((cellCounts[sizeClass] + delta) * cellBytes);
    cellCounts[sizeClass] += delta;
  }

  /** Selects {@code cell}, and returns where a range of its value starts in it. */
  private int findValueRange(long cell, int offset, int length) {
    int valueLength = getValueLength(cell);
    if ((offset | length) < 0 || length > valueLength - offset) {
      throw new IndexOutOfBoundsException(
          length + " bytes at offset " + offset + " exceed a value of " + valueLength);
    }
    return HEADER_BYTES + getKeyLength(cell) + offset;
  }

  private long getHeaderAddress(long cell) {
    if (cell != selectedCell) {
      selectCell(cell);
    }
    return selectedAddress;
  }

  private void selectCell(long cell) {
    PagedBuffer buffer = getBuffer(cell);
    long offset = getOffset(cell);
    selectedAddress = buffer.getAddress(offset);
    selectedContiguousBytes = buffer.getContiguousBytes(offset, Integer.MAX_VALUE);
    selectedCell = cell;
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

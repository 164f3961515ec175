package io.lineal.store.log;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The order of a {@link LeafList}'s leaves. Each slot has one array for the leaves that start in
 * it, with the start of each one's first key, so a search touches a few adjacent CPU cache lines
 * and no leaf (journal/index-directory.md).
 *
 * <p>A <b>position</b> is a slot above an index in that slot's array. It is valid until an earlier
 * leaf is added or removed. Keys start with their big-endian slot.
 */
final class LeafDirectory {
  static final long NONE = -1;
  static final int MAX_BATCH_KEY_COUNT = 64;

  /** An element is the zero-padded key prefix after the slot, then the leaf's number in memory. */
  private static final int ELEMENT_BYTES = 32;

  private static final int PREFIX_BYTES = ELEMENT_BYTES - Integer.BYTES;

  /** Indexed by a slot's low bits, in which the slots of one store differ. */
  private final byte[][] elementsBySlot;

  private final int[] elementCounts;
  private final int slotMask;
  private final BitSet usedSlots = new BitSet(Slots.COUNT);
  private final byte[] targetPrefix = new byte[PREFIX_BYTES];

  // The state of each search of estimatePositions.
  private final byte[] batchPrefixes = new byte[MAX_BATCH_KEY_COUNT * PREFIX_BYTES];
  private final int[] batchSlots = new int[MAX_BATCH_KEY_COUNT];
  private final int[] batchLows = new int[MAX_BATCH_KEY_COUNT];
  private final int[] batchHighs = new int[MAX_BATCH_KEY_COUNT];

  LeafDirectory(int slotCount) {
    slotMask = Integer.highestOneBit(2 * slotCount - 1) - 1;
    elementsBySlot = new byte[slotMask + 1][];
    elementCounts = new int[slotMask + 1];
    Arrays.fill(elementsBySlot, Bytes.EMPTY);
  }

  /**
   * Returns the position of the last leaf that starts at or before {@code key}, or else the first.
   *
   * @param isLeafAfterKey decides, by its number, for a leaf whose prefix is that of {@code key}
   */
  long findLeaf(byte[] key, int keyLength, IntPredicate isLeafAfterKey) {
    int slot = getSlot(key, 0);
    byte[] elements = elementsBySlot[slot & slotMask];
    int low = 0;
    writePrefix(key, 0, keyLength, targetPrefix, 0);
    for (int high = getElementCount(slot); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = comparePrefix(elements, middle * ELEMENT_BYTES, targetPrefix, 0);
      if (order > 0
          || (order == 0 && isLeafAfterKey.test(getNumber(createPosition(slot, middle))))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return getPreviousOrFirst(createPosition(slot, low));
  }

  /**
   * Sets {@code positions} to the leaves of the first {@code count} of {@code keys}. It compares
   * only prefixes, so a position may be that of a later leaf. The binary searches advance together,
   * so that their CPU cache misses overlap.
   */
  void estimatePositions(List<Key> keys, int count, long[] positions) {
    int maxElementCount = 0;
    for (int index = 0; index < count; index++) {
      Key key = keys.get(index);
      copyPrefix(key.getBytes(), 0, key.getBytes().length, batchPrefixes, index * PREFIX_BYTES);
      batchSlots[index] = key.getSlot();
      batchLows[index] = 0;
      batchHighs[index] = getElementCount(key.getSlot());
      maxElementCount = Math.max(maxElementCount, batchHighs[index]);
    }
    for (int rangeLength = maxElementCount; rangeLength > 0; rangeLength /= 2) {
      // A mispredicted comparison would discard the later loads, so those have their own loop.
      for (int index = 0; index < count; index++) {
        positions[index] = loadMiddleElement(index);
      }
      for (int index = 0; index < count; index++) {
        halveRange(index);
      }
    }
    for (int index = 0; index < count; index++) {
      positions[index] = getPreviousOrFirst(createPosition(batchSlots[index], batchLows[index]));
    }
  }

  /** Loads the element that {@link #halveRange} compares next, and returns some of its bits. */
  private int loadMiddleElement(int searchIndex) {
    byte[] elements = elementsBySlot[batchSlots[searchIndex] & slotMask];
    int offset = (batchLows[searchIndex] + batchHighs[searchIndex]) / 2 * ELEMENT_BYTES;
    return offset < elements.length ? elements[offset] + elements[offset + PREFIX_BYTES] : 0;
  }

  private void halveRange(int searchIndex) {
    int low = batchLows[searchIndex];
    int high = batchHighs[searchIndex];
    if (low < high) {
      int middle = (low + high) >>> 1;
      byte[] elements = elementsBySlot[batchSlots[searchIndex] & slotMask];
      int order =
          comparePrefix(
              elements, middle * ELEMENT_BYTES, batchPrefixes, searchIndex * PREFIX_BYTES);
      batchLows[searchIndex] = order > 0 ? low : middle + 1;
      batchHighs[searchIndex] = order > 0 ? middle : high;
    }
  }

  private long getPreviousOrFirst(long position) {
    long previous = getPrevious(position);
    return previous == NONE ? createPosition(usedSlots.nextSetBit(0), 0) : previous;
  }

  /** Returns true if a leaf has {@code position}, which may be from before a change. */
  boolean hasPosition(long position) {
    return getOffset(position) < getEndOffset(getSlot(position));
  }

  /** Returns {@link #NONE} for the last leaf. */
  long getNext(long position) {
    if (hasPosition(position + 1)) {
      return position + 1;
    }
    int slot = usedSlots.nextSetBit(getSlot(position) + 1);
    return slot < 0 ? NONE : createPosition(slot, 0);
  }

  /** Returns the number of leaves that start in the slot of {@code key}. */
  int countLeaves(byte[] key) {
    return getElementCount(getSlot(key, 0));
  }

  int getNumber(long position) {
    return Bytes.getInt(getElements(position), getOffset(position) + PREFIX_BYTES);
  }

  void setNumber(long position, int number) {
    Bytes.putInt(getElements(position), getOffset(position) + PREFIX_BYTES, number);
  }

  /** Adds a leaf after {@code previous}, or first for {@link #NONE}, and returns its position. */
  long addLeaf(long previous, int number, byte[] firstKey, int keyOffset, int keyLength) {
    int slot = getSlot(firstKey, keyOffset);
    long position = getSlot(previous) == slot ? previous + 1 : createPosition(slot, 0);
    int offset = getOffset(position);
    int movedLength = getEndOffset(slot) - offset;
    setElementCount(slot, getElementCount(slot) + 1);
    byte[] elements = elementsBySlot[slot & slotMask];
    System.arraycopy(elements, offset, elements, offset + ELEMENT_BYTES, movedLength);
    writePrefix(firstKey, keyOffset, keyLength, elements, offset);
    setNumber(position, number);
    return position;
  }

  /** Changes a leaf's first key without changing the order, and returns the leaf's position. */
  long setFirstKey(long position, byte[] firstKey, int keyOffset, int keyLength) {
    if (getSlot(firstKey, keyOffset) == getSlot(position)) {
      writePrefix(firstKey, keyOffset, keyLength, getElements(position), getOffset(position));
      return position;
    }
    long previous = getPrevious(position);
    int number = getNumber(position);
    removeLeaf(position);
    return addLeaf(previous, number, firstKey, keyOffset, keyLength);
  }

  void removeLeaf(long position) {
    int slot = getSlot(position);
    int next = getOffset(position + 1);
    byte[] elements = elementsBySlot[slot & slotMask];
    System.arraycopy(elements, next, elements, getOffset(position), getEndOffset(slot) - next);
    setElementCount(slot, getElementCount(slot) - 1);
  }

  static long computeUsedBytes(int leafCount) {
    return (long) leafCount * ELEMENT_BYTES;
  }

  /** Returns {@link #NONE} for the first leaf. */
  long getPrevious(long position) {
    if (getOffset(position) > 0) {
      return position - 1;
    }
    int slot = usedSlots.previousSetBit(getSlot(position) - 1);
    return slot < 0 ? NONE : createPosition(slot, getElementCount(slot) - 1);
  }

  /** Compares in words, of which the last overlaps the one before. */
  private static int comparePrefix(byte[] elements, int offset, byte[] prefix, int prefixOffset) {
    for (int start = 0; start < PREFIX_BYTES; start += Long.BYTES) {
      int index = Math.min(start, PREFIX_BYTES - Long.BYTES);
      long word = Long.reverseBytes(Bytes.getLong(elements, offset + index));
      long targetWord = Long.reverseBytes(Bytes.getLong(prefix, prefixOffset + index));
      if (word != targetWord) {
        return Long.compareUnsigned(word, targetWord);
      }
    }
    return 0;
  }

  /** Keeps an eighth spare, so that most additions allocate nothing. */
  private void setElementCount(int slot, int count) {
    elementCounts[slot & slotMask] = count;
    usedSlots.set(slot, count > 0);
    int capacity = elementsBySlot[slot & slotMask].length / ELEMENT_BYTES;
    if (count > capacity || count <= capacity / 2) {
      elementsBySlot[slot & slotMask] =
          Arrays.copyOf(elementsBySlot[slot & slotMask], (count + count / 8) * ELEMENT_BYTES);
    }
  }

  /** A search may name a slot of another store. */
  private int getElementCount(int slot) {
    return usedSlots.get(slot) ? elementCounts[slot & slotMask] : 0;
  }

  private int getEndOffset(int slot) {
    return getElementCount(slot) * ELEMENT_BYTES;
  }

  private byte[] getElements(long position) {
    return elementsBySlot[getSlot(position) & slotMask];
  }

  /** Like {@link #copyPrefix}, for a key that starts with its slot. */
  private static void writePrefix(
      byte[] key, int keyOffset, int keyLength, byte[] target, int offset) {
    copyPrefix(key, keyOffset + Short.BYTES, keyLength - Short.BYTES, target, offset);
  }

  /** Zeros keep the order of short keys, although different ones may get equal prefixes. */
  private static void copyPrefix(
      byte[] key, int keyOffset, int keyLength, byte[] target, int offset) {
    int length = Math.clamp(keyLength, 0, PREFIX_BYTES);
    System.arraycopy(key, keyOffset, target, offset, length);
    Arrays.fill(target, offset + length, offset + PREFIX_BYTES, (byte) 0);
  }

  private static long createPosition(int slot, int index) {
    return (long) slot << Integer.SIZE | index;
  }

  private static int getOffset(long position) {
    return (int) position * ELEMENT_BYTES;
  }

  private static int getSlot(long position) {
    return (int) (position >> Integer.SIZE);
  }

  private static int getSlot(byte[] key, int offset) {
    return Byte.toUnsignedInt(key[offset]) << Byte.SIZE | Byte.toUnsignedInt(key[offset + 1]);
  }
}

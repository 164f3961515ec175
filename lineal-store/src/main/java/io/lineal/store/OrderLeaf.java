package io.lineal.store;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * The IDs of the entries in one interval of a slot's keys. It sorts them only when the order is
 * needed, so adding or removing an entry reads no other entry's key.
 */
final class OrderLeaf {
  static final int MAX_SIZE = 128;

  private final byte[] afterKey;
  private int[] ids = new int[0];
  private int size;
  private boolean sorted = true;

  private record KeyedId(byte[] key, int id) {}

  OrderLeaf(byte[] afterKey) {
    this.afterKey = afterKey;
  }

  /** Returns the exclusive lower bound of this leaf's keys. */
  byte[] getAfterKey() {
    return afterKey;
  }

  int getSize() {
    return size;
  }

  int getId(int index) {
    return ids[index];
  }

  boolean isSorted() {
    return sorted;
  }

  void add(int id) {
    if (size == ids.length) {
      ids = Arrays.copyOf(ids, Math.min(2 * size + 2, MAX_SIZE));
    }
    ids[size++] = id;
    sorted = size == 1;
  }

  void remove(int id) {
    int index = 0;
    while (ids[index] != id) {
      index++;
    }
    size--;
    System.arraycopy(ids, index + 1, ids, index, size - index);
  }

  void addAll(OrderLeaf other) {
    for (int index = 0; index < other.size; index++) {
      add(other.ids[index]);
    }
  }

  boolean containsAny(IntPredicate selector) {
    for (int index = 0; index < size; index++) {
      if (selector.test(ids[index])) {
        return true;
      }
    }
    return false;
  }

  void sort(IntFunction<byte[]> keyReader) {
    KeyedId[] entries = new KeyedId[size];
    Arrays.setAll(entries, index -> new KeyedId(keyReader.apply(ids[index]), ids[index]));
    Arrays.sort(entries, (left, right) -> Arrays.compareUnsigned(left.key, right.key));
    for (int index = 0; index < size; index++) {
      ids[index] = entries[index].id;
    }
    sorted = true;
  }

  /** Moves the greater half of the entries to a new leaf and returns it. */
  OrderLeaf split(IntFunction<byte[]> keyReader) {
    sort(keyReader);
    int lowerSize = size / 2;
    OrderLeaf upper = new OrderLeaf(keyReader.apply(ids[lowerSize - 1]));
    upper.ids = Arrays.copyOfRange(ids, lowerSize, size);
    upper.size = size - lowerSize;
    size = lowerSize;
    return upper;
  }

  /** Returns the index of the first key greater than {@code key}. The leaf must be sorted. */
  int findIndexAfter(byte[] key, IntFunction<byte[]> keyReader) {
    if (Arrays.compareUnsigned(key, afterKey) <= 0) {
      return 0;
    }
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(keyReader.apply(ids[middle]), key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

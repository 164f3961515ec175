package io.lineal.bench.verify;

import io.lineal.bench.workload.KeyOwnership;
import io.lineal.bench.workload.KeySpace;
import java.util.Arrays;

/** The IDs of the new keys that this generator has inserted, in increasing order. Thread-safe. */
final class InsertedKeys {
  private final KeyOwnership ownership;
  private final long[] keyIds;
  private long nextKeyId = KeySpace.FIRST_INSERT_ID;
  private volatile int count;

  InsertedKeys(KeyOwnership ownership, int capacity) {
    this.ownership = ownership;
    keyIds = new long[capacity];
  }

  /** Excludes the ID of a key that an earlier run inserted, and all lower ones. */
  synchronized void reserveKeyId(long keyId) {
    nextKeyId = Math.max(nextKeyId, keyId + 1);
  }

  synchronized long allocateKeyId() {
    while (!ownership.ownsKey(nextKeyId)) {
      nextKeyId++;
    }
    int index = count;
    keyIds[index] = nextKeyId;
    count = index + 1;
    return nextKeyId++;
  }

  /** Returns a negative number if this run did not insert the key. */
  int findIndex(long keyId) {
    return Arrays.binarySearch(keyIds, 0, count, keyId);
  }

  long getKeyId(int index) {
    return keyIds[index];
  }

  synchronized long getNextKeyId() {
    return nextKeyId;
  }

  int getCount() {
    return count;
  }
}

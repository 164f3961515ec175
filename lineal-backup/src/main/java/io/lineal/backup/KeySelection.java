package io.lineal.backup;

import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import java.util.Arrays;
import java.util.List;

/** One key, or all keys that start with it. */
public record KeySelection(Key key, boolean isPrefix) {
  boolean containsKey(Key candidate) {
    byte[] bytes = key.getBytes();
    int mismatchIndex = Arrays.mismatch(bytes, candidate.getBytes());
    return mismatchIndex < 0 || (isPrefix && mismatchIndex == bytes.length);
  }

  /** Returns the partitions that can have a selected key. */
  List<Integer> listPartitions(int partitionCount) {
    return isPrefix
        ? BackupPart.listPartitions(0, 1, partitionCount)
        : List.of(Slots.getPartition(key.getSlot(), partitionCount));
  }
}

package io.lineal.store.log;

import java.util.ArrayDeque;
import java.util.Deque;

/** The write buffers of all stores of one thread. Only for that thread. */
final class WriteBuffers {
  /** Arrays from 256 KiB up get pages of their own from ZGC, which can pause the process. */
  static final int BUFFER_BYTES = 252 << 10;

  private static final long MAX_SUBMITTED_BYTES = 32 << 20;
  private static final int MAX_SPARE_COUNT = 8;

  private final Deque<byte[]> spareArrays = new ArrayDeque<>();
  private long submittedBytes;

  /** Returns true if the stores together have too many writes that the disk has not completed. */
  boolean isFull() {
    return submittedBytes >= MAX_SUBMITTED_BYTES;
  }

  void addSubmittedBytes(long byteCount) {
    submittedBytes += byteCount;
  }

  /** Returns an array whose contents are arbitrary. */
  byte[] acquireArray(int length) {
    return length == BUFFER_BYTES && !spareArrays.isEmpty() ? spareArrays.pop() : new byte[length];
  }

  void releaseArray(byte[] bytes) {
    if (bytes.length == BUFFER_BYTES && spareArrays.size() < MAX_SPARE_COUNT) {
      spareArrays.push(bytes);
    }
  }
}

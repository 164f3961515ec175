package io.lineal.frontend.net;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Bounds the age of the input of a socket that is never emptied. Its receive buffer is finite, so
 * the bytes beyond what that could hold at some time arrived after that time.
 */
final class BacklogBound {
  private static final long MARK_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MAX_MARK_COUNT = 256;

  /** At {@code nanos}, the host had none of the bytes from {@code offset} on. */
  private record Mark(long nanos, long offset) {}

  private final Deque<Mark> marks = new ArrayDeque<>();
  private long readBytes;

  /** Returns {@code earliestNanos}, or a later time before which the next byte had not arrived. */
  long raiseEarliestTime(long earliestNanos) {
    long resultNanos = earliestNanos;
    while (!marks.isEmpty()
        && (marks.getFirst().offset <= readBytes || marks.getFirst().nanos - resultNanos <= 0)) {
      resultNanos += Math.max(marks.removeFirst().nanos - resultNanos, 0);
    }
    return resultNanos;
  }

  void countBytes(int byteCount) {
    readBytes += byteCount;
  }

  /** Notes that the socket holds at most {@code capacityBytes} at {@code nowNanos}. */
  void addMark(long nowNanos, LongSupplier capacityBytes) {
    if (marks.isEmpty()
        || (marks.size() < MAX_MARK_COUNT
            && nowNanos - marks.getLast().nanos >= MARK_INTERVAL_NANOS)) {
      marks.add(new Mark(nowNanos, readBytes + capacityBytes.getAsLong()));
    }
  }
}

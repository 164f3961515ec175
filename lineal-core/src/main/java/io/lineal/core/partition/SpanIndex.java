package io.lineal.core.partition;

import java.util.Arrays;

/**
 * A queue of spans of a {@link ByteRing}. Each span holds a range of consecutive numbers, either
 * positions or sequences, and both the numbers and the offsets increase along the queue.
 */
final class SpanIndex {
  static final long NOT_FOUND = -1;

  private static final int FIRST_NUMBER = 0;
  private static final int LAST_NUMBER = 1;
  private static final int START_OFFSET = 2;
  private static final int END_OFFSET = 3;
  private static final int SPAN_LENGTH = 4;

  /** A longer table shrinks once a partition that was busy has given its history up. */
  private static final int MAX_SPARSE_LENGTH = 256 * SPAN_LENGTH;

  private long[] spans = new long[16 * SPAN_LENGTH];
  private long oldest;
  private long next;

  int size() {
    return (int) (next - oldest);
  }

  void add(long number, long startOffset, long endOffset) {
    if (size() * SPAN_LENGTH == spans.length) {
      growTable();
    }
    spans[getIndex(next) + FIRST_NUMBER] = number;
    spans[getIndex(next) + START_OFFSET] = startOffset;
    extendLast(next++, number, endOffset);
  }

  /** Adds {@code number} to the last span if its bytes follow that span's, else as a new span. */
  void addOrExtend(long number, long startOffset, long endOffset) {
    if (size() > 0 && getEndOffset(next - 1) == startOffset) {
      extendLast(next - 1, number, endOffset);
    } else {
      add(number, startOffset, endOffset);
    }
  }

  void removeBefore(long offset) {
    while (oldest < next && getStartOffset(oldest) < offset) {
      oldest++;
    }
    if (spans.length > MAX_SPARSE_LENGTH && size() * SPAN_LENGTH < spans.length / 4) {
      shrinkTable();
    }
  }

  /**
   * Returns the span that holds {@code number}, searching from the newest, or {@link #NOT_FOUND}.
   */
  long find(long number) {
    long high = next;
    long low = next - 1;
    for (long step = 1; low > oldest && getFirstNumber(low) > number; step *= 2) {
      high = low;
      low = Math.max(low - step, oldest);
    }
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (getFirstNumber(middle) > number) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return holds(low, number) ? low : NOT_FOUND;
  }

  boolean holds(long span, long number) {
    return span >= oldest
        && span < next
        && getFirstNumber(span) <= number
        && number <= getLastNumber(span);
  }

  long getLastNumber(long span) {
    return spans[getIndex(span) + LAST_NUMBER];
  }

  long getStartOffset(long span) {
    return spans[getIndex(span) + START_OFFSET];
  }

  long getEndOffset(long span) {
    return spans[getIndex(span) + END_OFFSET];
  }

  private long getFirstNumber(long span) {
    return spans[getIndex(span) + FIRST_NUMBER];
  }

  private void extendLast(long span, long lastNumber, long endOffset) {
    spans[getIndex(span) + LAST_NUMBER] = lastNumber;
    spans[getIndex(span) + END_OFFSET] = endOffset;
  }

  /** Repeating the array keeps every span at its index modulo the new length. */
  private void growTable() {
    long[] doubled = Arrays.copyOf(spans, 2 * spans.length);
    System.arraycopy(spans, 0, doubled, spans.length, spans.length);
    spans = doubled;
  }

  private void shrinkTable() {
    long[] halved = new long[spans.length / 2];
    for (long span = oldest; span < next; span++) {
      System.arraycopy(
          spans, getIndex(span), halved, getIndex(span) & (halved.length - 1), SPAN_LENGTH);
    }
    spans = halved;
  }

  private int getIndex(long span) {
    return (int) (span * SPAN_LENGTH) & (spans.length - 1);
  }
}

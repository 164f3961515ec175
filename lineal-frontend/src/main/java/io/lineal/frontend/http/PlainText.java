package io.lineal.frontend.http;

import io.lineal.protocol.Bytes;

/**
 * Recognizes bytes that are a JSON string as they are: ASCII without control characters, quotes and
 * backslashes. Decoding and encoding them was a fifth of a read (journal/frontend-read-path.md).
 */
final class PlainText {
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private PlainText() {}

  static boolean isPlain(byte[] bytes) {
    return isPlain(bytes, 0, bytes.length);
  }

  static boolean isPlain(byte[] bytes, int offset, int length) {
    int end = offset + length;
    int index = offset;
    long flags = 0;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      flags |= flagSpecialBytes(Bytes.getLong(bytes, index));
    }
    for (; index < end; index++) {
      flags |= flagSpecialBytes((bytes[index] & 0xff) * ONES);
    }
    return (flags & HIGH_BITS) == 0;
  }

  /**
   * A subtraction borrows, and so sets a high bit, only if some ASCII byte is below its operand.
   * Flipping bit 1 turns the quote into the value just above the control characters.
   */
  private static long flagSpecialBytes(long word) {
    return word | ((word ^ 2 * ONES) - (' ' + 1) * ONES) | ((word ^ '\\' * ONES) - ONES);
  }
}

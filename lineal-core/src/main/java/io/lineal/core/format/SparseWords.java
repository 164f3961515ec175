package io.lineal.core.format;

import io.lineal.protocol.Bytes;

/** Encodes a little-endian word as a mask of its bytes that are not zero, and those bytes. */
final class SparseWords {
  static final int MAX_WORD_BYTES = 1 + Long.BYTES;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  private SparseWords() {}

  /** Returns the offset after the word. {@code output} needs room for {@link #MAX_WORD_BYTES}. */
  static int writeWord(long word, byte[] output, int offset) {
    long bits = word | word >>> 4;
    bits |= bits >>> 2;
    long nonzeroBytes = (bits | bits >>> 1) & LOW_BITS;
    output[offset] = (byte) Long.compress(nonzeroBytes, LOW_BITS);
    Bytes.putLong(output, offset + 1, Long.compress(word, nonzeroBytes * 0xff));
    return offset + 1 + Long.bitCount(nonzeroBytes);
  }

  static long readWord(byte[] input, int offset) {
    int byteMask = Byte.toUnsignedInt(input[offset]);
    return Long.expand(
        Bytes.getPartialLong(input, offset + 1, Integer.bitCount(byteMask)),
        Long.expand(byteMask, LOW_BITS) * 0xff);
  }

  /** Returns the length of the encoded word at {@code offset}. */
  static int getLength(byte[] input, int offset) {
    return 1 + Integer.bitCount(Byte.toUnsignedInt(input[offset]));
  }
}

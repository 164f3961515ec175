package io.lineal.core.format;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Converts {@link Change}s to and from their <i>packed</i> encoding, which is stored and sent. It
 * is a series of independent blocks, so two packed runs can be concatenated. A master packs its
 * mutations once, and other sites log those bytes (journal/write-path.md).
 *
 * <pre>
 * block = i32 unpacked length, i32 body length, i32 header length, i32 compressed length,
 *         the packed headers of the changes, then all their bodies as one LZ4 block
 * </pre>
 *
 * <p>A change's header is eight little-endian words: its first 40 bytes, and its record's first 24.
 * The other bytes are its body. Each word is XORed with a prediction, which is mostly the same word
 * of the block's previous change. A packed header is a mask of the words that are then not zero,
 * and those as {@link SparseWords}. If anything lies between the key and the record, its i32 length
 * follows. A change without a record has only the first word.
 */
final class ChangePacker {
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private static final int BLOCK_HEADER_BYTES = 4 * Integer.BYTES;

  // The indexes of words.
  private static final int AFTER_SEQUENCE = 1;
  private static final int FIRST_RECORD_WORD = Change.HEADER_BYTES / Long.BYTES;
  private static final int SEQUENCE = FIRST_RECORD_WORD + 1;
  private static final int WORD_COUNT = FIRST_RECORD_WORD + RecordFormat.HEADER_BYTES / Long.BYTES;

  private static final int MAX_PACKED_HEADER_BYTES =
      1 + WORD_COUNT * SparseWords.MAX_WORD_BYTES + Integer.BYTES;

  /** LZ4 expands its input by at most this factor. A header expands by less. */
  private static final int MAX_EXPANSION = 255;

  private ChangePacker() {}

  /** Returns one block with the changes of {@code run}, which must be well-formed. */
  static byte[] pack(ChangeRun run) {
    byte[] changes = run.changes();
    // The bodies are gathered at the end of the array, beyond the longest block.
    int bodiesOffset =
        BLOCK_HEADER_BYTES
            + run.countChanges() * MAX_PACKED_HEADER_BYTES
            + COMPRESSOR.maxCompressedLength(changes.length);
    byte[] buffer = new byte[bodiesOffset + changes.length];
    long[] words = new long[WORD_COUNT];
    int headersEnd = BLOCK_HEADER_BYTES;
    int bodiesEnd = bodiesOffset;
    for (ChangeReader reader = run.readChanges(); reader.hasNext(); ) {
      Change change = reader.next();
      headersEnd = packHeader(change, words, buffer, headersEnd);
      bodiesEnd = copyBody(change, buffer, bodiesEnd);
    }
    int bodyBytes = bodiesEnd - bodiesOffset;
    int compressedBytes =
        COMPRESSOR.compress(
            buffer, bodiesOffset, bodyBytes, buffer, headersEnd, bodiesOffset - headersEnd);
    return new ByteSink(headersEnd + compressedBytes)
        .putInt(changes.length)
        .putInt(bodyBytes)
        .putInt(headersEnd - BLOCK_HEADER_BYTES)
        .putInt(compressedBytes)
        .put(buffer, BLOCK_HEADER_BYTES, headersEnd - BLOCK_HEADER_BYTES + compressedBytes)
        .finish();
  }

  /** Returns the offset after the packed header. {@code words} holds the predictions. */
  private static int packHeader(Change change, long[] words, byte[] output, int outputOffset) {
    byte[] bytes = change.bytes();
    int wordCount = change.hasRecord() ? WORD_COUNT : 1;
    int recordOffset = change.hasRecord() ? change.getRecordOffset() : 0;
    int wordMask = 0;
    int position = outputOffset + 1;
    for (int index = 0; index < wordCount; index++) {
      long word = Bytes.getLong(bytes, getWordOffset(index, change.offset(), recordOffset));
      if (index == AFTER_SEQUENCE) {
        word ^= change.getSequence();
      }
      long difference = word ^ words[index];
      words[index] = predictWord(index, word);
      if (difference != 0) {
        wordMask |= 1 << index;
        position = SparseWords.writeWord(difference, output, position);
      }
    }
    output[outputOffset] = (byte) wordMask;
    if (change.hasRecord() && change.hasExtension()) {
      int keyEnd = change.offset() + Change.HEADER_BYTES + change.getKeyLength();
      Bytes.putInt(output, position, recordOffset - keyEnd);
      position += Integer.BYTES;
    }
    return position;
  }

  private static int getWordOffset(int index, int changeOffset, int recordOffset) {
    return index < FIRST_RECORD_WORD
        ? changeOffset + index * Long.BYTES
        : recordOffset + (index - FIRST_RECORD_WORD) * Long.BYTES;
  }

  /** The word of the predecessor's sequence is XORed with the change's own sequence instead. */
  private static long predictWord(int index, long previous) {
    return index == SEQUENCE ? previous + 1 : index == AFTER_SEQUENCE ? 0 : previous;
  }

  private static int copyBody(Change change, byte[] output, int outputOffset) {
    int start = change.offset() + Long.BYTES;
    int position = outputOffset;
    if (change.hasRecord()) {
      int keyOffset = change.offset() + Change.HEADER_BYTES;
      int recordOffset = change.getRecordOffset();
      System.arraycopy(change.bytes(), keyOffset, output, position, recordOffset - keyOffset);
      position += recordOffset - keyOffset;
      start = recordOffset + RecordFormat.HEADER_BYTES;
    }
    System.arraycopy(change.bytes(), start, output, position, change.getEndOffset() - start);
    return position + change.getEndOffset() - start;
  }

  /**
   * Returns the changes of the blocks from {@code offset} to the end of {@code packed}, after
   * {@code reservedBytes} unset bytes. It checks their lengths, but not their contents.
   *
   * @throws RuntimeException if a block is malformed, or the result would exceed {@code maxBytes}
   */
  static byte[] unpack(byte[] packed, int offset, int reservedBytes, int maxBytes) {
    int length = reservedBytes;
    for (int start = offset; start < packed.length; ) {
      Block block = Block.read(packed, start, maxBytes - length);
      length += block.unpackedBytes();
      start = block.getEndOffset();
    }
    byte[] output = new byte[length];
    int outputOffset = reservedBytes;
    for (int start = offset; start < packed.length; ) {
      Block block = Block.read(packed, start, maxBytes);
      unpackBlock(packed, block, output, outputOffset);
      outputOffset += block.unpackedBytes();
      start = block.getEndOffset();
    }
    return output;
  }

  private record Block(
      int unpackedBytes, int bodyBytes, int headersOffset, int headersEnd, int compressedBytes) {
    static Block read(byte[] packed, int offset, int maxUnpackedBytes) {
      int unpackedBytes = Bytes.getInt(packed, offset);
      int bodyBytes = Bytes.getInt(packed, offset + Integer.BYTES);
      int headerBytes = Bytes.getInt(packed, offset + 2 * Integer.BYTES);
      int compressedBytes = Bytes.getInt(packed, offset + 3 * Integer.BYTES);
      int remainingBytes = packed.length - offset - BLOCK_HEADER_BYTES;
      Limits.checkRange("a block's header length", headerBytes, 0, remainingBytes);
      Limits.checkRange(
          "a block's compressed length", compressedBytes, 0, remainingBytes - headerBytes);
      Limits.checkRange(
          "a block's unpacked length",
          unpackedBytes,
          0,
          Math.min(maxUnpackedBytes, (long) MAX_EXPANSION * (headerBytes + compressedBytes)));
      Limits.checkRange("a block's body length", bodyBytes, 0, unpackedBytes);
      int headersOffset = offset + BLOCK_HEADER_BYTES;
      return new Block(
          unpackedBytes, bodyBytes, headersOffset, headersOffset + headerBytes, compressedBytes);
    }

    int getEndOffset() {
      return headersEnd + compressedBytes;
    }
  }

  /** Decompresses the bodies to the end of the block's output, and moves each behind its header. */
  private static void unpackBlock(byte[] packed, Block block, byte[] output, int outputOffset) {
    int endOffset = outputOffset + block.unpackedBytes();
    int bodyOffset = endOffset - block.bodyBytes();
    int bodyBytes =
        DECOMPRESSOR.decompress(
            packed,
            block.headersEnd(),
            block.compressedBytes(),
            output,
            bodyOffset,
            block.bodyBytes());
    long[] words = new long[WORD_COUNT];
    int position = block.headersOffset();
    int offset = outputOffset;
    while (position < block.headersEnd()) {
      words[AFTER_SEQUENCE] = 0;
      int wordMask = Byte.toUnsignedInt(packed[position++]);
      for (; wordMask != 0; wordMask &= wordMask - 1) {
        words[Integer.numberOfTrailingZeros(wordMask)] ^= SparseWords.readWord(packed, position);
        position += SparseWords.getLength(packed, position);
      }
      requireValid(bodyOffset - offset >= Long.BYTES);
      Bytes.putLong(output, offset, words[0]);
      Change change = new Change(output, offset);
      int start = offset + Long.BYTES;
      if (change.hasRecord()) {
        requireValid(bodyOffset - offset >= WORD_COUNT * Long.BYTES);
        words[AFTER_SEQUENCE] ^= words[SEQUENCE];
        putWords(words, 1, FIRST_RECORD_WORD, output, start);
        int prefixBytes = change.getKeyLength();
        if (change.hasExtension()) {
          prefixBytes += Bytes.getInt(packed, position);
          position += Integer.BYTES;
        }
        requireValid(prefixBytes >= 0 && prefixBytes <= endOffset - bodyOffset);
        System.arraycopy(output, bodyOffset, output, offset + Change.HEADER_BYTES, prefixBytes);
        bodyOffset += prefixBytes;
        int recordOffset = offset + Change.HEADER_BYTES + prefixBytes;
        putWords(words, FIRST_RECORD_WORD, WORD_COUNT, output, recordOffset);
        words[SEQUENCE]++;
        start = recordOffset + RecordFormat.HEADER_BYTES;
      }
      long restBytes = (long) offset + change.getLength() - start;
      requireValid(restBytes >= 0 && restBytes <= endOffset - bodyOffset);
      System.arraycopy(output, bodyOffset, output, start, (int) restBytes);
      bodyOffset += (int) restBytes;
      offset = start + (int) restBytes;
    }
    requireValid(
        bodyBytes == block.bodyBytes() && position == block.headersEnd() && offset == endOffset);
  }

  private static void putWords(long[] words, int from, int to, byte[] output, int offset) {
    for (int index = from; index < to; index++) {
      Bytes.putLong(output, offset + (index - from) * Long.BYTES, words[index]);
    }
  }

  private static void requireValid(boolean condition) {
    if (!condition) {
      throw new IllegalArgumentException("the lengths in a packed block do not match");
    }
  }
}

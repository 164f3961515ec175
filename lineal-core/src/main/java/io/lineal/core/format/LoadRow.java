package io.lineal.core.format;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Encodes and decodes the rows of a {@link LoadBatch}. A row is a u16 key length, an i32 record
 * length, an i32 body length, the key and the body. The body is the record, as one LZ4 block if
 * that is shorter, and stores write it as it is. An instance holds the last row that it has read.
 */
public final class LoadRow {
  private static final int HEADER_BYTES = 10;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private byte[] record = new byte[RecordFormat.HEADER_BYTES];
  private int recordLength;
  private int bodyOffset;
  private int bodyLength;

  /** L2: a lower row number has a higher sequence, so it wins wherever records are merged. */
  public static long toSequence(long rowNumber) {
    return LoadPart.ROW_NUMBER_COUNT - rowNumber;
  }

  public static long toRowNumber(long sequence) {
    return LoadPart.ROW_NUMBER_COUNT - sequence;
  }

  /** Returns the row of a whole {@link RecordFormat} record. Thread-safe. */
  public static byte[] encode(Key key, byte[] record) {
    byte[] keyBytes = key.getBytes();
    int bodyOffset = HEADER_BYTES + keyBytes.length;
    byte[] row = new byte[bodyOffset + COMPRESSOR.maxCompressedLength(record.length)];
    int bodyLength = COMPRESSOR.compress(record, 0, record.length, row, bodyOffset);
    if (bodyLength >= record.length) {
      bodyLength = record.length;
      System.arraycopy(record, 0, row, bodyOffset, bodyLength);
    }
    Bytes.putShort(row, 0, keyBytes.length);
    Bytes.putInt(row, Short.BYTES, record.length);
    Bytes.putInt(row, Short.BYTES + Integer.BYTES, bodyLength);
    System.arraycopy(keyBytes, 0, row, HEADER_BYTES, keyBytes.length);
    return Arrays.copyOf(row, bodyOffset + bodyLength);
  }

  /**
   * Decodes the row at {@code offset}, checks it down to its fields (N6), and returns its key.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public Key read(byte[] bytes, int offset) {
    Limits.checkRange("the offset of a row", offset, 0, bytes.length - HEADER_BYTES);
    int keyLength = Bytes.getUnsignedShort(bytes, offset);
    recordLength = Bytes.getInt(bytes, offset + Short.BYTES);
    bodyLength = Bytes.getInt(bytes, offset + Short.BYTES + Integer.BYTES);
    bodyOffset = offset + HEADER_BYTES + keyLength;
    Limits.checkRange("the length of a key", keyLength, 1, Limits.MAX_KEY_BYTES);
    Limits.checkRange(
        "the length of a record", recordLength, RecordFormat.HEADER_BYTES, RecordFormat.MAX_BYTES);
    Limits.checkRange(
        "the length of a body", bodyLength, 1, Math.min(recordLength, bytes.length - bodyOffset));
    if (record.length < recordLength) {
      record = new byte[Math.min(2 * recordLength, RecordFormat.MAX_BYTES)];
    }
    decodeBody(bytes);
    checkRecord();
    return Key.copyOf(bytes, offset + HEADER_BYTES, keyLength);
  }

  private void decodeBody(byte[] bytes) {
    if (bodyLength == recordLength) {
      System.arraycopy(bytes, bodyOffset, record, 0, bodyLength);
      return;
    }
    try {
      int length = DECOMPRESSOR.decompress(bytes, bodyOffset, bodyLength, record, 0, recordLength);
      Limits.checkRange("the decompressed length", length, recordLength, recordLength);
    } catch (LZ4Exception e) {
      throw new IllegalArgumentException("the body of a row is not an LZ4 block", e);
    }
  }

  private void checkRecord() {
    boolean hasFields = recordLength > RecordFormat.HEADER_BYTES;
    boolean hasExpiry = RecordFormat.hasExpiry(record, 0);
    if (RecordFormat.isPresent(record, 0) != hasFields
        || (hasExpiry && !hasFields)
        || RecordFormat.isDamaged(record, 0)
        || RecordFormat.isExpiredReply(record)) {
      throw new IllegalArgumentException("the flags of a row do not match its length");
    }
    if (hasFields) {
      int expiryBytes = hasExpiry ? RecordFormat.EXPIRY_BYTES : 0;
      FieldsFormat.validate(
          record,
          RecordFormat.HEADER_BYTES,
          recordLength - RecordFormat.HEADER_BYTES - expiryBytes,
          /* allowRemovals= */ false);
    }
    if (hasExpiry) {
      long expiryMillis = RecordFormat.getExpiryMillis(record, 0);
      Limits.checkRange("an expiry time", expiryMillis, 1, ExpiryChange.MAX_EXPIRY_MILLIS);
    }
  }

  /** Returns an array that starts with the record. The next {@link #read} overwrites it. */
  public byte[] getRecord() {
    return record;
  }

  public int getRecordLength() {
    return recordLength;
  }

  public int getBodyOffset() {
    return bodyOffset;
  }

  public int getBodyLength() {
    return bodyLength;
  }

  /** Returns the offset of the next row. */
  public int getEndOffset() {
    return bodyOffset + bodyLength;
  }
}

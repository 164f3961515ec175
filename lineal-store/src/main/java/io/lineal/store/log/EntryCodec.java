package io.lineal.store.log;

import io.lineal.encryption.DataKey;
import io.lineal.encryption.Decryptor;
import io.lineal.encryption.Encryptor;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The entries of a segment. Not thread-safe.
 *
 * <pre>
 * offset  0  u32  CRC-32C of the rest, XOR the segment's salt, XOR the entry's offset
 *         4  i32  entry length
 *         8  i32  record length; 0 for a removal
 *        12  u16  key length, plus 0x8000 for a delta
 *        14  the key, then the body
 * </pre>
 *
 * <p>The body of a record or delta is LZ4 if that is shorter. A removal's is an i64 ordinal above
 * those of all segments that have the key's record.
 *
 * <p>In an encrypted segment, the bytes from offset 8 on are ciphertext, and a tag follows them,
 * which the checksum covers and the length omits. The nonce is the segment's ordinal and the
 * entry's offset.
 */
final class EntryCodec {
  private static final int LENGTH = 4;
  private static final int RECORD_LENGTH = 8;
  private static final int KEY_LENGTH = 12;
  private static final int HEADER_BYTES = 14;
  private static final int DELTA_FLAG = 0x8000;
  private static final int MIN_COMPRESSED_RECORD_BYTES = 64;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  static final int MAX_BYTES = getMaxLength(Limits.MAX_KEY_BYTES, RecordFormat.MAX_BYTES);

  private final CRC32C checksum = new CRC32C();
  private final Decryptor decryptor = new Decryptor();
  private byte[] record = new byte[RecordFormat.HEADER_BYTES];

  /** Returns the room that encoding needs. */
  static int getMaxLength(int keyLength, int recordLength) {
    return HEADER_BYTES + keyLength + COMPRESSOR.maxCompressedLength(recordLength);
  }

  /** Encodes an entry without its checksum. */
  static void encodeRecord(Key key, byte[] record, int recordLength, byte[] target, int offset) {
    int bodyLength = compress(record, 0, recordLength, target, getBodyOffset(key, offset));
    encodeHeader(key, recordLength, bodyLength, target, offset);
  }

  /** Writes the body of a record or delta, and returns its length. */
  static int compress(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    int bodyLength =
        length < MIN_COMPRESSED_RECORD_BYTES
            ? length
            : COMPRESSOR.compress(source, offset, length, target, targetOffset);
    if (bodyLength >= length) {
      System.arraycopy(source, offset, target, targetOffset, length);
    }
    return Math.min(bodyLength, length);
  }

  /** Reverses {@link #compress}, to the first {@code length} of {@code target}. */
  static void decompress(byte[] source, int offset, int bodyLength, byte[] target, int length) {
    if (bodyLength == length) {
      System.arraycopy(source, offset, target, 0, length);
    } else {
      DECOMPRESSOR.decompress(source, offset, bodyLength, target, 0);
    }
  }

  /** Makes an encoded record a delta. */
  static void markDelta(byte[] bytes, int offset) {
    Bytes.putShort(bytes, offset + KEY_LENGTH, getKeyLength(bytes, offset) | DELTA_FLAG);
  }

  static boolean isDelta(byte[] bytes, int offset) {
    return (Bytes.getUnsignedShort(bytes, offset + KEY_LENGTH) & DELTA_FLAG) != 0;
  }

  /** Like {@link #encodeRecord}. */
  static void encodeRemoval(Key key, long segmentOrdinal, byte[] target, int offset) {
    Bytes.putLong(target, offset + HEADER_BYTES + key.getBytes().length, segmentOrdinal);
    encodeHeader(key, 0, Long.BYTES, target, offset);
  }

  /** Like {@link #encodeRecord}, for a body that is at {@link #getBodyOffset(Key, int)}. */
  static void encodeHeader(Key key, int recordLength, int bodyLength, byte[] target, int offset) {
    byte[] keyBytes = key.getBytes();
    int length = HEADER_BYTES + keyBytes.length + bodyLength;
    Bytes.putInt(target, offset + LENGTH, length);
    Bytes.putInt(target, offset + RECORD_LENGTH, recordLength);
    Bytes.putShort(target, offset + KEY_LENGTH, keyBytes.length);
    System.arraycopy(keyBytes, 0, target, offset + HEADER_BYTES, keyBytes.length);
  }

  static void encryptEntry(
      byte[] bytes, int offset, Encryptor encryptor, Segment segment, int fileOffset) {
    int length = getLength(bytes, offset) - RECORD_LENGTH;
    encryptor.encrypt(segment.ordinal, fileOffset, bytes, offset + RECORD_LENGTH, length);
  }

  /** Completes the entry at {@code offset} for the location {@code fileOffset} of a segment. */
  void putChecksum(byte[] bytes, int offset, Segment segment, int fileOffset) {
    Bytes.putInt(bytes, offset, computeChecksum(bytes, offset, segment, fileOffset));
  }

  /**
   * Returns true if the bytes from {@code offset} up to {@code end} start with an intact entry. It
   * decrypts that in place, so it must be called once before the entry is read.
   */
  boolean tryOpenEntry(byte[] bytes, int offset, int end, Segment segment, int fileOffset) {
    return end - offset > HEADER_BYTES
        && getLength(bytes, offset) > HEADER_BYTES
        && getLength(bytes, offset) <= end - offset - segment.getTagLength()
        && Bytes.getInt(bytes, offset) == computeChecksum(bytes, offset, segment, fileOffset)
        && tryDecryptEntry(bytes, offset, segment, fileOffset);
  }

  private boolean tryDecryptEntry(byte[] bytes, int offset, Segment segment, int fileOffset) {
    DataKey key = segment.key;
    int length = getLength(bytes, offset) - RECORD_LENGTH;
    return key == null
        || decryptor.tryDecrypt(
            key, segment.ordinal, fileOffset, bytes, offset + RECORD_LENGTH, length);
  }

  /** Returns the length of an entry in {@code segment}, with its tag. */
  static int getStoredLength(byte[] bytes, int offset, Segment segment) {
    return getLength(bytes, offset) + segment.getTagLength();
  }

  static int getLength(byte[] bytes, int offset) {
    return Bytes.getInt(bytes, offset + LENGTH);
  }

  static int getRecordLength(byte[] bytes, int offset) {
    return Bytes.getInt(bytes, offset + RECORD_LENGTH);
  }

  static Key getKey(byte[] bytes, int offset) {
    return Key.copyOf(bytes, offset + HEADER_BYTES, getKeyLength(bytes, offset));
  }

  /** Returns true if an intact entry has the {@link RecordFormat#isDamaged} mark. */
  static boolean isMarkedDamaged(byte[] bytes, int offset) {
    return getRecordLength(bytes, offset) == RecordFormat.HEADER_BYTES
        && RecordFormat.isDamaged(bytes, getBodyOffset(bytes, offset));
  }

  /** Returns an array that starts with an intact entry's record. The next call overwrites it. */
  byte[] decodeRecord(byte[] bytes, int offset) {
    int recordLength = getRecordLength(bytes, offset);
    int body = getBodyOffset(bytes, offset);
    int bodyLength = getBodyLength(bytes, offset);
    if (record.length < recordLength) {
      record = new byte[Math.min(2 * recordLength, RecordFormat.MAX_BYTES)];
    }
    decompress(bytes, body, bodyLength, record, recordLength);
    return record;
  }

  /** Returns what the summary says of an intact entry, without a location. */
  IndexEntry describeEntry(byte[] bytes, int offset) {
    int recordLength = getRecordLength(bytes, offset);
    boolean isTombstone =
        recordLength == RecordFormat.HEADER_BYTES && !isMarkedDamaged(bytes, offset);
    return recordLength == 0
        ? IndexEntry.describeRemoval(Bytes.getLong(bytes, getBodyOffset(bytes, offset)))
        : IndexEntry.describeRecord(
            decodeRecord(bytes, offset),
            recordLength,
            isTombstone ? FieldNames.NO_FIELDS : FieldNames.UNKNOWN);
  }

  long decodeExpiryMillis(byte[] bytes, int offset) {
    return getRecordLength(bytes, offset) == 0
        ? RecordFormat.NO_EXPIRY
        : RecordFormat.getExpiryMillis(decodeRecord(bytes, offset), 0);
  }

  private int computeChecksum(byte[] bytes, int offset, Segment segment, int fileOffset) {
    checksum.reset();
    checksum.update(bytes, offset + LENGTH, getStoredLength(bytes, offset, segment) - LENGTH);
    return (int) checksum.getValue() ^ segment.salt ^ fileOffset;
  }

  private static int getKeyLength(byte[] bytes, int offset) {
    return Bytes.getUnsignedShort(bytes, offset + KEY_LENGTH) & ~DELTA_FLAG;
  }

  static int getBodyOffset(Key key, int offset) {
    return offset + HEADER_BYTES + key.getBytes().length;
  }

  static int getBodyLength(byte[] bytes, int offset) {
    return offset + getLength(bytes, offset) - getBodyOffset(bytes, offset);
  }

  static int getBodyOffset(byte[] bytes, int offset) {
    return offset + HEADER_BYTES + getKeyLength(bytes, offset);
  }
}

package io.lineal.queue;

import io.lineal.core.format.LogEntry;
import io.lineal.core.spi.PartitionLog;
import io.lineal.encryption.Decryptor;
import io.lineal.encryption.Encryptor;
import io.lineal.encryption.Keyring;
import io.lineal.protocol.FormatLevel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The body of a stored entry is {@code format:1 length:4 data}. The data is an entry that its
 * writer has {@linkplain LogEntry#pack packed}, or else LZ4 if that is shorter.
 *
 * <p>An encrypted body is a format byte, and an {@linkplain Encryptor#encryptEnvelope envelope} of
 * such a body, so queue nodes need no key. The nonce is the position and the partition.
 */
final class LedgerEntryCodec {
  private static final byte FORMAT_PLAIN = 1;
  private static final byte FORMAT_LZ4 = 2;
  private static final byte FORMAT_PACKED = 3;
  private static final byte FORMAT_ENCRYPTED = 4;
  private static final int HEADER_BYTES = 5;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private LedgerEntryCodec() {}

  static int getHighestFormat(FormatLevel level) {
    return level.select(FORMAT_LZ4, FORMAT_ENCRYPTED);
  }

  static ByteBuffer encodePacked(int entryLength, byte[] packedEntry) {
    return ByteBuffer.allocate(HEADER_BYTES + packedEntry.length)
        .put(FORMAT_PACKED)
        .putInt(entryLength)
        .put(packedEntry)
        .flip();
  }

  static ByteBuffer encode(byte[] entry) {
    byte[] stored = new byte[HEADER_BYTES + COMPRESSOR.maxCompressedLength(entry.length)];
    int bodyLength = COMPRESSOR.compress(entry, 0, entry.length, stored, HEADER_BYTES);
    byte format = FORMAT_LZ4;
    if (bodyLength >= entry.length) {
      format = FORMAT_PLAIN;
      bodyLength = entry.length;
      System.arraycopy(entry, 0, stored, HEADER_BYTES, bodyLength);
    }
    ByteBuffer.wrap(stored).put(format).putInt(entry.length);
    return ByteBuffer.wrap(stored, 0, HEADER_BYTES + bodyLength);
  }

  /** {@code body} is a result of {@link #encode} or {@link #encodePacked}. */
  @SuppressWarnings("ByteBufferBackingArray") // Those results start at index 0 of their array.
  static byte[] encrypt(ByteBuffer body, Encryptor encryptor, int partition, long position) {
    byte[] stored = encryptor.encryptEnvelope(position, partition, body.array(), body.limit(), 1);
    stored[0] = FORMAT_ENCRYPTED;
    return stored;
  }

  /** Reverses {@link #encrypt}. */
  static byte[] decrypt(
      byte[] stored, Decryptor decryptor, Keyring keyring, int partition, long position)
      throws IOException {
    String subject = describeLog(partition);
    byte[] body =
        stored.length > 0 && stored[0] == FORMAT_ENCRYPTED
            ? decryptor.tryDecryptEnvelope(keyring, subject, position, partition, stored, 1)
            : null;
    if (body == null) {
      throw new IOException("entry " + position + " of " + subject + " fails authentication");
    }
    return body;
  }

  static String describeLog(int partition) {
    return "the log of partition " + partition;
  }

  static byte[] decode(byte[] stored) throws IOException {
    int bodyLength = stored.length - HEADER_BYTES;
    int length = bodyLength < 0 ? -1 : ByteBuffer.wrap(stored).getInt(1);
    if (length >= 0 && length <= PartitionLog.MAX_ENTRY_BYTES) {
      if (stored[0] == FORMAT_PLAIN && length == bodyLength) {
        return Arrays.copyOfRange(stored, HEADER_BYTES, stored.length);
      }
      if (stored[0] == FORMAT_LZ4) {
        return decompressBody(stored, length);
      }
      if (stored[0] == FORMAT_PACKED) {
        return unpackBody(stored, length);
      }
    }
    throw new IOException("a log entry of " + stored.length + " bytes has an unknown format");
  }

  private static byte[] unpackBody(byte[] stored, int length) throws IOException {
    byte[] entry;
    try {
      entry = LogEntry.unpack(Arrays.copyOfRange(stored, HEADER_BYTES, stored.length));
    } catch (RuntimeException e) {
      throw new IOException("a log entry has a malformed packed body", e);
    }
    if (entry.length != length) {
      throw new IOException(
          "a log entry unpacks to " + entry.length + " bytes; expected " + length);
    }
    return entry;
  }

  private static byte[] decompressBody(byte[] stored, int length) throws IOException {
    byte[] entry = new byte[length];
    try {
      int bodyLength = stored.length - HEADER_BYTES;
      if (DECOMPRESSOR.decompress(stored, HEADER_BYTES, bodyLength, entry, 0) != length) {
        throw new IOException("a log entry decompresses to less than its " + length + " bytes");
      }
    } catch (LZ4Exception e) {
      throw new IOException("a log entry has a malformed LZ4 body", e);
    }
    return entry;
  }
}

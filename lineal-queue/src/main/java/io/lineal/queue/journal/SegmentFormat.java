package io.lineal.queue.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a segment file.
 *
 * <pre>
 * segment = header block, batches, seal (a batch with no records)
 * header  = checksum:4 version:4 sequence:8 salt:8 createdMillis:8
 * batch   = checksum:4 recordBytes:4 records, padded to a whole block
 * record  = checksum:4 payloadLength:4 ledgerId:8 entryId:8 payload, padded to 8 bytes
 * </pre>
 *
 * <p>A batch never shares a block with an earlier one, so a torn write cannot damage acknowledged
 * data. Checksums include a random salt that changes on each reuse of the file, so neither stale
 * bytes nor user data can pass for a batch.
 *
 * <p>{@code createdMillis} is the wall clock time at which the file was filled with zeros. It is
 * outside the checksum, and 0 in a file of 0.1.0; a wrong value only has the file replaced early.
 */
final class SegmentFormat {
  static final int SEGMENT_BYTES = 32 << 20;
  static final int BLOCK_BYTES = 4096;
  static final int RECORD_ALIGNMENT = 8;
  static final int BATCH_HEADER_BYTES = 8;

  static final int VERSION = 2;

  /** Version 1 differs only in having no trim points. */
  private static final int MIN_VERSION = 1;

  private static final int HEADER_BYTES = 24;
  private static final int RECORD_HEADER_BYTES = 24;

  /** Segments are written in the order of {@code sequence}, from 1. */
  record Header(long sequence, long salt) {
    static final Header SPARE = new Header(0, 0);
  }

  private SegmentFormat() {}

  static ByteBuffer encodeHeader(Header header, long createdMillis) {
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    block.putInt(4, VERSION).putLong(8, header.sequence()).putLong(16, header.salt());
    block.putLong(HEADER_BYTES, createdMillis);
    return block.putInt(0, computeChecksum(0, block, 0, HEADER_BYTES));
  }

  /** Returns null if the header is corrupt. */
  static @Nullable Header decodeHeader(ByteBuffer block) throws IOException {
    if (block.getInt(0) != computeChecksum(0, block, 0, HEADER_BYTES)) {
      return null;
    }
    if (block.getInt(4) < MIN_VERSION || block.getInt(4) > VERSION) {
      throw new IOException("segment format " + block.getInt(4) + " is not version " + VERSION);
    }
    return new Header(block.getLong(8), block.getLong(16));
  }

  static long decodeCreatedMillis(ByteBuffer block) {
    return block.getLong(HEADER_BYTES);
  }

  static int getRecordSize(JournalRecord record) {
    return roundUp(RECORD_HEADER_BYTES + record.payload().remaining(), RECORD_ALIGNMENT);
  }

  static int getBatchSize(int recordBytes) {
    return roundUp(BATCH_HEADER_BYTES + recordBytes, BLOCK_BYTES);
  }

  static void encodeBatchHeader(ByteBuffer batch, long salt, int recordBytes) {
    batch.putInt(4, recordBytes).putInt(0, computeChecksum(salt, batch, 0, BATCH_HEADER_BYTES));
  }

  /** Returns the total size of the batch's records, or -1 if no batch starts at {@code offset}. */
  static int decodeBatchHeader(ByteBuffer segment, int offset, long salt) {
    int recordBytes = segment.getInt(offset + 4);
    boolean valid =
        recordBytes >= 0
            && recordBytes <= segment.limit() - offset - BATCH_HEADER_BYTES
            && segment.getInt(offset) == computeChecksum(salt, segment, offset, BATCH_HEADER_BYTES);
    return valid ? recordBytes : -1;
  }

  static void encodeRecord(ByteBuffer batch, int offset, long salt, JournalRecord record) {
    ByteBuffer payload = record.payload();
    int length = payload.remaining();
    batch
        .putInt(offset + 4, length)
        .putLong(offset + 8, record.ledgerId())
        .putLong(offset + 16, record.entryId())
        .put(offset + RECORD_HEADER_BYTES, payload, payload.position(), length)
        .putInt(offset, computeChecksum(salt, batch, offset, RECORD_HEADER_BYTES + length));
  }

  /** Returns a record that shares the bytes of {@code buffer}, or null if it is corrupt. */
  static @Nullable JournalRecord decodeRecord(ByteBuffer buffer, int offset, long salt) {
    int maxLength = buffer.limit() - offset - RECORD_HEADER_BYTES;
    int length = maxLength < 0 ? -1 : buffer.getInt(offset + 4);
    if (length < 0
        || length > maxLength
        || buffer.getInt(offset)
            != computeChecksum(salt, buffer, offset, RECORD_HEADER_BYTES + length)) {
      return null;
    }
    return new JournalRecord(
        buffer.getLong(offset + 8),
        buffer.getLong(offset + 16),
        buffer.slice(offset + RECORD_HEADER_BYTES, length));
  }

  /** Covers the {@code size} bytes at {@code offset}, except the leading checksum field. */
  private static int computeChecksum(long salt, ByteBuffer buffer, int offset, int size) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, salt));
    checksum.update(buffer.slice(offset + Integer.BYTES, size - Integer.BYTES));
    return (int) checksum.getValue();
  }

  private static int roundUp(int size, int alignment) {
    return Math.ceilDiv(size, alignment) * alignment;
  }
}

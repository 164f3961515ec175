package io.lineal.store;

import io.lineal.files.DurableFiles;
import io.lineal.protocol.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file that identifies a store and holds its checkpoint metadata.
 *
 * <pre>
 * offset  0  u32  CRC-32C of the rest of the file
 *         4  i32  format version of the whole store
 *         8  i32  first slot
 *        12  i32  end slot
 *        16  i64  RocksDB sequence number that was durable when this file was written
 *        24  i64  number of range rewrites that were durable then
 *        32  u8   1 if there is metadata
 *        33  the metadata
 * </pre>
 */
record StateFile(SlotRanges ranges, RangeDatabase.Progress progress, byte @Nullable [] metadata) {
  static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 33;

  static StateFile read(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (bytes.length < 2 * Integer.BYTES || Bytes.getInt(bytes, 0) != computeChecksum(bytes)) {
      throw new CorruptStoreException(file + " has a wrong checksum", null);
    }
    ByteBuffer input = wrapAfterChecksum(bytes);
    int version = input.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          file + " has format version " + version + "; expected " + FORMAT_VERSION);
    }
    return new StateFile(
        new SlotRanges(input.getInt(), input.getInt()),
        new RangeDatabase.Progress(input.getLong(), input.getLong()),
        input.get() == 0 ? null : Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }

  void write(Path file) throws IOException {
    byte[] payload = metadata == null ? Bytes.EMPTY : metadata;
    byte[] bytes = new byte[HEADER_BYTES + payload.length];
    wrapAfterChecksum(bytes)
        .putInt(FORMAT_VERSION)
        .putInt(ranges.firstSlot())
        .putInt(ranges.endSlot())
        .putLong(progress.sequenceNumber())
        .putLong(progress.rewriteCount())
        .put((byte) (metadata == null ? 0 : 1))
        .put(payload);
    Bytes.putInt(bytes, 0, computeChecksum(bytes));
    DurableFiles.write(file, bytes);
  }

  private static ByteBuffer wrapAfterChecksum(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(Integer.BYTES);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}

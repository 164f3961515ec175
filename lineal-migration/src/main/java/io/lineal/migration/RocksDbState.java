package io.lineal.migration;

import io.lineal.core.format.SlotRange;
import io.lineal.protocol.Bytes;
import io.lineal.store.disk.CorruptStoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code state} of a version 1 store: a u32 CRC-32C of the rest, the i32 version, the two
 * i32 slots, the i64 RocksDB sequence number and the i64 count of range rewrites that were durable
 * when it was written, and a u8 1 if the checkpoint metadata follows.
 */
record RocksDbState(
    SlotRange slots, long sequenceNumber, long rewriteCount, byte @Nullable [] metadata) {
  private static final int HEADER_BYTES = 33;

  static RocksDbState read(Path directory) throws IOException {
    Path file = directory.resolve("state");
    byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : Bytes.EMPTY;
    if (bytes.length < HEADER_BYTES || Bytes.getInt(bytes, 0) != computeChecksum(bytes)) {
      throw new CorruptStoreException(file + " is missing, or has a wrong checksum", null);
    }
    ByteBuffer input =
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(2 * Integer.BYTES);
    return new RocksDbState(
        new SlotRange(input.getInt(), input.getInt()),
        input.getLong(),
        input.getLong(),
        input.get() == 0 ? null : Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}

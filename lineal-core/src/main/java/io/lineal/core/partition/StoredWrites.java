package io.lineal.core.partition;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.RecentWrite;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The recent writes in a checkpoint, by key hash. Each process seeds that hash anew, so the seed is
 * stored too. They follow the checkpoint's progress and {@link CursorHistory}, and are read from
 * the end:
 *
 * <pre>
 * per write  i64 key hash, i64 write ID, i64 version and master, i64 result (u16 before version 4),
 *            u16 remaining ms
 * then       i64 hash seed, i32 write count
 * </pre>
 */
final class StoredWrites {
  private static final int WIDE_RESULT_FORMAT_VERSION = 4;
  private static final int FOOTER_BYTES = Long.BYTES + Integer.BYTES;

  private final long hashSeed;
  private final Map<Long, List<RecentWrite>> writesByKeyHash = new HashMap<>();

  private StoredWrites(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  /** Appends writes to a checkpoint. */
  static final class Encoder {
    private final ByteSink output;
    private int writeCount;

    Encoder(byte[] progress) {
      output = new ByteSink(progress.length + FOOTER_BYTES).put(progress);
    }

    void add(long keyHash, RecentWrite write) {
      output.putLong(keyHash).putLong(write.writeId()).putLong(write.encodeVersionAndMaster());
      output.putLong(write.result()).putShort(write.remainingMillis());
      writeCount++;
    }

    byte[] finish(long hashSeed) {
      return output.putLong(hashSeed).putInt(writeCount).finish();
    }
  }

  /** Returns the offset of the first write in {@code checkpoint}. */
  static int findStartOffset(byte[] checkpoint) {
    int footerOffset = checkpoint.length - FOOTER_BYTES;
    int writeBytes = 3 * Long.BYTES + (isWide(checkpoint) ? Long.BYTES : Short.BYTES) + Short.BYTES;
    return footerOffset - Bytes.getInt(checkpoint, footerOffset + Long.BYTES) * writeBytes;
  }

  private static boolean isWide(byte[] checkpoint) {
    return checkpoint[0] >= WIDE_RESULT_FORMAT_VERSION;
  }

  static StoredWrites parse(byte[] checkpoint) {
    int footerOffset = checkpoint.length - FOOTER_BYTES;
    StoredWrites writes = new StoredWrites(Bytes.getLong(checkpoint, footerOffset));
    boolean wide = isWide(checkpoint);
    int length = footerOffset - findStartOffset(checkpoint);
    ByteBuffer input =
        ByteBuffer.wrap(checkpoint, footerOffset - length, length).order(ByteOrder.LITTLE_ENDIAN);
    while (input.hasRemaining()) {
      writes
          .writesByKeyHash
          .computeIfAbsent(input.getLong(), _ -> new ArrayList<>())
          .add(
              RecentWrite.decode(
                  input.getLong(),
                  input.getLong(),
                  wide ? input.getLong() : input.getChar(),
                  input.getChar()));
    }
    return writes;
  }

  boolean isEmpty() {
    return writesByKeyHash.isEmpty();
  }

  /** Removes and returns the writes to {@code key}. */
  List<RecentWrite> removeWrites(Key key) {
    return Objects.requireNonNullElse(writesByKeyHash.remove(key.computeHash(hashSeed)), List.of());
  }
}

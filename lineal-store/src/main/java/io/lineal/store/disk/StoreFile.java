package io.lineal.store.disk;

import java.io.IOException;

/** A file without a page cache. All methods block, and any thread may call them. */
public interface StoreFile {
  /** The offset and the length of every write are multiples of this. */
  int BLOCK_BYTES = 4096;

  /** Fills the start of {@code target}, and returns less than {@code length} at the file's end. */
  int read(long offset, byte[] target, int length) throws IOException;

  /** Writes the start of {@code source}. It is durable after the next {@link #sync}. */
  void write(long offset, byte[] source, int length) throws IOException;

  void truncate(long length) throws IOException;

  void sync() throws IOException;

  /** Releases the file. Later reads fail, also those that were requested earlier. */
  void close();

  static int alignToBlock(int length) {
    return Math.ceilDiv(length, BLOCK_BYTES) * BLOCK_BYTES;
  }
}

package io.lineal.core.partition;

import io.lineal.core.format.ByteSink;
import org.jspecify.annotations.Nullable;

/**
 * The last bytes of an endless stream, addressed by their offset in it. Its chunks are allocated on
 * first use and then reused, so the collector never copies what it retains.
 */
final class ByteRing {
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private final int chunkBytes;
  private final byte[] @Nullable [] chunks;
  private long endOffset;

  ByteRing(long capacityBytes) {
    chunkBytes = Math.clamp(capacityBytes, 1, MAX_CHUNK_BYTES);
    chunks = new byte[(int) Math.max(capacityBytes / chunkBytes, 1)][];
  }

  /** Returns the offset of the oldest byte that has not been overwritten. */
  long getStartOffset() {
    return endOffset - (long) chunkBytes * chunks.length;
  }

  long getEndOffset() {
    return endOffset;
  }

  void append(byte[] bytes) {
    int written = 0;
    while (written < bytes.length) {
      int chunkOffset = (int) (endOffset % chunkBytes);
      int length = Math.min(bytes.length - written, chunkBytes - chunkOffset);
      System.arraycopy(bytes, written, getChunk(endOffset), chunkOffset, length);
      written += length;
      endOffset += length;
    }
  }

  void copyTo(long fromOffset, long toOffset, ByteSink output) {
    long offset = fromOffset;
    while (offset < toOffset) {
      int chunkOffset = (int) (offset % chunkBytes);
      int length = (int) Math.min(toOffset - offset, chunkBytes - chunkOffset);
      output.put(getChunk(offset), chunkOffset, length);
      offset += length;
    }
  }

  private byte[] getChunk(long offset) {
    int index = (int) (offset / chunkBytes % chunks.length);
    byte[] chunk = chunks[index];
    if (chunk == null) {
      chunk = new byte[chunkBytes];
      chunks[index] = chunk;
    }
    return chunk;
  }
}

package io.lineal.core.partition;

import static io.lineal.core.partition.ChunkPool.CHUNK_BYTES;

import io.lineal.core.format.ByteSink;
import io.lineal.protocol.Bytes;

/** The last bytes of an endless stream, addressed by their offset in it, in pooled chunks. */
final class ByteRing {

  private final ChunkPool pool;
  private final long shareBytes;
  private final Runnable onShrink;

  /** By chunk number, modulo the length, which is a power of two. */
  private byte[][] chunks = {Bytes.EMPTY};

  private long firstChunkNumber;
  private int chunkCount;
  private long endOffset;
  private boolean released;

  /**
   * Adds {@code shareBytes} to {@code pool}. {@code onShrink} runs when that takes a chunk back.
   */
  ByteRing(ChunkPool pool, long shareBytes, Runnable onShrink) {
    this.pool = pool;
    this.shareBytes = shareBytes;
    this.onShrink = onShrink;
    pool.addRing(this);
  }

  long getShareBytes() {
    return shareBytes;
  }

  int getChunkCount() {
    return chunkCount;
  }

  /** Returns the offset of the oldest byte that is retained. */
  long getStartOffset() {
    return Math.max(firstChunkNumber * CHUNK_BYTES, endOffset - pool.getCapacityBytes());
  }

  long getEndOffset() {
    return endOffset;
  }

  void append(byte[] bytes) {
    int written = 0;
    while (written < bytes.length) {
      int chunkOffset = (int) (endOffset % CHUNK_BYTES);
      if (chunkOffset == 0) {
        addChunk(pool.acquireChunk(this));
      }
      int length = Math.min(bytes.length - written, CHUNK_BYTES - chunkOffset);
      System.arraycopy(bytes, written, getChunk(endOffset), chunkOffset, length);
      written += length;
      endOffset += length;
    }
  }

  void copyTo(long fromOffset, long toOffset, ByteSink output) {
    long offset = fromOffset;
    while (offset < toOffset) {
      int chunkOffset = (int) (offset % CHUNK_BYTES);
      int length = (int) Math.min(toOffset - offset, CHUNK_BYTES - chunkOffset);
      output.put(getChunk(offset), chunkOffset, length);
      offset += length;
    }
  }

  /** Takes this ring's share and chunks out of the pool. It must not be used afterwards. */
  void release() {
    if (!released) {
      released = true;
      pool.removeRing(this);
    }
  }

  byte[] removeOldestChunk() {
    int index = getIndex(chunks, firstChunkNumber);
    byte[] chunk = chunks[index];
    chunks[index] = Bytes.EMPTY;
    firstChunkNumber++;
    chunkCount--;
    onShrink.run();
    return chunk;
  }

  private void addChunk(byte[] chunk) {
    if (chunkCount == chunks.length) {
      byte[][] doubled = new byte[2 * chunkCount][];
      for (long number = firstChunkNumber; number < firstChunkNumber + chunkCount; number++) {
        doubled[getIndex(doubled, number)] = chunks[getIndex(chunks, number)];
      }
      chunks = doubled;
    }
    chunks[getIndex(chunks, firstChunkNumber + chunkCount++)] = chunk;
  }

  private byte[] getChunk(long offset) {
    return chunks[getIndex(chunks, offset / CHUNK_BYTES)];
  }

  private static int getIndex(byte[][] table, long chunkNumber) {
    return (int) chunkNumber & (table.length - 1);
  }
}

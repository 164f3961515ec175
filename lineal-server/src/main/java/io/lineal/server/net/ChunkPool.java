package io.lineal.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Deque;

/** The output buffers of one shard. The last one that was freed is still in the CPU's cache. */
final class ChunkPool {
  // The largest size that Netty's allocator serves from its thread cache.
  static final int CHUNK_BYTES = 32 << 10;

  private static final int MAX_FREE_COUNT = 32;

  private final Deque<ByteBuf> freeChunks = new ArrayDeque<>();

  /** {@code byteCount} is at least {@link #CHUNK_BYTES}. */
  ByteBuf allocateChunk(int byteCount) {
    return byteCount == CHUNK_BYTES && !freeChunks.isEmpty()
        ? freeChunks.removeLast()
        : PooledByteBufAllocator.DEFAULT.directBuffer(byteCount);
  }

  void freeChunk(ByteBuf chunk) {
    if (chunk.capacity() == CHUNK_BYTES && freeChunks.size() < MAX_FREE_COUNT) {
      freeChunks.addLast(chunk.clear());
    } else {
      chunk.release();
    }
  }

  void releaseChunks() {
    freeChunks.forEach(ByteBuf::release);
    freeChunks.clear();
  }
}

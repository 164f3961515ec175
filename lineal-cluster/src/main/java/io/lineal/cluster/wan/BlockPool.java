package io.lineal.cluster.wan;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** Recycles the direct buffers of one relay loop, and accounts for those in use. */
final class BlockPool {
  static final int BLOCK_BYTES = 64 << 10;

  private final ArrayDeque<ByteBuffer> freeBlocks = new ArrayDeque<>();
  private final long maxBlockCount;
  private long usedBlockCount;

  BlockPool(long maxBytes) {
    this.maxBlockCount = maxBytes / BLOCK_BYTES;
  }

  boolean isExhausted() {
    return usedBlockCount >= maxBlockCount;
  }

  ByteBuffer acquireBlock() {
    usedBlockCount++;
    return freeBlocks.isEmpty() ? ByteBuffer.allocateDirect(BLOCK_BYTES) : freeBlocks.pop().clear();
  }

  void releaseBlock(ByteBuffer block) {
    usedBlockCount--;
    freeBlocks.push(block);
  }
}

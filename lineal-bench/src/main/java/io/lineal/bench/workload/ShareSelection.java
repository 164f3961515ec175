package io.lineal.bench.workload;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongFunction;

/**
 * Caches which requests of the schedule one share sends, so that only the first of its threads to
 * reach a block of requests evaluates all of them. Thread-safe.
 */
public final class ShareSelection {
  /** The requests of a block. An offset in it fits a byte. */
  static final int BLOCK_SIZE = 256;

  private static final int CACHED_BLOCK_COUNT = 1 << 14;

  private final Share share;
  private final AtomicReferenceArray<Block> blocks = new AtomicReferenceArray<>(CACHED_BLOCK_COUNT);

  private record Block(long firstNumber, byte[] offsets) {}

  public ShareSelection(Share share) {
    this.share = share;
  }

  Share getShare() {
    return share;
  }

  /** Returns the unsigned offsets of the share's requests in the block from {@code firstNumber}. */
  byte[] getOffsets(long firstNumber, LongFunction<byte[]> evaluation) {
    int index = (int) (firstNumber / BLOCK_SIZE % CACHED_BLOCK_COUNT);
    Block block = blocks.get(index);
    if (block == null || block.firstNumber != firstNumber) {
      block = new Block(firstNumber, evaluation.apply(firstNumber));
      blocks.set(index, block);
    }
    return block.offsets;
  }
}

package io.lineal.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.lineal.store.memory.NativeMemory;
import java.lang.foreign.MemorySegment;

/**
 * The buffer of one direct read, which covers the requested bytes with whole sectors.
 *
 * @param skippedLength the bytes that precede the requested ones
 * @param ownsBuffer false if the buffer belongs to the caller
 */
record AlignedRead(
    long address,
    int length,
    long fileOffset,
    int alignment,
    int skippedLength,
    int requestedLength,
    boolean ownsBuffer)
    implements AutoCloseable {

  /** Uses the caller's block-aligned spare buffer if it is long enough, and else allocates one. */
  static AlignedRead create(
      long offset, int requestedLength, int alignment, long spareAddress, int spareLength) {
    int skippedLength = (int) (offset & (alignment - 1));
    int length = (skippedLength + requestedLength + alignment - 1) & -alignment;
    boolean ownsBuffer = length > spareLength;
    return new AlignedRead(
        ownsBuffer ? NativeMemory.allocateAligned(alignment, length) : spareAddress,
        length,
        offset - skippedLength,
        alignment,
        skippedLength,
        requestedLength,
        ownsBuffer);
  }

  /** Copies the requested bytes that a read of {@code readLength} got, and returns their count. */
  int copyResult(long readLength, byte[] target) {
    int count = Math.clamp(readLength - skippedLength, 0, requestedLength);
    MemorySegment.copy(NativeMemory.ALL, JAVA_BYTE, address + skippedLength, target, 0, count);
    return count;
  }

  @Override
  public void close() {
    if (ownsBuffer) {
      NativeMemory.free(address);
    }
  }
}

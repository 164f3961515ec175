package io.lineal.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.lineal.store.memory.NativeMemory;
import java.lang.foreign.MemorySegment;

/**
 * The buffer of one direct read, which covers the requested bytes with whole sectors.
 *
 * @param skippedLength the bytes that precede the requested ones
 */
record AlignedRead(
    long address,
    int length,
    long fileOffset,
    int alignment,
    int skippedLength,
    int requestedLength)
    implements AutoCloseable {

  static AlignedRead allocate(long offset, int requestedLength, int alignment) {
    int skippedLength = (int) (offset & (alignment - 1));
    int length = (skippedLength + requestedLength + alignment - 1) & -alignment;
    return new AlignedRead(
        NativeMemory.allocateAligned(alignment, length),
        length,
        offset - skippedLength,
        alignment,
        skippedLength,
        requestedLength);
  }

  /** Copies the requested bytes that a read of {@code readLength} got, and returns their count. */
  int copyResult(long readLength, byte[] target) {
    int count = Math.clamp(readLength - skippedLength, 0, requestedLength);
    MemorySegment.copy(NativeMemory.ALL, JAVA_BYTE, address + skippedLength, target, 0, count);
    return count;
  }

  @Override
  public void close() {
    NativeMemory.free(address);
  }
}

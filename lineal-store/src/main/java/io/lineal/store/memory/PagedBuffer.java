package io.lineal.store.memory;

import static io.lineal.store.memory.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** An off-heap byte array made of pool pages, which grows and shrinks without copying. */
public final class PagedBuffer {
  private static final int CACHE_LINE_BYTES = 64;

  private final PagePool pool;
  private final int pageBytes;
  private final int pageShift;
  private long[] pages = new long[0];
  private int pageCount;

  public PagedBuffer(PagePool pool) {
    this.pool = pool;
    pageBytes = pool.getPageBytes();
    pageShift = Integer.numberOfTrailingZeros(pageBytes);
  }

  /** Sets the size. Added bytes are uninitialized. */
  public void resize(long byteCount) {
    while ((long) pageCount << pageShift < byteCount) {
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageCount + 1);
      }
      pages[pageCount] = pool.acquirePage();
      pageCount++;
    }
    // The slack keeps a size that oscillates around a page boundary from locking the pool each
    // time.
    while ((long) (pageCount - 1) << pageShift >= byteCount + pageBytes / 4) {
      pool.releasePage(pages[--pageCount]);
    }
  }

  /** Returns every page to the pool. A later access throws instead of reading freed memory. */
  public void release() {
    while (pageCount > 0) {
      pool.releasePage(pages[--pageCount]);
    }
    pages = new long[0];
  }

  /** Returns the address of the byte at {@code offset}; memory is contiguous to the page's end. */
  public long getAddress(long offset) {
    return pages[(int) (offset >>> pageShift)] + (offset & (pageBytes - 1));
  }

  public long getLong(long index) {
    return ALL.get(JAVA_LONG_UNALIGNED, getAddress(index * Long.BYTES));
  }

  public void setLong(long index, long value) {
    ALL.set(JAVA_LONG_UNALIGNED, getAddress(index * Long.BYTES), value);
  }

  /**
   * Loads a range into the CPU cache, up to the end of its first page. Java has no prefetch
   * instruction, but the CPU overlaps independent loads. The caller must store the result, or the
   * compiler drops them.
   */
  public int loadRange(long offset, int length) {
    long address = getAddress(offset);
    long endAddress = address + getContiguousBytes(offset, length);
    int sum = 0;
    for (address &= -CACHE_LINE_BYTES; address < endAddress; address += CACHE_LINE_BYTES) {
      sum += ALL.get(JAVA_BYTE, address);
    }
    return sum;
  }

  public void read(long offset, byte[] target, int targetOffset, int length) {
    for (int done = 0; done < length; ) {
      int count = getContiguousBytes(offset + done, length - done);
      NativeMemory.read(getAddress(offset + done), target, targetOffset + done, count);
      done += count;
    }
  }

  /** Copies to the position of {@code target}, and advances that. */
  public void read(long offset, ByteBuffer target, int length) {
    for (int done = 0; done < length; ) {
      int count = getContiguousBytes(offset + done, length - done);
      NativeMemory.read(getAddress(offset + done), target, target.position() + done, count);
      done += count;
    }
    target.position(target.position() + length);
  }

  public void write(long offset, byte[] source, int sourceOffset, int length) {
    for (int done = 0; done < length; ) {
      int count = getContiguousBytes(offset + done, length - done);
      NativeMemory.write(getAddress(offset + done), source, sourceOffset + done, count);
      done += count;
    }
  }

  /** Copies between two ranges that do not overlap. */
  public void copy(long sourceOffset, long targetOffset, int length) {
    for (int done = 0; done < length; ) {
      long source = sourceOffset + done;
      long target = targetOffset + done;
      int count = getContiguousBytes(target, getContiguousBytes(source, length - done));
      MemorySegment.copy(ALL, getAddress(source), ALL, getAddress(target), count);
      done += count;
    }
  }

  /** Returns the distance from {@code offset} to the end of its page, {@code limit} at most. */
  public int getContiguousBytes(long offset, int limit) {
    return Math.min(limit, pageBytes - (int) (offset & (pageBytes - 1)));
  }
}

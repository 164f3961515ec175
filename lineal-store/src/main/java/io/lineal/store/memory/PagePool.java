package io.lineal.store.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The fixed-size pages from which every cache of a process is built. It is thread-safe.
 *
 * <p>The first touch of a huge page can take milliseconds, so a background thread keeps a small
 * reserve of pages that are already faulted in.
 */
public final class PagePool implements AutoCloseable {
  static final int PAGE_SHIFT = 18;
  static final int PAGE_BYTES = 1 << PAGE_SHIFT;

  private static final int CHUNK_BYTES = 16 << 20;
  private static final int RESERVE_PAGE_COUNT = CHUNK_BYTES / PAGE_BYTES;
  private static final int OS_PAGE_BYTES = 4096;

  private final ExecutorService prefaultThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("store-prefault").daemon().factory());
  private final List<Long> chunks = new ArrayList<>();
  private final Deque<Long> freePages = new ArrayDeque<>();
  private boolean prefaulting;

  /** Returns the address of an uninitialized page. */
  synchronized long acquirePage() {
    if (freePages.isEmpty()) {
      addChunk(NativeMemory.allocate(CHUNK_BYTES));
    }
    long page = freePages.pop();
    if (freePages.size() < RESERVE_PAGE_COUNT && !prefaulting) {
      prefaulting = true;
      prefaultThread.execute(this::prefaultChunk);
    }
    return page;
  }

  synchronized void releasePage(long page) {
    freePages.push(page);
  }

  public synchronized long getAllocatedBytes() {
    return (long) chunks.size() * CHUNK_BYTES;
  }

  /** Frees all pages. None may be in use. */
  @Override
  public void close() {
    prefaultThread.close();
    synchronized (this) {
      chunks.forEach(NativeMemory::free);
      chunks.clear();
      freePages.clear();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // The yield affects only latency.
  private void prefaultChunk() {
    long chunk = NativeMemory.allocate(CHUNK_BYTES);
    for (int offset = 0; offset < CHUNK_BYTES; offset += OS_PAGE_BYTES) {
      NativeMemory.ALL.set(JAVA_BYTE, chunk + offset, (byte) 0);
      if (offset % NativeMemory.HUGE_PAGE_BYTES == 0) {
        Thread.yield(); // A shard on this CPU then waits for one page, not for the chunk.
      }
    }
    synchronized (this) {
      addChunk(chunk);
      prefaulting = false;
    }
  }

  private void addChunk(long chunk) {
    chunks.add(chunk);
    for (int offset = 0; offset < CHUNK_BYTES; offset += PAGE_BYTES) {
      freePages.addLast(chunk + offset);
    }
  }
}

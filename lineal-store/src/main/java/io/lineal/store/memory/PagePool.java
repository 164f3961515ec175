package io.lineal.store.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * The fixed-size pages from which every cache of a process is built. It is thread-safe.
 *
 * <p>The first touch of a huge page can take milliseconds, so a background thread keeps a small
 * reserve of pages that are already faulted in. It returns unused chunks beyond that to the kernel.
 */
public final class PagePool implements AutoCloseable {
  public static final int MIN_PAGE_BYTES = 8 << 10;
  public static final int MAX_PAGE_BYTES = 256 << 10;

  private static final int CHUNK_BYTES = 16 << 20;
  private static final int OS_PAGE_BYTES = 4096;

  /** Far enough above the reserve that a steady cache neither frees nor faults in chunks. */
  private static final int MAX_FREE_CHUNK_COUNT = 4;

  private static final long SHRINK_DELAY_MILLIS = 1000;

  private final ScheduledThreadPoolExecutor backgroundThread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("store-prefault").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final Set<Long> chunks = new HashSet<>();

  /** Pages are taken in address order, which lets whole chunks become free. */
  private final NavigableSet<Long> freePages = new TreeSet<>();

  private final int pageBytes;
  private final int chunkPageCount;
  private boolean prefaulting;
  private boolean shrinkScheduled;

  public PagePool() {
    this(MAX_PAGE_BYTES);
  }

  /** Creates a pool of pages of {@code pageBytes}, a power of two within the two limits. */
  public PagePool(int pageBytes) {
    this.pageBytes = pageBytes;
    chunkPageCount = CHUNK_BYTES / pageBytes;
    backgroundThread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  int getPageBytes() {
    return pageBytes;
  }

  /** Returns the address of an uninitialized page. */
  synchronized long acquirePage() {
    if (freePages.isEmpty()) {
      addChunk(NativeMemory.allocate(CHUNK_BYTES));
    }
    long page = freePages.removeLast();
    if (freePages.size() < chunkPageCount && !prefaulting) {
      prefaulting = true;
      backgroundThread.execute(this::prefaultChunk);
    }
    return page;
  }

  synchronized void releasePage(long page) {
    freePages.add(page);
    if (freePages.size() > MAX_FREE_CHUNK_COUNT * chunkPageCount && !shrinkScheduled) {
      shrinkScheduled = true;
      var _ = backgroundThread.schedule(this::freeUnusedChunks, SHRINK_DELAY_MILLIS, MILLISECONDS);
    }
  }

  public synchronized long getAllocatedBytes() {
    return (long) chunks.size() * CHUNK_BYTES;
  }

  /** Frees all pages. None may be in use. */
  @Override
  public void close() {
    backgroundThread.close();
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

  private void freeUnusedChunks() {
    List<Long> candidates;
    synchronized (this) {
      shrinkScheduled = false;
      candidates = List.copyOf(chunks);
    }
    for (long chunk : candidates) {
      if (tryRemoveChunk(chunk)) {
        NativeMemory.discard(chunk, CHUNK_BYTES);
      }
    }
  }

  private synchronized boolean tryRemoveChunk(long chunk) {
    Set<Long> pages = freePages.subSet(chunk, chunk + CHUNK_BYTES);
    if (freePages.size() <= MAX_FREE_CHUNK_COUNT * chunkPageCount
        || pages.size() < chunkPageCount) {
      return false;
    }
    pages.clear();
    return chunks.remove(chunk);
  }

  private void addChunk(long chunk) {
    chunks.add(chunk);
    for (int offset = 0; offset < CHUNK_BYTES; offset += pageBytes) {
      freePages.add(chunk + offset);
    }
  }
}

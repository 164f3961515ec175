package io.lineal.queue.journal;

import static io.lineal.queue.journal.SegmentFormat.BLOCK_BYTES;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The pages of all {@link LedgerIndex} instances. The heap has the recently used ones and an
 * unlinked scratch file has the rest, because the number of entries follows {@code queue.max_size}
 * while the heap's size is fixed. Not thread-safe.
 */
final class IndexPages implements Closeable {
  /** The locations in a page. The last 8 bytes of its block are a checksum. */
  static final int PAGE_LENGTH = BLOCK_BYTES / Long.BYTES - 1;

  /** No allocated page has this slot. */
  static final int NO_SLOT = 0;

  private static final int CHECKSUM_OFFSET = PAGE_LENGTH * Long.BYTES;
  private static final int SHARED_PAGE_COUNT = 128;

  /** 16 MiB. */
  private static final int MAX_CACHED_PAGE_COUNT = 4096;

  private final RandomAccessFile file;
  private final Consumer<Throwable> onFailure;
  private final LinkedHashMap<Integer, long[]> cachedPages =
      new LinkedHashMap<>(2 * SHARED_PAGE_COUNT, 0.75f, /* accessOrder= */ true);
  private final BitSet usedSlots = new BitSet();
  private final BitSet dirtySlots = new BitSet();
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
  private int minFreeSlot = NO_SLOT + 1;
  private int maxCachedCount = SHARED_PAGE_COUNT;

  /** {@code onFailure} receives an error after which only a new scan restores the index. */
  IndexPages(Path path, Consumer<Throwable> onFailure) throws IOException {
    this.onFailure = onFailure;
    file = new RandomAccessFile(path.toFile(), "rw");
    Files.delete(path);
  }

  /** Sizes the cache so that appends to all ledgers in turn find their last pages in it. */
  void setLedgerCount(int ledgerCount) {
    maxCachedCount =
        Math.min(SHARED_PAGE_COUNT + ledgerCount + ledgerCount / 2, MAX_CACHED_PAGE_COUNT);
  }

  /** Returns the slot of a new page, whose locations are all {@link Locations#ABSENT}. */
  int allocatePage() {
    int slot = usedSlots.nextClearBit(minFreeSlot);
    minFreeSlot = slot + 1;
    usedSlots.set(slot);
    dirtySlots.set(slot);
    cachePage(slot, new long[PAGE_LENGTH]);
    return slot;
  }

  void freePage(int slot) {
    cachedPages.remove(slot);
    usedSlots.clear(slot);
    minFreeSlot = Math.min(minFreeSlot, slot);
  }

  long getLocation(int slot, int index) {
    return loadPage(slot)[index];
  }

  void setLocation(int slot, int index, long location) {
    loadPage(slot)[index] = location;
    dirtySlots.set(slot);
  }

  private long[] loadPage(int slot) {
    long[] page = cachedPages.get(slot);
    if (page == null) {
      page = readPage(slot);
      cachePage(slot, page);
    }
    return page;
  }

  private void cachePage(int slot, long[] page) {
    while (cachedPages.size() >= maxCachedCount) {
      Map.Entry<Integer, long[]> eldest = cachedPages.firstEntry();
      if (dirtySlots.get(eldest.getKey()) && !tryWritePage(eldest.getKey(), eldest.getValue())) {
        break;
      }
      cachedPages.remove(eldest.getKey());
    }
    cachedPages.put(slot, page);
  }

  /** A full disk fails this, but then also stops the journal, and so the growth of the cache. */
  private boolean tryWritePage(int slot, long[] page) {
    block.asLongBuffer().put(page);
    block.putLong(CHECKSUM_OFFSET, computeChecksum(slot));
    try {
      file.seek((long) slot * BLOCK_BYTES);
      file.write(block.array());
    } catch (IOException _) {
      return false;
    }
    dirtySlots.clear(slot);
    return true;
  }

  private long[] readPage(int slot) {
    try {
      file.seek((long) slot * BLOCK_BYTES);
      file.readFully(block.array());
      if (block.getLong(CHECKSUM_OFFSET) != computeChecksum(slot)) {
        throw new IOException("page " + slot + " of the journal's index fails its checksum");
      }
    } catch (IOException e) {
      onFailure.accept(e);
      throw new UncheckedIOException(e);
    }
    long[] page = new long[PAGE_LENGTH];
    block.asLongBuffer().get(page);
    return page;
  }

  private long computeChecksum(int slot) {
    CRC32C checksum = new CRC32C();
    checksum.update(block.array(), 0, CHECKSUM_OFFSET);
    return ((long) slot << Integer.SIZE) | checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}

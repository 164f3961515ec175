package io.lineal.store.cache;

import io.lineal.store.memory.PagePool;
import io.lineal.store.memory.PagedBuffer;

/**
 * Orders the cached entries for eviction, by S3-FIFO (Yang et al., 2023). A new entry is evicted
 * from a small probation queue unless it is used again, so records that are used once do not
 * displace the main queue. An entry that returns soon after its eviction skips probation.
 *
 * <p>References in a short window after admission do not count, because one write looks its record
 * up several times.
 */
final class EvictionPolicy {
  private static final int WINDOW = 0;
  private static final int PROBATION = 1;
  private static final int MAIN = 2;
  private static final int QUEUE_COUNT = 3;
  private static final int ENTRIES_PER_WINDOW_ENTRY = 128;
  private static final int ENTRIES_PER_PROBATION_ENTRY = 12;
  private static final int NODE_BITS = 31;
  private static final int QUEUE_SHIFT = 2 * NODE_BITS;
  private static final long NODE_MASK = (1L << NODE_BITS) - 1;

  private final CellHeap heap;
  private final EntryTable entries;

  /**
   * Circular lists. Node {@code QUEUE_COUNT + id} is an entry, and the lower nodes are the queues'
   * heads. Each link has the queue, the previous node and the next node.
   */
  private final PagedBuffer links;

  private final int[] queueSizes = new int[QUEUE_COUNT];

  /** The hashes of entries that recently failed probation. A later one may overwrite any. */
  private int[] evictedHashes = new int[1];

  EvictionPolicy(PagePool pool, CellHeap heap, EntryTable entries) {
    this.heap = heap;
    this.entries = entries;
    links = new PagedBuffer(pool);
    links.resize(getLinkBytes());
    for (int queue = 0; queue < QUEUE_COUNT; queue++) {
      setLink(queue, queue, queue, queue);
    }
  }

  void addEntry(int id, int hash) {
    links.resize(getLinkBytes());
    boolean returned = evictedHashes[hash & (evictedHashes.length - 1)] == hash;
    appendEntry(returned ? MAIN : WINDOW, id);
    if (queueSizes[WINDOW] > 1 + entries.getEntryCount() / ENTRIES_PER_WINDOW_ENTRY) {
      int oldest = getOldestEntry(WINDOW);
      heap.setFrequency(entries.getCell(oldest), 0);
      removeEntry(oldest);
      appendEntry(PROBATION, oldest);
    }
  }

  void removeEntry(int id) {
    long link = links.getLong(QUEUE_COUNT + id);
    int previous = getPrevious(link);
    int next = getNext(link);
    setNext(previous, next);
    setPrevious(next, previous);
    queueSizes[getQueue(link)]--;
  }

  /** Gives {@code newId} the position of {@code oldId} in its queue. */
  void replaceId(int oldId, int newId) {
    long link = links.getLong(QUEUE_COUNT + oldId);
    links.setLong(QUEUE_COUNT + newId, link);
    setNext(getPrevious(link), QUEUE_COUNT + newId);
    setPrevious(getNext(link), QUEUE_COUNT + newId);
  }

  /** Frees the memory that a lower ID limit no longer needs. */
  void shrinkTables() {
    links.resize(getLinkBytes());
    if (evictedHashes.length > 2 * entries.getIdLimit() + 1) {
      evictedHashes = new int[1];
    }
  }

  /**
   * Considers one entry of a cache that is not empty. Returns its cell if it should be evicted, and
   * otherwise {@link RecordCache#NONE}.
   */
  long findVictim() {
    int queue = selectQueue();
    int id = getOldestEntry(queue);
    long cell = entries.getCell(id);
    int frequency = heap.getFrequency(cell);
    if (frequency == 0 || queue == WINDOW) {
      return cell;
    }
    heap.setFrequency(cell, queue == MAIN ? frequency - 1 : 0);
    retainEntry(id);
    return RecordCache.NONE;
  }

  /** Makes an entry the newest of the main queue. */
  void retainEntry(int id) {
    removeEntry(id);
    appendEntry(MAIN, id);
  }

  /** Must precede {@link #removeEntry}. */
  void recordEviction(int id, int hash) {
    if (getQueue(links.getLong(QUEUE_COUNT + id)) != MAIN) {
      if (2 * evictedHashes.length < entries.getEntryCount()) {
        evictedHashes = new int[Integer.highestOneBit(entries.getEntryCount())];
      }
      evictedHashes[hash & (evictedHashes.length - 1)] = hash;
    }
  }

  long getUsedBytes() {
    return getLinkBytes() + (long) evictedHashes.length * Integer.BYTES;
  }

  void release() {
    links.release();
  }

  private int selectQueue() {
    if (queueSizes[PROBATION] > entries.getEntryCount() / ENTRIES_PER_PROBATION_ENTRY) {
      return PROBATION;
    }
    if (queueSizes[MAIN] > 0) {
      return MAIN;
    }
    return queueSizes[PROBATION] > 0 ? PROBATION : WINDOW;
  }

  private long getLinkBytes() {
    return ((long) QUEUE_COUNT + entries.getIdLimit()) * Long.BYTES;
  }

  private int getOldestEntry(int queue) {
    return getNext(links.getLong(queue)) - QUEUE_COUNT;
  }

  private void appendEntry(int queue, int id) {
    int node = QUEUE_COUNT + id;
    int last = getPrevious(links.getLong(queue));
    setLink(node, queue, last, queue);
    setNext(last, node);
    setPrevious(queue, node);
    queueSizes[queue]++;
  }

  private void setNext(int node, int next) {
    long link = links.getLong(node);
    setLink(node, getQueue(link), getPrevious(link), next);
  }

  private void setPrevious(int node, int previous) {
    long link = links.getLong(node);
    setLink(node, getQueue(link), previous, getNext(link));
  }

  private void setLink(int node, int queue, int previous, int next) {
    links.setLong(node, (long) queue << QUEUE_SHIFT | (long) previous << NODE_BITS | next);
  }

  private static int getQueue(long link) {
    return (int) (link >>> QUEUE_SHIFT);
  }

  private static int getPrevious(long link) {
    return (int) (link >>> NODE_BITS & NODE_MASK);
  }

  private static int getNext(long link) {
    return (int) (link & NODE_MASK);
  }
}

package io.lineal.store.cache;

import static io.lineal.store.cache.CellHeap.CELL_BITS;

import io.lineal.store.memory.PagePool;
import io.lineal.store.memory.PagedBuffer;
import java.util.Arrays;

/**
 * Maps keys to cells by extendible hashing (Fagin et al., 1979): a directory of small
 * linear-probing tables. A full table splits alone, so growth never pauses for long, and two sparse
 * siblings merge.
 *
 * <p>A bucket holds 28 bits of the hash above the cell, or 0 if it is empty. The low 12 hash bits
 * choose the bucket and the others choose the table, so neither a split nor a probe past another
 * key reads a cell.
 */
final class HashIndex {
  static final long NONE = -1;

  /** Half of what the 2^16 tables can hold, so that no table runs out of hash bits. */
  static final int MAX_ENTRY_COUNT = 100_000_000;

  static final int MAX_PREFETCH_KEY_COUNT = 256;

  private static final int HASH_BITS = Long.SIZE - CELL_BITS;
  private static final long CELL_MASK = (1L << CELL_BITS) - 1;
  private static final int BUCKET_BITS = 12;
  private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
  private static final int BUCKET_MASK = BUCKET_COUNT - 1;
  private static final int MAX_TABLE_SIZE = BUCKET_COUNT * 3 / 4;
  private static final int MAX_MERGED_SIZE = MAX_TABLE_SIZE / 2;

  private final PagedBuffer buckets;
  private final long[] prefetchedEntries = new long[MAX_PREFETCH_KEY_COUNT];
  private int[] directory = {0};
  private int[] tableSizes = {0};
  private int[] tableDepths = {0};
  private int tableCount;

  HashIndex(PagePool pool) {
    buckets = new PagedBuffer(pool);
    addTable();
  }

  /** Returns the hash by which a key with {@code keyHash} is indexed. It is never 0. */
  static int computeHash(long keyHash) {
    return Math.max(1, (int) (keyHash >>> (Long.SIZE - HASH_BITS)));
  }

  /** Returns the cell of the start of {@code key}, or {@link #NONE}. */
  long find(byte[] key, int keyLength, long keyHash, CellHeap heap) {
    int hash = computeHash(keyHash);
    int table = getTable(hash);
    for (int probe = hash; ; probe++) {
      long entry = getBucket(table, probe);
      if (entry == 0) {
        return NONE;
      }
      if (getHash(entry) == hash && heap.hasKey(entry & CELL_MASK, key, keyLength)) {
        return entry & CELL_MASK;
      }
    }
  }

  /**
   * Loads the buckets of the keys, then the starts of their cells. The CPU overlaps the independent
   * loads of each short loop.
   */
  void prefetch(long[] keyHashes, int keyCount, CellHeap heap) {
    int count = Math.min(keyCount, prefetchedEntries.length);
    for (int index = 0; index < count; index++) {
      int hash = computeHash(keyHashes[index]);
      prefetchedEntries[index] = getBucket(getTable(hash), hash);
    }
    for (int index = 0; index < count; index++) {
      int hash = computeHash(keyHashes[index]);
      long entry = prefetchedEntries[index];
      for (int probe = hash + 1; entry != 0 && getHash(entry) != hash; probe++) {
        entry = getBucket(getTable(hash), probe);
      }
      prefetchedEntries[index] = entry;
    }
    for (int index = 0; index < count; index++) {
      long entry = prefetchedEntries[index];
      // The result is stored only so that the compiler keeps the loads.
      prefetchedEntries[index] = entry == 0 ? 0 : heap.loadCellStart(entry & CELL_MASK);
    }
  }

  void add(int hash, long cell) {
    while (tableSizes[getTable(hash)] >= MAX_TABLE_SIZE) {
      splitTable(hash);
    }
    insertEntry(createEntry(hash, cell));
  }

  void replace(int hash, long oldCell, long newCell) {
    int table = getTable(hash);
    setBucket(table, findBucket(table, hash, oldCell), createEntry(hash, newCell));
  }

  /** Removes by backward shift, which leaves no tombstones to lengthen later probes. */
  void remove(int hash, long cell) {
    int table = getTable(hash);
    int gap = findBucket(table, hash, cell);
    for (int probe = gap + 1; getBucket(table, probe) != 0; probe++) {
      long entry = getBucket(table, probe);
      int displacement = (probe - getHash(entry)) & BUCKET_MASK;
      if (displacement >= probe - gap) {
        setBucket(table, gap, entry);
        gap = probe;
      }
    }
    setBucket(table, gap, 0);
    if (--tableSizes[table] < MAX_MERGED_SIZE && tableDepths[table] > 0) {
      mergeIfSparse(table, hash);
    }
  }

  long getUsedBytes() {
    return (long) tableCount * BUCKET_COUNT * Long.BYTES;
  }

  void release() {
    buckets.release();
  }

  private void splitTable(int hash) {
    int table = getTable(hash);
    int depthBit = 1 << tableDepths[table];
    if (depthBit == directory.length) {
      directory = Arrays.copyOf(directory, 2 * depthBit);
      System.arraycopy(directory, 0, directory, depthBit, depthBit);
    }
    int sibling = addTable();
    tableDepths[table]++;
    tableDepths[sibling] = tableDepths[table];
    int firstIndex = ((hash >>> BUCKET_BITS) & (depthBit - 1)) | depthBit;
    for (int index = firstIndex; index < directory.length; index += 2 * depthBit) {
      directory[index] = sibling;
    }
    long[] entries = new long[BUCKET_COUNT];
    Arrays.setAll(entries, bucket -> getBucket(table, bucket));
    clearTable(table);
    for (long entry : entries) {
      if (entry != 0) {
        insertEntry(entry);
      }
    }
  }

  private void mergeIfSparse(int table, int hash) {
    int sibling = getTable(hash ^ (1 << (BUCKET_BITS + tableDepths[table] - 1)));
    if (tableDepths[sibling] != tableDepths[table]
        || tableSizes[table] + tableSizes[sibling] > MAX_MERGED_SIZE) {
      return;
    }
    tableDepths[table]--;
    moveEntries(sibling, table);
    int last = --tableCount;
    if (last != sibling) {
      clearTable(sibling);
      tableDepths[sibling] = tableDepths[last];
      moveEntries(last, sibling);
    }
    buckets.resize(getUsedBytes());
  }

  private void moveEntries(int source, int target) {
    Arrays.setAll(directory, index -> directory[index] == source ? target : directory[index]);
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      if (getBucket(source, bucket) != 0) {
        insertEntry(getBucket(source, bucket));
      }
    }
  }

  private int addTable() {
    int table = tableCount++;
    if (table == tableSizes.length) {
      tableSizes = Arrays.copyOf(tableSizes, 2 * table);
      tableDepths = Arrays.copyOf(tableDepths, 2 * table);
    }
    buckets.resize(getUsedBytes());
    clearTable(table);
    return table;
  }

  private void clearTable(int table) {
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      setBucket(table, bucket, 0);
    }
    tableSizes[table] = 0;
  }

  private void insertEntry(long entry) {
    int probe = getHash(entry);
    int table = getTable(probe);
    while (getBucket(table, probe) != 0) {
      probe++;
    }
    setBucket(table, probe, entry);
    tableSizes[table]++;
  }

  private int findBucket(int table, int hash, long cell) {
    long expected = createEntry(hash, cell);
    for (int probe = hash; getBucket(table, probe) != 0; probe++) {
      if (getBucket(table, probe) == expected) {
        return probe;
      }
    }
    throw new IllegalStateException("cell " + cell + " with hash " + hash + " is not indexed");
  }

  private int getTable(int hash) {
    return directory[(hash >>> BUCKET_BITS) & (directory.length - 1)];
  }

  private long getBucket(int table, int probe) {
    return buckets.getLong((long) table << BUCKET_BITS | (probe & BUCKET_MASK));
  }

  private void setBucket(int table, int probe, long entry) {
    buckets.setLong((long) table << BUCKET_BITS | (probe & BUCKET_MASK), entry);
  }

  private static long createEntry(int hash, long cell) {
    return (long) hash << CELL_BITS | cell;
  }

  private static int getHash(long entry) {
    return (int) (entry >>> CELL_BITS);
  }
}

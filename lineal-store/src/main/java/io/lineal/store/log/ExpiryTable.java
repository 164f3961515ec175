package io.lineal.store.log;

import static io.lineal.protocol.RecordFormat.NO_EXPIRY;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.memory.PagePool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The expiry time and the master site of each record that has an expiry time, cached or not. It is
 * rebuilt from the summaries. Cells are grouped into blocks by their IDs, and a search skips each
 * block whose earliest time has not passed.
 */
public final class ExpiryTable {
  private static final int MASTER_SITE = Long.BYTES;
  private static final int IDS_PER_BLOCK = 16;

  /** With {@link #MAX_TESTED_BLOCK_COUNT}, bounds one search to about a millisecond. */
  private static final int MAX_READ_BLOCK_COUNT = 256;

  private static final int MAX_TESTED_BLOCK_COUNT = 1 << 16;

  private final RecordCache cells;
  private final byte[] value = new byte[MASTER_SITE + 1];

  /** For each block, a lower bound of its expiry times. */
  private long[] earliestMillis = {};

  private int nextBlock;

  ExpiryTable(PagePool pool) {
    cells =
        RecordCache.createTable(pool, id -> earliestMillis[id / IDS_PER_BLOCK] = Long.MIN_VALUE);
  }

  /** Sets the expiry time of {@code key}, which may be {@code NO_EXPIRY}. */
  public void put(Key key, long expiryMillis, int masterSite) {
    remove(key);
    if (expiryMillis == NO_EXPIRY) {
      return;
    }
    Bytes.putLong(value, 0, expiryMillis);
    value[MASTER_SITE] = (byte) masterSite;
    cells.addClean(key, value, value.length);
    int block = cells.getId(cells.find(key)) / IDS_PER_BLOCK;
    if (block >= earliestMillis.length) {
      earliestMillis = Arrays.copyOf(earliestMillis, 2 * block + 1);
    }
    earliestMillis[block] = Math.min(earliestMillis[block], expiryMillis);
  }

  public void remove(Key key) {
    long cell = cells.getRecordCount() == 0 ? RecordCache.NONE : cells.find(key);
    if (cell != RecordCache.NONE) {
      cells.remove(cell);
      int blockCount = cells.getIdLimit() / IDS_PER_BLOCK + 1;
      if (earliestMillis.length > 4 * blockCount) {
        earliestMillis = Arrays.copyOf(earliestMillis, 2 * blockCount);
      }
    }
  }

  /** Implements {@link io.lineal.core.spi.RecordReader#findExpiredKeys}. */
  public List<Key> findExpiredKeys(long nowMillis, IntPredicate masterSites, int maxCount) {
    List<Key> keys = new ArrayList<>();
    int blockCount = Math.ceilDiv(cells.getIdLimit(), IDS_PER_BLOCK);
    int untestedCount = Math.min(blockCount, MAX_TESTED_BLOCK_COUNT);
    int readCount = 0;
    while (untestedCount-- > 0 && readCount < MAX_READ_BLOCK_COUNT && keys.size() < maxCount) {
      int block = nextBlock < blockCount ? nextBlock : 0;
      nextBlock = block + 1;
      if (earliestMillis[block] <= nowMillis) {
        readCount++;
        readBlock(block, nowMillis, masterSites, keys);
      }
    }
    return keys;
  }

  public long getUsedBytes() {
    return cells.getUsedBytes();
  }

  void release() {
    cells.release();
  }

  private void readBlock(int block, long nowMillis, IntPredicate masterSites, List<Key> keys) {
    earliestMillis[block] = Long.MAX_VALUE;
    int endId = Math.min((block + 1) * IDS_PER_BLOCK, cells.getIdLimit());
    for (int id = block * IDS_PER_BLOCK; id < endId; id++) {
      long cell = cells.getCell(id);
      if (cell >= 0) {
        cells.read(cell, 0, value, 0, value.length);
        long expiryMillis = Bytes.getLong(value, 0);
        earliestMillis[block] = Math.min(earliestMillis[block], expiryMillis);
        if (expiryMillis <= nowMillis && masterSites.test(value[MASTER_SITE])) {
          keys.add(cells.getKey(cell));
        }
      }
    }
  }
}

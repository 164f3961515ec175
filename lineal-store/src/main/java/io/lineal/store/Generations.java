package io.lineal.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * The current generation of each slot range. A generation is the key prefix under which a range is
 * stored: a counter, followed by one byte that names the range.
 *
 * <p>A rewrite uses a generation above all others. Its file therefore overlaps nothing, RocksDB
 * puts it straight in the last level, and the files of the previous generation can be dropped
 * whole. Ingestion is atomic, so after a crash the highest generation of a range is complete.
 */
final class Generations {
  private static final int RANGE_MASK = 0xff;

  private final long[] current;

  Generations(int rangeCount) {
    current = new long[rangeCount];
    Arrays.setAll(current, range -> range);
  }

  /** Adopts the highest stored generation of each range, and returns those that they replace. */
  List<Long> recover(RocksDB database) throws RocksDBException {
    List<Long> stored = new ArrayList<>();
    try (RocksIterator iterator = database.newIterator()) {
      iterator.seekToFirst();
      while (iterator.isValid()) {
        long generation = StoredKeys.decodeGeneration(iterator.key());
        stored.add(generation);
        adopt(generation);
        iterator.seek(StoredKeys.encodeLowerBound(generation + 1));
      }
      iterator.status();
    }
    stored.removeIf(generation -> getCurrent(getRange(generation)) == generation);
    return stored;
  }

  long getCurrent(int range) {
    return current[range];
  }

  /** Returns the generation that a rewrite of {@code range} would create now. */
  long getNext(int range) {
    return (getRewriteCount() + 1) << Byte.SIZE | range;
  }

  long getRewriteCount() {
    return Arrays.stream(current).max().orElseThrow() >> Byte.SIZE;
  }

  void adopt(long generation) {
    current[getRange(generation)] = generation;
  }

  private static int getRange(long generation) {
    return (int) (generation & RANGE_MASK);
  }
}

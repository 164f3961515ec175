package io.lineal.bench.verify;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Assigns an index to each base: a multiple of 10^9 by which a restore or a site rebuild has raised
 * versions. A {@link KeyTable} row has room for the index, but not for a long. Thread-safe.
 */
final class VersionBases {
  static final int INDEX_BITS = 10;

  private static final long VERSION_STEP = 1_000_000_000;

  private final long[] bases = new long[1 << INDEX_BITS];
  private final Map<Long, Integer> indexesByBase = new ConcurrentHashMap<>(Map.of(0L, 0));
  private final AtomicInteger count = new AtomicInteger(1);

  /** Returns the index of the highest base below {@code version}. */
  int registerVersion(long version) {
    return indexesByBase.computeIfAbsent(
        (version - 1) / VERSION_STEP * VERSION_STEP, this::addBase);
  }

  long getBase(int index) {
    return bases[index];
  }

  private int addBase(long base) {
    int index = count.getAndIncrement();
    if (index >= bases.length) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "the store's versions lie in more than %d ranges of %d",
              bases.length,
              VERSION_STEP));
    }
    bases[index] = base;
    return index;
  }
}

package io.lineal.core.spi;

import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** The operations of a {@link RecordStore} that find records and change none. */
public interface RecordReader {
  /** The result of {@link #find} for a key that was never stored. */
  long ABSENT = -1;

  /** The result of {@link #find} if the answer needs {@link #load}. */
  long NOT_CACHED = -2;

  /**
   * Returns {@link #ABSENT}, {@link #NOT_CACHED} or a non-negative handle. A handle is valid until
   * the next {@link RecordStore#put} or the end of the current task.
   */
  long find(Key key);

  /**
   * Caches {@code key} or its absence. While {@code onCached} runs, {@link #find} knows the key.
   */
  void load(Key key, Runnable onCached);

  /**
   * Returns up to about {@code maxCount} keys whose expiry time is at most {@code nowMillis}, and
   * whose header names one of {@code masterSites}. A call does bounded work and no disk read, and
   * continues where the last one ended, so repeated calls return every such key.
   */
  List<Key> findExpiredKeys(long nowMillis, IntPredicate masterSites, int maxCount);

  /**
   * Returns a bounded sample of the keys that were found in the cache since the last call. The next
   * sample has the key of every {@code hitsPerKey}-th hit.
   */
  default List<Key> takeHitSample(int hitsPerKey) {
    return List.of();
  }

  /** Hints that another replica has sampled these keys, so that their records are worth caching. */
  default void cacheHotKeys(List<Key> keys) {}

  /** Returns true if a scan needs no disk read. */
  boolean isFullyCached();

  /**
   * Returns the next records in key order, about {@code maxBytes} at most, after bounded work. Each
   * key in the page's range that exists now is tested with its current or a later value.
   */
  default void scan(
      ScanPosition from, int maxBytes, MutationFilter filter, Consumer<ScanPage> onPage) {
    scan(from, /* minAddress= */ 0, maxBytes, filter, onPage);
  }

  /** Like the other {@code scan}, without the keys that are stored below {@code minAddress}. */
  void scan(
      ScanPosition from,
      long minAddress,
      int maxBytes,
      MutationFilter filter,
      Consumer<ScanPage> onPage);

  /**
   * Returns the current values of the next keys by their address in the files, which takes few disk
   * reads. A key's address only grows, so a key may be returned again. The scan may finish at any
   * address, and does so before a damaged record: {@link #scan} has the remaining keys.
   */
  void scanFiles(FilePosition from, int maxBytes, MutationFilter filter, Consumer<FilePage> onPage);

  /**
   * Returns the headers of the next keys in key order, {@code maxKeyCount} at most, without a disk
   * read. A placeholder has the header of the damaged record, if that is known.
   */
  ScanPage scanHeaders(ScanPosition from, int maxKeyCount);

  /** Selects records by the mutation that produced them. It may be called on any thread. */
  @FunctionalInterface
  interface MutationFilter {
    boolean accepts(int origin, long sequence);
  }
}

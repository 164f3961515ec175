package io.lineal.migration;

import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.store.OfflineStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * The records of a version 1 store. Its slots were divided into up to 16 ranges, and a RocksDB key
 * is a big-endian u64 range version, a u16 slot and the record's key. A range version's low byte
 * names its range, and the rest counts the store's rewrites. Each range's highest version is
 * current.
 */
final class RocksDbRanges implements AutoCloseable {
  private static final int RANGE_MASK = 0xff;
  private static final int KEY_PREFIX_BYTES = Long.BYTES + Short.BYTES;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int READAHEAD_BYTES = 1 << 20;

  private final Options options =
      new Options().setParanoidChecks(true).setUseDirectReads(true).setDisableAutoCompactions(true);
  private final RocksDB database;

  RocksDbRanges(Path directory) throws RocksDBException {
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      options.close();
      throw e;
    }
  }

  /** Returns the current version of each range that has records. */
  SortedMap<Integer, Long> findRangeVersions() throws RocksDBException {
    SortedMap<Integer, Long> rangeVersions = new TreeMap<>();
    try (RocksIterator iterator = database.newIterator()) {
      for (iterator.seekToFirst(); iterator.isValid(); ) {
        long rangeVersion = ByteBuffer.wrap(iterator.key()).getLong();
        rangeVersions.put((int) (rangeVersion & RANGE_MASK), rangeVersion);
        iterator.seek(encodeLowerBound(rangeVersion + 1));
      }
      iterator.status();
    }
    return rangeVersions;
  }

  /**
   * Returns true if the database is older than {@code state}. That shows damage, because RocksDB
   * takes a truncated manifest for an interrupted write, and silently opens an older state.
   */
  boolean isBehind(RocksDbState state) throws RocksDBException {
    long rewriteCount =
        findRangeVersions().values().stream().mapToLong(Long::longValue).max().orElse(0)
            >> Byte.SIZE;
    return database.getLatestSequenceNumber() < state.sequenceNumber()
        || rewriteCount < state.rewriteCount();
  }

  void copyRangeVersion(long rangeVersion, OfflineStore target)
      throws RocksDBException, IOException {
    List<ScanPage.Entry> batch = new ArrayList<>();
    long batchBytes = 0;
    try (Slice upperBound = new Slice(encodeLowerBound(rangeVersion + 1));
        ReadOptions reading = new ReadOptions();
        RocksIterator iterator =
            database.newIterator(
                reading
                    .setIterateUpperBound(upperBound)
                    .setFillCache(false)
                    .setReadaheadSize(READAHEAD_BYTES))) {
      for (iterator.seek(encodeLowerBound(rangeVersion)); iterator.isValid(); iterator.next()) {
        byte[] key = iterator.key();
        byte[] record = iterator.value();
        batch.add(
            new ScanPage.Entry(
                Key.copyOf(key, KEY_PREFIX_BYTES, key.length - KEY_PREFIX_BYTES), record));
        batchBytes += key.length + record.length;
        if (batchBytes >= BATCH_BYTES) {
          target.putAll(batch);
          batch.clear();
          batchBytes = 0;
        }
      }
      iterator.status();
    }
    target.putAll(batch);
  }

  /** Frees the files that have nothing but {@code rangeVersion}. */
  void deleteFiles(long rangeVersion) throws RocksDBException {
    database.deleteFilesInRanges(
        database.getDefaultColumnFamily(),
        List.of(encodeLowerBound(rangeVersion), encodeLowerBound(rangeVersion + 1)),
        /* includeEnd= */ false);
  }

  @Override
  public void close() {
    database.close();
    options.close();
  }

  private static byte[] encodeLowerBound(long rangeVersion) {
    return ByteBuffer.allocate(Long.BYTES).putLong(rangeVersion).array();
  }
}

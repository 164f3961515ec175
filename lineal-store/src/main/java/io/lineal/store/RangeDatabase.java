package io.lineal.store;

import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;

/**
 * The records of one store in RocksDB. All methods block. Reads may run concurrently with anything;
 * the other methods must be called one at a time.
 */
final class RangeDatabase implements AutoCloseable {
  private static final int READAHEAD_BYTES = 128 << 10;
  private static final int MAX_PAGE_ENTRY_COUNT = 512;

  private final Path directory;
  private final SlotRanges ranges;
  private final RocksResources resources;
  private final RocksDB database;
  private final Generations generations;

  /** Shared by reads, so that neither their generation nor the database is deleted under them. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private boolean closed;
  private @Nullable SstFileWriter rewriteFile;
  private Progress durableProgress = Progress.INITIAL;
  private volatile long diskBytes;
  private volatile long estimatedRecordCount;

  /** Consecutive records, and where to resume. */
  record Page(List<ScanPage.Entry> entries, ScanPosition next) {}

  /** How many incremental writes and rewrites a database has received. Neither ever decreases. */
  record Progress(long sequenceNumber, long rewriteCount) {
    static final Progress INITIAL = new Progress(0, 0);

    boolean isBehind(Progress other) {
      return sequenceNumber < other.sequenceNumber || rewriteCount < other.rewriteCount;
    }
  }

  @FunctionalInterface
  private interface RocksQuery<T> {
    T run() throws RocksDBException;
  }

  private RangeDatabase(
      Path directory, SlotRanges ranges, RocksResources resources, RocksDB database) {
    this.directory = directory;
    this.ranges = ranges;
    this.resources = resources;
    this.database = database;
    generations = new Generations(ranges.getRangeCount());
  }

  static RangeDatabase open(Path directory, SlotRanges ranges, RocksResources resources)
      throws IOException {
    RocksDB database = null;
    try {
      database = resources.openDatabase(directory);
      RangeDatabase result = new RangeDatabase(directory, ranges, resources, database);
      result.recoverGenerations();
      return result;
    } catch (RocksDBException e) {
      if (database != null) {
        database.close();
      }
      throw RocksResources.convertException(directory, e);
    }
  }

  Optional<byte[]> get(Key key) throws IOException {
    return runQuery(
        () -> {
          long generation = generations.getCurrent(ranges.getRange(key.getSlot()));
          byte[] storedKey = StoredKeys.encode(generation, key.getSlot(), key.getBytes());
          return Optional.ofNullable(database.get(storedKey));
        });
  }

  /** Returns the record of each key, or null where there is none. */
  List<byte @Nullable []> getAll(List<Key> keys) throws IOException {
    return runQuery(
        () -> {
          List<byte[]> storedKeys = new ArrayList<>(keys.size());
          for (Key key : keys) {
            long generation = generations.getCurrent(ranges.getRange(key.getSlot()));
            storedKeys.add(StoredKeys.encode(generation, key.getSlot(), key.getBytes()));
          }
          return keys.size() == 1
              ? Collections.singletonList(database.get(storedKeys.getFirst()))
              : database.multiGetAsList(storedKeys);
        });
  }

  /** Returns about {@code maxBytes} of the records after {@code from}, all from one range. */
  Page readPage(ScanPosition from, int maxBytes) throws IOException {
    return runQuery(
        () -> {
          long generation = generations.getCurrent(ranges.getRange(from.slot()));
          try (Slice upperBound = new Slice(StoredKeys.encodeLowerBound(generation + 1));
              ReadOptions options = new ReadOptions();
              RocksIterator iterator =
                  database.newIterator(
                      options.setIterateUpperBound(upperBound).setReadaheadSize(READAHEAD_BYTES))) {
            // Appending a zero byte gives the smallest key that is greater than afterKey.
            byte[] firstKey = Arrays.copyOf(from.afterKey(), from.afterKey().length + 1);
            iterator.seek(StoredKeys.encode(generation, from.slot(), firstKey));
            return collectPage(iterator, maxBytes, ranges.getRange(from.slot()));
          }
        });
  }

  /** Writes {@code batch} to the memtable. It is durable after the next {@link #sync}. */
  void writeIncrementally(int range, RecordBatch batch) throws IOException {
    try (WriteBatch writeBatch = new WriteBatch()) {
      batch.drain(generations.getCurrent(range), writeBatch::put);
      database.write(resources.getWriteOptions(), writeBatch);
      refreshStatistics();
    } catch (RocksDBException e) {
      throw RocksResources.convertException(directory, e);
    }
  }

  /** Appends {@code batch} to the file that will replace {@code range}. Keys must ascend. */
  void appendToRewrite(int range, RecordBatch batch) throws IOException {
    try {
      if (rewriteFile == null) {
        // After a crash during ingestion the path is a hard link to a live file: never truncate it.
        Files.deleteIfExists(getRewritePath());
        rewriteFile = resources.createFileWriter();
        rewriteFile.open(getRewritePath().toString());
      }
      batch.drain(generations.getNext(range), rewriteFile::put);
    } catch (RocksDBException e) {
      throw RocksResources.convertException(directory, e);
    }
  }

  /** Atomically and durably replaces the records of {@code range} with the appended ones. */
  void commitRewrite(int range) throws IOException {
    long replacedGeneration = generations.getCurrent(range);
    try (SstFileWriter file = Objects.requireNonNull(rewriteFile)) {
      rewriteFile = null;
      file.finish();
      database.ingestExternalFile(
          List.of(getRewritePath().toString()), resources.getIngestOptions());
      runExclusively(() -> generations.adopt(generations.getNext(range)));
      deleteGeneration(replacedGeneration);
      refreshStatistics();
    } catch (RocksDBException e) {
      throw RocksResources.convertException(directory, e);
    }
  }

  /** Makes every earlier write durable. */
  void sync() throws IOException {
    try {
      database.flush(resources.getFlushOptions());
      recordDurableProgress();
    } catch (RocksDBException e) {
      throw RocksResources.convertException(directory, e);
    }
  }

  Progress getDurableProgress() {
    return durableProgress;
  }

  /** Does not block, and any thread may call it. */
  long getDiskBytes() {
    return diskBytes;
  }

  /** Does not block, and any thread may call it. */
  long getEstimatedRecordCount() {
    return estimatedRecordCount;
  }

  @Override
  public void close() {
    runExclusively(() -> closed = true);
    if (rewriteFile != null) {
      rewriteFile.close();
    }
    database.close();
  }

  private void recoverGenerations() throws RocksDBException {
    List<Long> replacedGenerations = generations.recover(database);
    recordDurableProgress();
    for (long generation : replacedGenerations) {
      deleteGeneration(generation);
    }
  }

  /** Drops whole files; only records in the memtable or level 0 need a range tombstone. */
  private void deleteGeneration(long generation) throws RocksDBException {
    byte[] start = StoredKeys.encodeLowerBound(generation);
    byte[] end = StoredKeys.encodeLowerBound(generation + 1);
    database.deleteFilesInRanges(
        database.getDefaultColumnFamily(), List.of(start, end), /* includeEnd= */ false);
    try (RocksIterator iterator = database.newIterator()) {
      iterator.seek(start);
      iterator.status();
      if (iterator.isValid() && StoredKeys.decodeGeneration(iterator.key()) == generation) {
        database.deleteRange(resources.getWriteOptions(), start, end);
      }
    }
  }

  private Page collectPage(RocksIterator iterator, int maxBytes, int range)
      throws RocksDBException {
    List<ScanPage.Entry> entries = new ArrayList<>();
    long pageBytes = 0;
    for (; iterator.isValid(); iterator.next()) {
      Key key = StoredKeys.decodeKey(iterator.key());
      byte[] record = iterator.value();
      entries.add(new ScanPage.Entry(key, record));
      pageBytes += key.getBytes().length + record.length;
      if (pageBytes >= maxBytes || entries.size() == MAX_PAGE_ENTRY_COUNT) {
        return new Page(entries, ScanPosition.after(key));
      }
    }
    iterator.status();
    return new Page(entries, ScanPosition.atSlot(ranges.getEndSlot(range)));
  }

  private void recordDurableProgress() throws RocksDBException {
    durableProgress =
        new Progress(database.getLatestSequenceNumber(), generations.getRewriteCount());
    refreshStatistics();
  }

  private void refreshStatistics() throws RocksDBException {
    diskBytes =
        database.getLongProperty("rocksdb.live-sst-files-size")
            + database.getLongProperty("rocksdb.live-blob-file-size");
    estimatedRecordCount = database.getLongProperty("rocksdb.estimate-num-keys");
  }

  private <T> T runQuery(RocksQuery<T> query) throws IOException {
    Lock readLock = lock.readLock();
    readLock.lock();
    try {
      if (closed) {
        throw new IOException("the store in " + directory + " is closed");
      }
      return query.run();
    } catch (RocksDBException e) {
      throw RocksResources.convertException(directory, e);
    } finally {
      readLock.unlock();
    }
  }

  private void runExclusively(Runnable action) {
    Lock writeLock = lock.writeLock();
    writeLock.lock();
    try {
      action.run();
    } finally {
      writeLock.unlock();
    }
  }

  private Path getRewritePath() {
    return directory.resolve("rewrite.tmp");
  }
}

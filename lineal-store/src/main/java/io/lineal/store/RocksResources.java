package io.lineal.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileWriter;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.Status;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/** The RocksDB options and native objects that all stores of a process share. */
final class RocksResources implements AutoCloseable {
  /** A miss reads and decompresses one block (journal/beyond-memory.md). */
  private static final int BLOCK_BYTES = 4 << 10;

  /** A rewritten range is fully cached, so its file is rarely read, but often written. */
  private static final int REWRITE_BLOCK_BYTES = 16 << 10;

  /** The index entries between two restart points are delta-encoded, which saves memory. */
  private static final int INDEX_RESTART_INTERVAL = 16;

  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int MEMTABLE_BYTES = 64 << 20;
  private static final int BACKGROUND_JOB_COUNT = 6;
  private static final int MAX_MANIFEST_BYTES = 4 << 20;
  private static final int MAX_LOG_FILE_BYTES = 1 << 20;

  // Freeing many blocks at once stalls other files' fsyncs on a file system that discards them.
  private static final long DELETE_BYTES_PER_SECOND = 128 << 20;
  private static final long DELETE_CHUNK_BYTES = 8 << 20;
  private static final double MAX_TRASH_FRACTION = 0.25;

  private final Deque<AbstractNativeReference> nativeObjects = new ArrayDeque<>();
  private final Options options;
  private final Options rewriteOptions;
  private final EnvOptions fileOptions;
  private final WriteOptions writeOptions;
  private final FlushOptions flushOptions;
  private final IngestExternalFileOptions ingestOptions;

  /**
   * Loads RocksDB.
   *
   * @param libraryDirectory receives the native library under a fixed name; RocksDB's default is a
   *     new temporary file, which every killed process would leave behind
   * @param totalBytes the limit on the record caches, block cache and memtables together
   */
  RocksResources(Path libraryDirectory, long totalBytes) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(libraryDirectory.toAbsolutePath().toString());
    RocksDB.loadLibrary();
    options = registerObject(createOptions(RocksTuning.CURRENT.getMemtableBytes(totalBytes)));
    applyLayout(totalBytes);
    rewriteOptions =
        registerObject(
            new Options(options).setTableFormatConfig(createTableFormat(REWRITE_BLOCK_BYTES)));
    fileOptions = registerObject(new EnvOptions().setUseDirectWrites(true));
    writeOptions = registerObject(new WriteOptions().setDisableWAL(true));
    flushOptions =
        registerObject(new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true));
    ingestOptions =
        registerObject(
            new IngestExternalFileOptions().setMoveFiles(true).setWriteGlobalSeqno(false));
  }

  RocksDB openDatabase(Path directory) throws RocksDBException {
    return RocksDB.open(options, directory.toString());
  }

  SstFileWriter createFileWriter() {
    return new SstFileWriter(fileOptions, rewriteOptions);
  }

  WriteOptions getWriteOptions() {
    return writeOptions;
  }

  FlushOptions getFlushOptions() {
    return flushOptions;
  }

  IngestExternalFileOptions getIngestOptions() {
    return ingestOptions;
  }

  static IOException convertException(Path directory, RocksDBException cause) {
    String message = "the store in " + directory + " failed: " + cause.getMessage();
    return cause.getStatus() != null && cause.getStatus().getCode() == Status.Code.Corruption
        ? new CorruptStoreException(message, cause)
        : new IOException(message, cause);
  }

  @Override
  public void close() {
    while (!nativeObjects.isEmpty()) {
      nativeObjects.pop().close();
    }
  }

  /**
   * The record cache is the only cache: there is no block cache, and direct I/O bypasses the
   * kernel's. Indexes and filters stay in memory, so a miss costs one read.
   */
  private BlockBasedTableConfig createTableFormat(int blockBytes) {
    return new BlockBasedTableConfig()
        .setNoBlockCache(true)
        .setBlockSize(blockBytes)
        .setIndexBlockRestartInterval(INDEX_RESTART_INTERVAL)
        .setFilterPolicy(registerObject(new BloomFilter(BLOOM_BITS_PER_KEY)));
  }

  private void applyLayout(long totalBytes) {
    RocksTuning tuning = RocksTuning.CURRENT;
    options.setMaxWriteBufferNumber(4).setAllowConcurrentMemtableWrite(false);
    switch (tuning.layout()) {
      case LEVELED -> options.setMaxBytesForLevelBase(64 << 20).setTargetFileSizeBase(16 << 20);
      case UNIVERSAL ->
          options
              .setCompactionStyle(CompactionStyle.UNIVERSAL)
              .setLevel0FileNumCompactionTrigger(8)
              .setCompactionOptionsUniversal(
                  registerObject(new CompactionOptionsUniversal())
                      .setMaxSizeAmplificationPercent(50));
      case BLOB -> {
        HyperClockCache blockCache =
            registerObject(
                new HyperClockCache(tuning.getBlockCacheBytes(totalBytes), BLOCK_BYTES, -1, false));
        options
            .setTableFormatConfig(
                createTableFormat(BLOCK_BYTES)
                    .setNoBlockCache(false)
                    .setBlockCache(blockCache)
                    .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash))
            .setCompressionType(CompressionType.NO_COMPRESSION)
            // The levels hold only keys and addresses, about 40 bytes a record.
            .setMaxBytesForLevelBase(4 << 20)
            .setTargetFileSizeBase(2 << 20)
            .setEnableBlobFiles(true)
            .setMinBlobSize(256)
            .setBlobFileSize(16 << 20)
            .setBlobCompressionType(CompressionType.LZ4_COMPRESSION)
            .setEnableBlobGarbageCollection(true)
            .setBlobGarbageCollectionAgeCutoff(tuning.blobAgeCutoff())
            .setBlobGarbageCollectionForceThreshold(0.6)
            .setBlobCompactionReadaheadSize(256 << 10);
      }
    }
  }

  private Options createOptions(long memtableBytes) throws IOException {
    return new Options()
        .setCreateIfMissing(true)
        .setParanoidChecks(true)
        .setTableFormatConfig(createTableFormat(BLOCK_BYTES))
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setUseDirectReads(true)
        .setUseDirectIoForFlushAndCompaction(true)
        .setMaxOpenFiles(-1)
        .setWriteBufferSize(MEMTABLE_BYTES)
        .setWriteBufferManager(
            registerObject(
                new WriteBufferManager(memtableBytes, registerObject(new LRUCache(memtableBytes)))))
        .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT)
        .setLevelCompactionDynamicLevelBytes(true)
        .setSstPartitionerFactory(
            registerObject(new SstPartitionerFixedPrefixFactory(StoredKeys.GENERATION_BYTES)))
        .setSstFileManager(registerObject(createFileManager()))
        .setAvoidFlushDuringShutdown(true)
        .setMaxManifestFileSize(MAX_MANIFEST_BYTES)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(MAX_LOG_FILE_BYTES)
        .setKeepLogFileNum(2)
        .setStatsDumpPeriodSec(0);
  }

  private static SstFileManager createFileManager() throws IOException {
    try {
      return new SstFileManager(
          Env.getDefault(), null, DELETE_BYTES_PER_SECOND, MAX_TRASH_FRACTION, DELETE_CHUNK_BYTES);
    } catch (RocksDBException e) {
      throw new IOException("cannot create RocksDB's file manager", e);
    }
  }

  private <T extends AbstractNativeReference> T registerObject(T nativeObject) {
    nativeObjects.push(nativeObject);
    return nativeObject;
  }
}

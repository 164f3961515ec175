package io.lineal.store;

import io.lineal.core.spi.Scheduler;
import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The stores of one process, and the memory, threads and RocksDB resources that they share.
 *
 * <p>Its methods block. They may run concurrently for different partitions.
 */
public final class StoreEngine implements AutoCloseable {
  public static final int FORMAT_VERSION = StateFile.FORMAT_VERSION;

  /** Where a rewrite becomes cheaper than an incremental write; see journal/checkpoints.md. */
  static final double REWRITE_DIRTY_FRACTION = 0.25;

  private static final long MIN_CACHE_BYTES = 1 << 20;
  private static final int READ_THREAD_COUNT = 96;
  private static final int WRITE_THREAD_COUNT = 8;

  private final Path dataDirectory;
  private final long cacheBytes;
  private final double rewriteDirtyFraction;
  private final RocksResources resources;
  private final PagePool pagePool = new PagePool();
  private final ExecutorService readThreads = createThreadPool("store-read-", READ_THREAD_COUNT);
  private final ExecutorService writeThreads = createThreadPool("store-write-", WRITE_THREAD_COUNT);

  /** The most recent store of each partition, which may be closed. */
  private final Map<Integer, CachedStore> stores = new ConcurrentHashMap<>();

  /**
   * Creates {@code dataDirectory} if it is missing. Its file system must support direct I/O.
   *
   * @param cacheBytes the limit on all record caches together; it is divided among the open stores
   *     in proportion to their slots, and committed only as it is used
   */
  public StoreEngine(Path dataDirectory, long cacheBytes) throws IOException {
    this(dataDirectory, cacheBytes, REWRITE_DIRTY_FRACTION);
  }

  StoreEngine(Path dataDirectory, long cacheBytes, double rewriteDirtyFraction) throws IOException {
    if (cacheBytes < MIN_CACHE_BYTES) {
      throw new IllegalArgumentException(
          "cacheBytes is " + cacheBytes + "; expected at least " + MIN_CACHE_BYTES);
    }
    this.dataDirectory = dataDirectory;
    this.cacheBytes = RocksTuning.CURRENT.getRecordCacheBytes(cacheBytes);
    this.rewriteDirtyFraction = rewriteDirtyFraction;
    DurableFiles.createDirectories(dataDirectory);
    resources = new RocksResources(dataDirectory, cacheBytes);
  }

  /**
   * Opens or creates the store of {@code partition}. Its cache is then filled in the background.
   *
   * @param owner the thread that will use the store; its {@code execute} must be thread-safe
   * @param onFailure runs on {@code owner}, at most once, after an I/O error or with a {@link
   *     CorruptStoreException}; no other callback runs after it, and the store must be closed
   * @throws CorruptStoreException if the files are damaged
   */
  public PartitionStore open(
      int partition, int firstSlot, int endSlot, Scheduler owner, Consumer<Throwable> onFailure)
      throws IOException {
    SlotRanges ranges = new SlotRanges(firstSlot, endSlot);
    waitUntilClosed(partition);
    StoreDirectory directory = getDirectory(partition);
    StoreDirectory.Contents contents = directory.open(ranges, resources);
    CachedStore store =
        new CachedStore(
            directory,
            contents,
            new RecordCache(pagePool, ranges, cacheBytes),
            new StoreTasks(owner, readThreads, writeThreads, onFailure),
            rewriteDirtyFraction,
            this::divideCache);
    stores.put(partition, store);
    divideCache();
    return store;
  }

  /** Deletes the files of {@code partition}, if it has any. Its store must not be open. */
  public void destroy(int partition) throws IOException {
    waitUntilClosed(partition);
    getDirectory(partition).destroy();
  }

  /** Closes the stores that are still open. Their owner threads must have stopped. */
  @Override
  public void close() {
    stores.values().forEach(CachedStore::close);
    stores.keySet().forEach(this::waitUntilClosed);
    readThreads.close();
    writeThreads.close();
    resources.close();
    pagePool.close();
  }

  /** Returns the off-heap memory that the caches have taken from the operating system. */
  long getAllocatedBytes() {
    return pagePool.getAllocatedBytes();
  }

  private synchronized void divideCache() {
    List<CachedStore> openStores = stores.values().stream().filter(CachedStore::isOpen).toList();
    int slotCount = openStores.stream().mapToInt(CachedStore::getSlotCount).sum();
    for (CachedStore store : openStores) {
      store.setCapacityBytes(cacheBytes / slotCount * store.getSlotCount());
    }
  }

  private void waitUntilClosed(int partition) {
    CachedStore store = stores.get(partition);
    if (store != null) {
      store.waitUntilFilesClosed();
      stores.remove(partition);
    }
  }

  private StoreDirectory getDirectory(int partition) {
    return new StoreDirectory(dataDirectory.resolve("partition-" + partition));
  }

  /** The queue needs no limit of its own, because each store limits the work that it submits. */
  private static ExecutorService createThreadPool(String namePrefix, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}

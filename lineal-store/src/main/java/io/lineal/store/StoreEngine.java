package io.lineal.store;

import io.lineal.core.format.SlotRange;
import io.lineal.core.spi.Scheduler;
import io.lineal.encryption.Keyring;
import io.lineal.files.DurableFiles;
import io.lineal.protocol.Slots;
import io.lineal.store.disk.AioReader;
import io.lineal.store.disk.CorruptStoreException;
import io.lineal.store.disk.DirectDirectory;
import io.lineal.store.disk.DiskCongestion;
import io.lineal.store.disk.DiskReader;
import io.lineal.store.disk.StoreTasks;
import io.lineal.store.disk.ThreadedReader;
import io.lineal.store.log.RecordLog;
import io.lineal.store.log.Segment;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The stores of one process, and the memory and threads that they share.
 *
 * <p>Its methods block. They may run concurrently for different partitions.
 */
public final class StoreEngine implements AutoCloseable {
  public static final int FORMAT_VERSION = RecordLog.FORMAT_VERSION;
  public static final int ENCRYPTED_FORMAT_VERSION = RecordLog.ENCRYPTED_FORMAT_VERSION;

  /**
   * What a store's record cache keeps, however large its index is. In a smaller one, the cache's
   * own tables leave so little that parallel loads evict each other (journal/oversized-index.md).
   */
  private static final long MIN_CACHE_BYTES = 1 << 20;

  /** Each size class in use has a partly filled page, and there are about 25 in a typical store. */
  private static final int MIN_PAGES_PER_STORE = 512;

  /** Of the records and the deltas together, with values of any size up to 16 KiB. */
  private static final int PARTLY_FILLED_PAGE_COUNT = 100;

  private static final long OFFLINE_CACHE_BYTES = 8 << 20;
  private static final int READ_THREAD_COUNT = 32;

  private final Path dataDirectory;
  private final long cacheBytes;
  private final Duration maxSegmentAge;
  private final Keyring keyring;

  /** By page size. Partitions are equally large, so there is rarely more than one. */
  private final Map<Integer, PagePool> pagePools = new ConcurrentHashMap<>();

  private final AtomicLong offeredBytes = new AtomicLong();
  private final DiskCongestion congestion = new DiskCongestion(System.nanoTime());
  private final ExecutorService readThreads = createReadThreads();

  /** Each store has at most one write in progress. */
  private final ExecutorService writeThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("store-write-", 0).daemon().factory());

  private final List<AioReader> aioReaders = new CopyOnWriteArrayList<>();

  /** The most recent store of each partition, which may be closed. */
  private final Map<Integer, CachedStore> stores = new ConcurrentHashMap<>();

  /**
   * Creates {@code dataDirectory} if it is missing. Its file system must support direct I/O.
   *
   * @param cacheBytes the limit on all record caches and key indexes together; it is divided among
   *     the open stores in proportion to their slots, and committed only as it is used
   * @param maxSegmentAge the age at which a segment is rewritten without its dead entries
   */
  public StoreEngine(Path dataDirectory, long cacheBytes, Duration maxSegmentAge, Keyring keyring)
      throws IOException {
    if (cacheBytes < MIN_CACHE_BYTES) {
      throw new IllegalArgumentException(
          "cacheBytes is " + cacheBytes + "; expected at least " + MIN_CACHE_BYTES);
    }
    this.dataDirectory = dataDirectory;
    this.cacheBytes = cacheBytes;
    this.maxSegmentAge = maxSegmentAge;
    this.keyring = keyring;
    DurableFiles.createDirectories(dataDirectory);
  }

  /**
   * Returns the memory outside the heap that {@code storeCount} stores take beyond {@code
   * cacheBytes}: their minimum caches, and partly filled pages.
   */
  public static long computeOverheadBytes(long cacheBytes, int storeCount) {
    long pageBytes =
        Math.clamp(
            cacheBytes / storeCount / MIN_PAGES_PER_STORE,
            PagePool.MIN_PAGE_BYTES,
            PagePool.MAX_PAGE_BYTES);
    return Math.max(storeCount * MIN_CACHE_BYTES - cacheBytes, 0)
        + pageBytes * PARTLY_FILLED_PAGE_COUNT * storeCount;
  }

  /** Returns a reader for one of {@code loopCount} event loops. It is closed with this engine. */
  public AioReader createAioReader(Executor owner, int loopCount) throws IOException {
    AioReader reader = new AioReader(owner, readThreads, loopCount);
    aioReaders.add(reader);
    return reader;
  }

  /** Returns a reader for an owner that has no event loop. Each read costs two thread switches. */
  public DiskReader createThreadedReader(Executor owner) {
    return new ThreadedReader(readThreads, owner);
  }

  /**
   * Opens or creates the store of {@code partition}. Its cache is then filled in the background.
   *
   * @param owner the thread that will use the store; its {@code execute} must be thread-safe
   * @param reader runs its callbacks on that thread
   * @param onFailure runs on {@code owner}, at most once, after an error that only opening the
   *     store again can resolve; no other callback runs after it, and the store must be closed
   * @throws io.lineal.encryption.MissingKeyException if the files need another master key
   * @throws CorruptStoreException if the files are damaged so that the keys are not all known
   */
  public PartitionStore open(
      int partition,
      SlotRange slots,
      Scheduler owner,
      DiskReader reader,
      Consumer<Throwable> onFailure)
      throws IOException {
    if (getPaths(partition).hasVersion1Store()) {
      String message = "the store in " + getPaths(partition).store() + " has format version 1";
      throw Files.exists(getPaths(partition).getDamageMarker())
          ? new CorruptStoreException(message + ", and is damaged", null)
          : new IOException(message);
    }
    PartitionPaths paths = prepareStore(partition, slots);
    StoreTasks tasks = new StoreTasks(owner, reader, congestion, onFailure);
    CachedStore store = openStore(paths, slots, tasks, cacheBytes, this::divideCache);
    stores.put(partition, store);
    divideCache();
    tasks.execute(store::start);
    return store;
  }

  /** Opens the store of {@code partition} for a tool. */
  public OfflineStore openOffline(int partition, SlotRange slots) throws IOException {
    return openOffline(prepareStore(partition, slots), slots);
  }

  /**
   * Makes the next {@link #open} create an empty store, and keeps the present files until {@link
   * #deleteReplaced}. If earlier ones are still kept, the present ones were only a partial copy.
   */
  public void startReplacement(int partition) throws IOException {
    waitUntilClosed(partition);
    PartitionPaths paths = getPaths(partition);
    if (Files.exists(paths.getReplaced())) {
      paths.deleteDirectory(paths.store());
    } else if (Files.exists(paths.store())) {
      DurableFiles.move(paths.store(), paths.getReplaced());
    }
  }

  /** Deletes the files that {@link #startReplacement} has kept, if any. */
  public void deleteReplaced(int partition) throws IOException {
    PartitionPaths paths = getPaths(partition);
    paths.deleteDirectory(paths.getReplaced());
  }

  /** Deletes the files of {@code partition}, if it has any. Its store must not be open. */
  public void destroy(int partition) throws IOException {
    waitUntilClosed(partition);
    deleteReplaced(partition);
    PartitionPaths paths = getPaths(partition);
    paths.deleteDirectory(paths.store());
  }

  /** Closes the stores that are still open. Their owner threads must have stopped. */
  @Override
  public void close() {
    stores.values().forEach(CachedStore::close);
    stores.keySet().forEach(this::waitUntilClosed);
    aioReaders.forEach(AioReader::close);
    readThreads.close();
    writeThreads.close();
    pagePools.values().forEach(PagePool::close);
  }

  /** Returns the off-heap memory that the caches have taken from the operating system. */
  long getAllocatedBytes() {
    return pagePools.values().stream().mapToLong(PagePool::getAllocatedBytes).sum();
  }

  private PartitionPaths prepareStore(int partition, SlotRange slots) throws IOException {
    if (slots.firstSlot() < 0 || slots.getSlotCount() <= 0 || slots.endSlot() > Slots.COUNT) {
      throw new IllegalArgumentException(
          "slots is " + slots + "; expected a non-empty interval below " + Slots.COUNT);
    }
    waitUntilClosed(partition);
    PartitionPaths paths = getPaths(partition);
    paths.prepareStore();
    return paths;
  }

  private OfflineStore openOffline(PartitionPaths paths, SlotRange slots) throws IOException {
    return new OfflineStore(
        (owner, onFailure) -> {
          StoreTasks tasks =
              new StoreTasks(owner, createThreadedReader(owner), congestion, onFailure);
          CachedStore store = openStore(paths, slots, tasks, OFFLINE_CACHE_BYTES, () -> {});
          tasks.execute(store::start);
          return store;
        });
  }

  private CachedStore openStore(
      PartitionPaths paths, SlotRange slots, StoreTasks tasks, long memoryBytes, Runnable onClose)
      throws IOException {
    PagePool pagePool = selectPagePool(slots);
    RecordLog log =
        RecordLog.open(
            new DirectDirectory(paths.store()),
            slots,
            Segment.MAX_BYTES,
            pagePool,
            tasks,
            writeThreads,
            keyring);
    return new CachedStore(
        slots,
        pagePool,
        log,
        tasks,
        memoryBytes,
        MIN_CACHE_BYTES,
        new MemoryLoan(offeredBytes),
        maxSegmentAge,
        onClose);
  }

  private PagePool selectPagePool(SlotRange slots) {
    long minShareBytes = cacheBytes / Slots.COUNT * slots.getSlotCount();
    int pageBytes =
        Math.clamp(
            minShareBytes / MIN_PAGES_PER_STORE, PagePool.MIN_PAGE_BYTES, PagePool.MAX_PAGE_BYTES);
    return pagePools.computeIfAbsent(
        Integer.highestOneBit(pageBytes), bytes -> new PagePool(bytes));
  }

  private synchronized void divideCache() {
    List<CachedStore> openStores = stores.values().stream().filter(CachedStore::isOpen).toList();
    int slotCount = openStores.stream().mapToInt(CachedStore::getSlotCount).sum();
    for (CachedStore store : openStores) {
      store.setMemoryBytes(cacheBytes / slotCount * store.getSlotCount());
    }
  }

  private void waitUntilClosed(int partition) {
    CachedStore store = stores.get(partition);
    if (store != null) {
      store.waitUntilFilesClosed();
      stores.remove(partition);
    }
  }

  private PartitionPaths getPaths(int partition) {
    return PartitionPaths.of(dataDirectory, partition);
  }

  /** The queue needs no limit of its own, because each reader limits its reads in flight. */
  private static ExecutorService createReadThreads() {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            READ_THREAD_COUNT,
            READ_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("store-read-", 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}

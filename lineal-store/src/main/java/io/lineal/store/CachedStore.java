package io.lineal.store;

import io.lineal.core.StoreStatistics;
import io.lineal.core.format.SlotRange;
import io.lineal.core.spi.FilePage;
import io.lineal.core.spi.FilePosition;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import io.lineal.store.log.CacheAccess;
import io.lineal.store.log.Cleaner;
import io.lineal.store.log.FileScanner;
import io.lineal.store.log.RecordLog;
import io.lineal.store.log.Warmer;
import io.lineal.store.memory.PagePool;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Connects a store's cache and log to the components that fill, drain, scan and clean them. */
final class CachedStore implements PartitionStore {
  private static final double WARM_FRACTION = 0.9;

  private static final long LOAN_PERIOD_NANOS = Duration.ofMillis(25).toNanos();
  private static final long IDLE_LOAN_PERIOD_NANOS = Duration.ofMillis(500).toNanos();

  private final SlotRange slots;
  private final RecordCache cache;
  private final RecordUpdater updater;
  private final UncachedUpdater uncachedUpdater;
  private final RecordLog log;
  private final StoreTasks tasks;
  private final Cleaner cleaner;
  private final WriteBack writeBack;
  private final Flusher flusher;
  private final Evictor evictor;
  private final Loader loader;
  private final Warmer warmer;
  private final HitSampler hitSampler;
  private final HotKeyLoader hotKeyLoader;
  private final FileScanner fileScanner;
  private final MemoryLoan loan;
  private final MemoryBudget memory;
  private final byte @Nullable [] initialMetadata;
  private final Runnable onClose;
  private final List<Key> uncachedKeys = new ArrayList<>();
  private Consumer<Key> damageListener = _ -> {};
  private volatile @Nullable CompletableFuture<?> filesClosed;
  private long lookupCount;
  private long missCount;
  private long loanMissCount;

  /**
   * Creates a store. The owner thread must then call {@link #start}.
   *
   * @param minCacheBytes the capacity that the record cache keeps, even beyond {@code memoryBytes}
   */
  CachedStore(
      SlotRange slots,
      PagePool pool,
      RecordLog log,
      StoreTasks tasks,
      long memoryBytes,
      long minCacheBytes,
      MemoryLoan loan,
      Duration maxSegmentAge,
      Runnable onClose) {
    this.slots = slots;
    this.cache = new RecordCache(pool);
    RecordBuffer buffer = new RecordBuffer(cache);
    this.log = log;
    this.tasks = tasks;
    this.loan = loan;
    this.onClose = onClose;
    initialMetadata = log.getFiles().getMetadata();
    memory = new MemoryBudget(slots, cache, log, tasks, loan, memoryBytes, minCacheBytes);
    cleaner = new Cleaner(log, tasks, new Access(), maxSegmentAge);
    warmer = new Warmer(log, tasks, new Access());
    fileScanner = new FileScanner(cache, log, tasks);
    writeBack = new WriteBack(cache, buffer, log, cleaner, () -> memory.areDeltasAbove(1));
    flusher = new Flusher(cache, log, writeBack, tasks);
    evictor = new Evictor(cache, writeBack, tasks, memory::isCacheAbove);
    updater = new RecordUpdater(cache, buffer, evictor);
    loader = new Loader(cache, log, tasks, evictor, key -> damageListener.accept(key));
    uncachedUpdater = new UncachedUpdater(cache, log, memory, loader, evictor);
    hitSampler = new HitSampler(cache);
    hotKeyLoader = new HotKeyLoader(cache, loader, tasks);
  }

  void start() {
    log.start();
    cleaner.start();
    warmer.start();
    memory.start();
    tasks.schedule(LOAN_PERIOD_NANOS, this::adjustLoan);
  }

  @Override
  public long findCached(byte[] key, int keyLength, long keyHash) {
    checkOpen();
    long cell = cache.find(key, keyLength, keyHash);
    if (cell == RecordCache.NONE) {
      return NOT_CACHED;
    }
    lookupCount++;
    cache.countReference(cell);
    hitSampler.countHit(cell);
    return cell;
  }

  @Override
  public long find(Key key) {
    long cell = findCached(key.getBytes(), key.getBytes().length, key.getHash());
    if (cell != NOT_CACHED) {
      return cell;
    }
    lookupCount++;
    if (isFullyCached() || log.getIndex().find(key) == null) {
      return ABSENT;
    }
    missCount++;
    return NOT_CACHED;
  }

  @Override
  public void prefetch(List<Key> keys) {
    checkOpen();
    cache.prefetch(keys);
    if (keys.size() > 1 && !isFullyCached()) {
      uncachedKeys.clear();
      for (Key key : keys) {
        if (cache.find(key) == RecordCache.NONE) {
          uncachedKeys.add(key);
        }
      }
      log.prefetch(uncachedKeys);
    }
  }

  @Override
  public void prefetch(long[] keyHashes, int count) {
    checkOpen();
    cache.prefetch(keyHashes, count);
  }

  @Override
  public void copyValue(long handle, ByteBuffer target) {
    cache.copyValue(handle, target);
  }

  @Override
  public int getLength(long handle) {
    return cache.getLength(handle);
  }

  @Override
  public void read(long handle, int offset, byte[] target, int targetOffset, int length) {
    cache.read(handle, offset, target, targetOffset, length);
  }

  @Override
  public void applyDelta(Key key, long handle, byte[] source, int sourceOffset, int length) {
    Objects.checkFromIndexSize(sourceOffset, length, source.length);
    if (!updater.tryApplyDelta(key, handle, source, sourceOffset)) {
      byte[] record = FieldMerger.applyDelta(cache.copyRecord(handle), source, sourceOffset);
      put(key, record, 0, record.length);
    }
  }

  @Override
  public void put(Key key, byte[] source, int sourceOffset, int length) {
    checkKey(key);
    Objects.checkFromIndexSize(sourceOffset, length, source.length);
    if (length < RecordFormat.HEADER_BYTES || length > RecordFormat.MAX_BYTES) {
      throw new IllegalArgumentException(
          "value length is "
              + length
              + " bytes; expected "
              + RecordFormat.HEADER_BYTES
              + " to "
              + RecordFormat.MAX_BYTES);
    }
    long cell = cache.find(key);
    if (cell == RecordCache.NONE) {
      log.getIndex().addIfAbsent(key);
    }
    cache.setTag(cache.put(key, cell, source, sourceOffset, length), ChangedFields.ALL);
    log.getExpiries()
        .put(
            key,
            RecordFormat.getExpiryMillis(source, sourceOffset),
            RecordFormat.getMasterSite(source, sourceOffset));
    evictor.scheduleIfNeeded();
  }

  @Override
  public void insertCompressed(
      Key key, byte[] record, int length, byte[] body, int bodyOffset, int bodyLength) {
    checkKey(key);
    log.appendCompressed(key, record, length, body, bodyOffset, bodyLength);
    log.getExpiries()
        .put(key, RecordFormat.getExpiryMillis(record, 0), RecordFormat.getMasterSite(record, 0));
    if (!memory.isCacheAbove(1)) {
      cache.addClean(key, record, length);
    }
    evictor.scheduleIfNeeded();
  }

  @Override
  public boolean peekUncached(Key key, int deltaLength, byte[] header) {
    return uncachedUpdater.peekHeader(key, deltaLength, header);
  }

  @Override
  public byte @Nullable [] findOutline(Key key, int deltaLength) {
    return uncachedUpdater.findOutline(key, deltaLength);
  }

  @Override
  public void putDelta(Key key, byte[] source, int sourceOffset, int length) {
    checkKey(key);
    uncachedUpdater.putDelta(key, source, sourceOffset, length);
  }

  @Override
  public boolean isUnreadable(Key key) {
    return uncachedUpdater.isUnreadable(key);
  }

  @Override
  public boolean hasDeltaCapacity(Key key, int deltaLength) {
    return log.hasDeltaCapacity(key, deltaLength, Integer.MAX_VALUE);
  }

  @Override
  public void remove(Key key) {
    checkKey(key);
    long cell = cache.find(key);
    if (cell != RecordCache.NONE) {
      cache.remove(cell);
    }
    log.getExpiries().remove(key);
    log.removeKey(key);
  }

  @Override
  public void load(Key key, Runnable onCached) {
    checkKey(key);
    loader.load(key, onCached);
  }

  @Override
  public List<Key> takeHitSample(int hitsPerKey) {
    return hitSampler.takeSample(hitsPerKey);
  }

  @Override
  public void cacheHotKeys(List<Key> keys) {
    checkOpen();
    if (!isFullyCached()) {
      hotKeyLoader.replaceKeys(keys);
    }
  }

  @Override
  public boolean isWarming() {
    return warmer.isRunning();
  }

  @Override
  public List<Key> findExpiredKeys(long nowMillis, IntPredicate masterSites, int maxCount) {
    checkOpen();
    return log.getExpiries().findExpiredKeys(nowMillis, masterSites, maxCount);
  }

  @Override
  public boolean isFull() {
    return (evictor.isActive() && cache.getDirtyBytes() > 0 && memory.isCacheAbove(1))
        || log.getFiles().isOverfull();
  }

  @Override
  public boolean isDiskStalled() {
    return log.getFiles().isStalled();
  }

  @Override
  public boolean isDiskWriting() {
    return tasks.isDiskWriting();
  }

  @Override
  public void setDamageListener(Consumer<Key> listener) {
    damageListener = listener;
    tasks.execute(() -> log.getDamagedDeltaKeys().forEach(listener));
  }

  @Override
  public void scanFiles(
      FilePosition from, int maxBytes, MutationFilter filter, Consumer<FilePage> onPage) {
    checkOpen();
    tasks.execute(() -> fileScanner.scan(from, maxBytes, filter, onPage));
  }

  @Override
  public void scan(
      ScanPosition from,
      long minAddress,
      int maxBytes,
      MutationFilter filter,
      Consumer<ScanPage> onPage) {
    checkOpen();
    tasks.execute(() -> new Scanner(cache, log, minAddress, maxBytes, filter, onPage).scan(from));
  }

  @Override
  public RecordPass startPass(int firstSlot) {
    checkOpen();
    return new RecordPass(this, log, firstSlot);
  }

  @Override
  public ScanPage scanHeaders(ScanPosition from, int maxKeyCount) {
    checkOpen();
    return new HeaderScanner(cache, log).scanHeaders(from, maxKeyCount);
  }

  @Override
  public void flush(long durationNanos, Runnable onDurable) {
    checkOpen();
    flusher.startFlush(durationNanos, onDurable);
  }

  @Override
  public void expediteFlush() {
    flusher.expediteOldestFlush();
  }

  @Override
  public void saveMetadata(byte[] metadata, Runnable onDurable) {
    checkOpen();
    log.getFiles().saveMetadata(metadata, onDurable);
  }

  @Override
  public byte @Nullable [] getInitialMetadata() {
    return initialMetadata;
  }

  @Override
  public void setLeading(boolean leading) {
    loan.setLeading(leading);
  }

  @Override
  public StoreStatistics getStatistics() {
    return new StoreStatistics(
        log.getIndex().getKeyCount(),
        cache.getUsedBytes() + memory.getIndexBytes() + memory.getDeltaBytes(),
        memory.getIndexBytes(),
        memory.getDeltaBytes(),
        cache.getDirtyBytes(),
        lookupCount - missCount,
        missCount,
        tasks.getReadCount(),
        log.getFiles().getDiskBytes(),
        log.getLiveBytes(),
        isFullyCached(),
        log.getFiles().getBytesByMasterKey());
  }

  @Override
  public void close() {
    if (isOpen()) {
      tasks.stop();
      filesClosed = log.close();
      cache.release();
      loan.cancel();
      onClose.run();
    }
  }

  boolean isOpen() {
    return filesClosed == null;
  }

  /** Blocks until a closed store has released its files. */
  void waitUntilFilesClosed() {
    CompletableFuture<?> future = filesClosed;
    if (future == null) {
      throw new IllegalStateException("the store of " + slots + " is still open");
    }
    future.join();
  }

  int getSlotCount() {
    return slots.getSlotCount();
  }

  /** Sets the limit on the cache and the index together. Any thread may call this. */
  void setMemoryBytes(long newMemoryBytes) {
    tasks.execute(
        () -> {
          memory.setMemoryBytes(newMemoryBytes);
          evictor.scheduleIfNeeded();
          warmer.start();
        });
  }

  private void adjustLoan() {
    boolean hasChanged = memory.adjustLoan(!isFullyCached() && memory.isCacheAbove(WARM_FRACTION));
    evictor.scheduleIfNeeded();
    boolean isIdle = isFullyCached() || (!hasChanged && missCount == loanMissCount);
    loanMissCount = missCount;
    tasks.schedule(isIdle ? IDLE_LOAN_PERIOD_NANOS : LOAN_PERIOD_NANOS, this::adjustLoan);
  }

  @Override
  public boolean isFullyCached() {
    return cache.getRecordCount() == log.getIndex().getKeyCount();
  }

  private void checkOpen() {
    if (!isOpen()) {
      throw new IllegalStateException("the store of " + slots + " is closed");
    }
  }

  private void checkKey(Key key) {
    checkOpen();
    if (key.getSlot() < slots.firstSlot() || key.getSlot() >= slots.endSlot()) {
      throw new IllegalArgumentException(
          "the key has slot " + key.getSlot() + ", which is outside " + slots);
    }
  }

  private final class Access implements CacheAccess {
    @Override
    public boolean isCached(Key key) {
      return cache.find(key) != RecordCache.NONE;
    }

    @Override
    public void prefetch(List<Key> keys) {
      cache.prefetch(keys);
    }

    @Override
    public boolean needsWarming() {
      return !isFullyCached() && !memory.isCacheAbove(WARM_FRACTION);
    }

    @Override
    public long getMaxDeltaBytes() {
      return memory.getMaxDeltaBytes();
    }

    @Override
    public void addRecord(Key key, byte[] record, int length) {
      if (RecordFormat.isDamaged(record, 0)) {
        reportDamage(key); // The listener may not be set yet, so only a load caches a placeholder.
        return;
      }
      cache.addClean(key, record, length);
      writeBack.releaseDeltaBody(key);
      evictor.scheduleIfNeeded();
    }

    @Override
    public boolean tryWriteBack(Key key) {
      long cell = cache.find(key);
      if (cell == RecordCache.NONE || loader.isPlaceholder(key)) {
        return false;
      }
      writeBack.writeRecord(key, cell);
      return true;
    }

    @Override
    public void writeChanges(Key key) {
      writeBack.writeChanges(key, cache.find(key));
    }

    @Override
    public void reportDamage(Key key) {
      damageListener.accept(key);
    }
  }
}

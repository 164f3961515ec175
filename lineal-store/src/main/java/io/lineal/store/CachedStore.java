package io.lineal.store;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a store's cache to the components that fill, drain and scan it. */
final class CachedStore implements PartitionStore {
  private final StoreDirectory directory;
  private final SlotRanges ranges;
  private final RangeDatabase database;
  private final byte @Nullable [] initialMetadata;
  private final RecordCache cache;
  private final StoreTasks tasks;
  private final Evictor evictor;
  private final Loader loader;
  private final Warmer warmer;
  private final WriteBack writeBack;
  private final Runnable onClose;
  private volatile @Nullable CompletableFuture<?> filesClosed;
  private long lookupCount;
  private long missCount;

  CachedStore(
      StoreDirectory directory,
      StoreDirectory.Contents contents,
      RecordCache cache,
      StoreTasks tasks,
      double rewriteDirtyFraction,
      Runnable onClose) {
    this.directory = directory;
    this.cache = cache;
    this.tasks = tasks;
    this.onClose = onClose;
    ranges = cache.getRanges();
    database = contents.database();
    initialMetadata = contents.metadata();
    evictor = new Evictor(cache, tasks, this::isPinned);
    loader = new Loader(cache, database, tasks, evictor::runStep);
    warmer = new Warmer(cache, database, tasks);
    writeBack =
        new WriteBack(cache, database, tasks, rewriteDirtyFraction, evictor::scheduleIfNeeded);
    if (database.getDurableProgress().equals(RangeDatabase.Progress.INITIAL)) {
      cache.markCompleteBefore(ranges.endSlot());
    }
  }

  @Override
  public long find(Key key) {
    checkOpen();
    long handle = cache.find(key);
    lookupCount++;
    if (handle == NOT_CACHED) {
      missCount++;
    }
    return handle;
  }

  @Override
  public void prefetch(List<Key> keys) {
    checkOpen();
    cache.prefetch(keys);
  }

  @Override
  public int getLength(long handle) {
    return cache.getHeap().getValueLength(handle);
  }

  @Override
  public void read(long handle, int offset, byte[] target, int targetOffset, int length) {
    cache.getHeap().readValue(handle, offset, target, targetOffset, length);
  }

  @Override
  public void patch(long handle, int offset, byte[] source, int sourceOffset, int length) {
    Objects.checkFromIndexSize(sourceOffset, length, source.length);
    cache.patch(handle, offset, source, sourceOffset, length);
    writeBack.scheduleIfUnderPressure();
  }

  @Override
  public void put(Key key, byte[] source, int sourceOffset, int length) {
    checkOpen();
    checkSlot(key);
    Objects.checkFromIndexSize(sourceOffset, length, source.length);
    if (length < RecordFormat.HEADER_BYTES || length > RecordFormat.MAX_BYTES) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "value length is %d bytes; expected %d to %d",
              length,
              RecordFormat.HEADER_BYTES,
              RecordFormat.MAX_BYTES));
    }
    cache.put(key, source, sourceOffset, length);
    relieveCache();
  }

  @Override
  public void load(Key key, Runnable onCached) {
    checkOpen();
    checkSlot(key);
    loader.load(key, onCached);
  }

  @Override
  public boolean isFull() {
    return cache.getDirtyBytes() > 0 && cache.isAbove(1);
  }

  @Override
  public void scan(
      ScanPosition from, int maxBytes, MutationFilter filter, Consumer<ScanPage> onPage) {
    checkOpen();
    if (from.slot() >= ranges.endSlot()) {
      tasks.execute(() -> onPage.accept(new ScanPage(List.of(), null)));
      return;
    }
    ScanPosition start =
        ranges.contains(from.slot()) ? from : ScanPosition.atSlot(ranges.firstSlot());
    tasks.execute(() -> new Scanner(cache, maxBytes, filter).scan(start, database, tasks, onPage));
  }

  @Override
  public void flush(long durationNanos, Runnable onDurable) {
    checkOpen();
    writeBack.flush(durationNanos, onDurable);
  }

  @Override
  public void expediteFlush() {
    writeBack.expediteFlush();
  }

  @Override
  public void saveMetadata(byte[] metadata, Runnable onDurable) {
    checkOpen();
    byte[] copy = metadata.clone();
    tasks.write(() -> directory.saveMetadata(ranges, database, copy), onDurable);
  }

  @Override
  public byte @Nullable [] getInitialMetadata() {
    return initialMetadata;
  }

  @Override
  public StoreStatistics getStatistics() {
    boolean fullyCached = cache.isFullyCached();
    return new StoreStatistics(
        Math.max(cache.getRecordCount(), fullyCached ? 0 : database.getEstimatedRecordCount()),
        cache.getUsedBytes(),
        cache.getDirtyBytes(),
        lookupCount - missCount,
        missCount,
        database.getDiskBytes(),
        fullyCached);
  }

  @Override
  public void close() {
    if (isOpen()) {
      filesClosed = tasks.stop(database::close);
      cache.release();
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
      throw new IllegalStateException("the store in " + directory.path() + " is still open");
    }
    future.join();
  }

  int getSlotCount() {
    return ranges.getSlotCount();
  }

  /** Resizes the cache, and fills it if it has room. Any thread may call this. */
  void setCapacityBytes(long capacityBytes) {
    tasks.execute(
        () -> {
          cache.setCapacityBytes(capacityBytes);
          relieveCache();
          warmer.start();
        });
  }

  private void relieveCache() {
    evictor.scheduleIfNeeded();
    writeBack.scheduleIfUnderPressure();
  }

  private boolean isPinned(long cell) {
    return writeBack.isPinned(cell) || loader.isPinned(cell);
  }

  private void checkOpen() {
    if (!isOpen()) {
      throw new IllegalStateException("the store in " + directory.path() + " is closed");
    }
  }

  private void checkSlot(Key key) {
    if (!ranges.contains(key.getSlot())) {
      throw new IllegalArgumentException(
          "the key has slot " + key.getSlot() + ", which is outside " + ranges);
    }
  }
}

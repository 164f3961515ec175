package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MICROSECOND;
import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.lineal.core.format.ByteSink;
import io.lineal.core.spi.FilePage;
import io.lineal.core.spi.FilePosition;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One process's cache over a {@link SimulatedDisk}. It rejects calls that the contract forbids. */
final class SimulatedStore implements RecordStore {
  private static final String CONTRACT = "store contract";
  private static final int MAX_UNWRITTEN_CHANGE_COUNT = 8;
  private static final int HEADER_PAGE_KEY_COUNT = 3;

  private final Environment environment;
  private final FaultRates rates;
  private final SimulatedProcess process;
  private final SimulatedDisk disk;
  private final DiskDevice device;
  private final PageReader pageReader;
  private final boolean reportsStalls;
  private final BiConsumer<Key, byte[]> onChange;
  private final byte @Nullable [] initialMetadata;
  private final List<Key> cachedKeys = new ArrayList<>();
  private final List<Key> handleKeys = new ArrayList<>();
  private final List<Key> scannedKeys = new ArrayList<>();
  private final List<Runnable> flushCompletions = new ArrayList<>();
  private Consumer<Key> damageListener = _ -> {};
  private long firstValidHandle;
  private @Nullable Key pinnedKey;
  private @Nullable Key peekedKey;
  private BiPredicate<Key, Long> isLostVersion = (_, _) -> false;
  private @Nullable List<Runnable> heldPages;
  private long fullUntilNanos;
  private long lastMetadataNanos;
  private int unwrittenChangeCount;
  private int capacity = Integer.MAX_VALUE;
  private long loadLatencyNanos;
  private int loadCount;
  private boolean requiresLoads;
  private List<Key> hitSample = List.of();
  private int hitsPerKey;
  private List<Key> hotKeys = List.of();

  /** {@code onChange} sees each value that could survive a crash. */
  SimulatedStore(
      Environment environment,
      FaultRates rates,
      SimulatedProcess process,
      SimulatedDisk disk,
      DiskDevice device,
      BiConsumer<Key, byte[]> onChange) {
    this.environment = environment;
    this.rates = rates;
    this.process = process;
    this.disk = disk;
    this.pageReader = new PageReader(environment, disk);
    this.device = device;
    this.reportsStalls = environment.random.nextBoolean();
    this.onChange = onChange;
    this.initialMetadata = disk.getMetadata();
  }

  /** From now on, a load evicts the oldest key if {@code keyCount} are cached. */
  void setCapacity(int keyCount) {
    capacity = keyCount;
  }

  int getLoadCount() {
    return loadCount;
  }

  /** Adds {@code nanos} to every load. Loads still run in parallel. */
  void setLoadLatency(long nanos) {
    loadLatencyNanos = nanos;
  }

  /** If {@code requiresLoads} is true, every write to an uncached record loads it first. */
  void setRequiresLoads(boolean requiresLoads) {
    this.requiresLoads = requiresLoads;
  }

  /** Returns the current version of {@code key}, or 0, without affecting the cache. */
  long peekVersion(Key key) {
    return disk.getValue(key) == null ? 0 : RecordFormat.getVersion(getValue(key), 0);
  }

  /** Must be called after each task of the process. */
  void endTask() {
    pinnedKey = null;
    scannedKeys.clear();
    peekedKey = null;
    if (!handleKeys.isEmpty()) {
      invalidateHandles();
    }
  }

  @Override
  public long find(Key key) {
    if (!cachedKeys.contains(key)) {
      return NOT_CACHED;
    }
    if (disk.getValue(key) == null) {
      return ABSENT;
    }
    handleKeys.add(key);
    return firstValidHandle + handleKeys.size() - 1;
  }

  @Override
  public int getLength(long handle) {
    return getValue(resolveHandle(handle)).length;
  }

  @Override
  public void read(long handle, int offset, byte[] target, int targetOffset, int length) {
    System.arraycopy(getValue(resolveHandle(handle)), offset, target, targetOffset, length);
  }

  @Override
  public void applyDelta(Key key, long handle, byte[] source, int sourceOffset, int length) {
    Violation.require(key.equals(resolveHandle(handle)), CONTRACT, "foreign handle for %s", key);
    storeValue(key, FieldMerger.applyDelta(getValue(key), source, sourceOffset));
    invalidateHandles();
  }

  @Override
  public void put(Key key, byte[] source, int sourceOffset, int length) {
    Violation.require(
        cachedKeys.contains(key) || key.equals(peekedKey) || scannedKeys.contains(key),
        CONTRACT,
        "put of uncached key %s",
        key);
    storeValue(key, Arrays.copyOfRange(source, sourceOffset, sourceOffset + length));
    invalidateHandles();
  }

  /** F8: allows the removal of the present records whose key and version match {@code test}. */
  void setLostVersionTest(BiPredicate<Key, Long> test) {
    isLostVersion = test;
  }

  @Override
  public void remove(Key key) {
    boolean isPresent = RecordFormat.isPresent(getValue(key), 0);
    environment.count(isPresent ? Coverage.LOST_INSERT_REMOVED : Coverage.TOMBSTONE_REMOVED);
    Violation.require(
        !isPresent || isLostVersion.test(key, RecordFormat.getVersion(getValue(key), 0)),
        "record removed",
        "%s is present",
        key);
    disk.putValue(key, null);
    invalidateHandles();
  }

  @Override
  public ScanPage scanHeaders(ScanPosition from, int maxKeyCount) {
    List<Key> keys =
        disk.getKeys().stream()
            .filter(key -> !from.hasPassed(key))
            .limit(HEADER_PAGE_KEY_COUNT)
            .toList();
    scannedKeys.addAll(keys);
    return new ScanPage(
        keys.stream()
            .map(
                key ->
                    new ScanPage.Entry(
                        key, Arrays.copyOf(disk.getIndexedHeader(key), RecordFormat.HEADER_BYTES)))
            .toList(),
        keys.size() < HEADER_PAGE_KEY_COUNT ? null : ScanPosition.after(keys.getLast()));
  }

  /** Refuses half of the versions, and all that a slow disk should delay. */
  @Override
  public boolean peekUncached(Key key, int deltaLength, byte[] header) {
    if (disk.getValue(key) == null
        || requiresLoads
        || loadLatencyNanos > 0
        || !device.acceptsWrites()) {
      return false;
    }
    byte[] value = getValue(key);
    long version = RecordFormat.getVersion(value, 0);
    if (RecordFormat.isDamaged(value, 0) || (version / 2 + key.getSlot()) % 2 == 0) {
      return false;
    }
    peekedKey = key;
    RecordFormat.setState(header, version, 0, false);
    RecordFormat.setLastMutation(
        header, RecordFormat.getOrigin(value, 0), RecordFormat.getSequence(value, 0));
    return true;
  }

  @Override
  public byte @Nullable [] findOutline(Key key, int deltaLength) {
    byte[] header = new byte[RecordFormat.HEADER_BYTES];
    if (!peekUncached(key, deltaLength, header)
        || RecordFormat.hasExpiry(getValue(key), 0)
        || getValue(key).length + deltaLength > 64 << 10) {
      return null;
    }
    environment.count(Coverage.OUTLINE);
    byte[] value = getValue(key);
    if (!RecordFormat.isPresent(value, 0)) {
      return value.clone();
    }
    FieldsBuilder names = new FieldsBuilder();
    for (FieldCursor field = new FieldCursor(value, header.length); field.next(); ) {
      names.set(field.copyName(), new byte[0]);
    }
    return new ByteSink(header.length).put(value, 0, header.length).put(names.build()).finish();
  }

  @Override
  public void putDelta(Key key, byte[] source, int sourceOffset, int length) {
    Violation.require(key.equals(peekedKey), CONTRACT, "delta for %s without a peek", key);
    environment.count(Coverage.UNREAD_UPDATE);
    byte[] record = FieldMerger.applyDelta(getValue(key), source, sourceOffset);
    put(key, record, 0, record.length);
  }

  @Override
  public void load(Key key, Runnable onCached) {
    loadCount++;
    environment.count(Coverage.CACHE_MISS);
    device.submitRead(
        () -> process.deliver(loadLatencyNanos + drawLatency(), () -> finishLoad(key, onCached)));
  }

  private void finishLoad(Key key, Runnable onCached) {
    if (!cachedKeys.contains(key)) {
      if (cachedKeys.size() >= capacity) {
        cachedKeys.removeFirst();
      }
      cachedKeys.add(key);
    }
    byte[] value = disk.getValue(key);
    if (value != null && RecordFormat.isDamaged(value, 0)) {
      damageListener.accept(key);
    }
    pinnedKey = key;
    onCached.run();
  }

  /** Makes every sample {@code keys}, and the store one with more records than cache. */
  void setHitSample(List<Key> keys) {
    hitSample = keys;
  }

  int getHitsPerKey() {
    return hitsPerKey;
  }

  List<Key> getHotKeys() {
    return hotKeys;
  }

  @Override
  public List<Key> takeHitSample(int newHitsPerKey) {
    hitsPerKey = newHitsPerKey;
    return hitSample;
  }

  @Override
  public void cacheHotKeys(List<Key> keys) {
    hotKeys = keys;
  }

  @Override
  public boolean isFullyCached() {
    return hitSample.isEmpty() && Set.copyOf(cachedKeys).containsAll(disk.getKeys());
  }

  /** Omits some keys during faults, as a bounded search does, so that requests find them first. */
  @Override
  public List<Key> findExpiredKeys(long nowMillis, IntPredicate masterSites, int maxCount) {
    return disk.getKeys().stream()
        .filter(key -> RecordFormat.hasExpiry(getValue(key), 0))
        .filter(key -> RecordFormat.getExpiryMillis(getValue(key), 0) <= nowMillis)
        .filter(key -> masterSites.test(RecordFormat.getMasterSite(getValue(key), 0)))
        .filter(_ -> !environment.drawFault(0.8))
        .limit(maxCount)
        .toList();
  }

  @Override
  public boolean isFull() {
    return environment.loop.getNanos() < fullUntilNanos
        || (!device.acceptsWrites() && unwrittenChangeCount >= MAX_UNWRITTEN_CHANGE_COUNT);
  }

  @Override
  public boolean isDiskStalled() {
    return reportsStalls && !device.acceptsWrites();
  }

  @Override
  public void setDamageListener(Consumer<Key> listener) {
    damageListener = listener;
  }

  @Override
  public void scanFiles(
      FilePosition from, int maxBytes, MutationFilter filter, Consumer<FilePage> onPage) {
    device.submitRead(() -> startScan(() -> pageReader.readFilePage(from, filter), onPage));
  }

  @Override
  public void scan(
      ScanPosition from,
      long minAddress,
      int maxBytes,
      MutationFilter filter,
      Consumer<ScanPage> onPage) {
    device.submitRead(
        () -> startScan(() -> pageReader.readPage(from, minAddress, maxBytes, filter), onPage));
  }

  /** Delays the pages that scans have read, until the returned action runs. */
  Runnable holdScanPages() {
    List<Runnable> pages = new ArrayList<>();
    heldPages = pages;
    return () -> {
      heldPages = null;
      pages.forEach(Runnable::run);
    };
  }

  private <T> void startScan(Supplier<T> reader, Consumer<T> onPage) {
    environment.loop.schedule(
        drawLatency(),
        () -> {
          T page = reader.get();
          // The records are too small to fill a page of a copy, but a slow scan ends it too.
          long delayNanos = environment.drawFault(0.3) ? 500 * MILLISECOND : drawLatency();
          Runnable delivery = () -> process.deliver(delayNanos, () -> onPage.accept(page));
          if (heldPages == null) {
            delivery.run();
          } else {
            heldPages.add(delivery);
          }
        });
  }

  @Override
  public void flush(long durationNanos, Runnable onDurable) {
    long changeCount = disk.getChangeCount();
    Runnable completion =
        () -> {
          disk.persistChanges(changeCount);
          onDurable.run();
        };
    flushCompletions.add(completion);
    scheduleFlushCompletion(completion, durationNanos + drawLatency());
  }

  @Override
  public void expediteFlush() {
    if (!flushCompletions.isEmpty()) {
      scheduleFlushCompletion(flushCompletions.getFirst(), drawLatency());
    }
  }

  @Override
  public void saveMetadata(byte[] metadata, Runnable onDurable) {
    device.submitWrite(() -> writeMetadata(metadata, onDurable));
  }

  private void writeMetadata(byte[] metadata, Runnable onDurable) {
    long nanos = environment.loop.getNanos();
    lastMetadataNanos = Math.max(lastMetadataNanos, nanos + drawLatency());
    process.deliver(
        lastMetadataNanos - nanos,
        () -> {
          disk.setMetadata(metadata);
          process.deliver(drawLatency(), onDurable);
        });
  }

  @Override
  public byte @Nullable [] getInitialMetadata() {
    return initialMetadata;
  }

  private void scheduleFlushCompletion(Runnable completion, long delayNanos) {
    Runnable finish =
        () -> {
          while (flushCompletions.contains(completion)) {
            flushCompletions.removeFirst().run();
          }
        };
    process.deliver(delayNanos, () -> device.submitWrite(() -> process.execute(finish)));
  }

  private byte[] getValue(Key key) {
    return requireNonNull(disk.getValue(key));
  }

  private void storeValue(Key key, byte[] value) {
    onChange.accept(key, value);
    disk.putValue(key, value);
    unwrittenChangeCount = device.acceptsWrites() ? 0 : unwrittenChangeCount + 1;
    if (environment.drawFault(rates.cacheFull())) {
      environment.count(Coverage.CACHE_FULL);
      fullUntilNanos = environment.loop.getNanos() + environment.drawDuration(MILLISECOND, SECOND);
    }
  }

  private Key resolveHandle(long handle) {
    Violation.require(handle >= firstValidHandle, CONTRACT, "handle %d is not valid", handle);
    return handleKeys.get((int) (handle - firstValidHandle));
  }

  /** A key may be evicted whenever handles expire. */
  private void invalidateHandles() {
    firstValidHandle += handleKeys.size();
    handleKeys.clear();
    if (!cachedKeys.isEmpty() && environment.drawBoolean(rates.cacheEviction())) {
      Key key = environment.drawElement(cachedKeys);
      if (!key.equals(pinnedKey)) {
        cachedKeys.remove(key);
      }
    }
  }

  private long drawLatency() {
    return environment.drawFault(rates.storeDelay())
        ? environment.drawDuration(5 * MILLISECOND, 500 * MILLISECOND)
        : environment.random.nextLong(20 * MICROSECOND, MILLISECOND);
  }
}

package io.lineal.core.partition;

import io.lineal.core.spi.FilePage;
import io.lineal.core.spi.FilePosition;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Passes every call to another store. A subclass overrides those that it filters or observes. */
public abstract class ForwardingStore implements RecordStore {
  protected final RecordStore store;

  /**
   * The innermost store, to which hot calls go directly. The JIT compiler does not inline a call
   * site that sees three classes of stores.
   */
  private final RecordStore base;

  protected ForwardingStore(RecordStore store) {
    this.base = store instanceof ForwardingStore forwarding ? forwarding.base : store;
    this.store = store;
  }

  @Override
  public long find(Key key) {
    return store.find(key);
  }

  @Override
  public void scanFiles(
      FilePosition from, int maxBytes, MutationFilter filter, Consumer<FilePage> onPage) {
    store.scanFiles(from, maxBytes, filter, onPage);
  }

  @Override
  public void scan(
      ScanPosition from,
      long minAddress,
      int maxBytes,
      MutationFilter filter,
      Consumer<ScanPage> onPage) {
    store.scan(from, minAddress, maxBytes, filter, onPage);
  }

  @Override
  public final List<Key> takeHitSample(int hitsPerKey) {
    return base.takeHitSample(hitsPerKey);
  }

  @Override
  public final void cacheHotKeys(List<Key> keys) {
    base.cacheHotKeys(keys);
  }

  @Override
  public final void prefetch(List<Key> keys) {
    base.prefetch(keys);
  }

  @Override
  public final void prefetch(long[] keyHashes, int count) {
    base.prefetch(keyHashes, count);
  }

  @Override
  public long findCached(byte[] key, int keyLength, long keyHash) {
    return base.findCached(key, keyLength, keyHash);
  }

  @Override
  public final void copyValue(long handle, ByteBuffer target) {
    base.copyValue(handle, target);
  }

  @Override
  public final int getLength(long handle) {
    return base.getLength(handle);
  }

  @Override
  public final void read(long handle, int offset, byte[] target, int targetOffset, int length) {
    base.read(handle, offset, target, targetOffset, length);
  }

  @Override
  public void applyDelta(Key key, long handle, byte[] source, int sourceOffset, int length) {
    store.applyDelta(key, handle, source, sourceOffset, length);
  }

  @Override
  public void put(Key key, byte[] source, int sourceOffset, int length) {
    store.put(key, source, sourceOffset, length);
  }

  @Override
  public void insertCompressed(
      Key key, byte[] record, int length, byte[] body, int bodyOffset, int bodyLength) {
    store.insertCompressed(key, record, length, body, bodyOffset, bodyLength);
  }

  @Override
  public boolean peekUncached(Key key, int deltaLength, byte[] header) {
    return store.peekUncached(key, deltaLength, header);
  }

  @Override
  public byte @Nullable [] findOutline(Key key, int deltaLength) {
    return store.findOutline(key, deltaLength);
  }

  @Override
  public void putDelta(Key key, byte[] source, int sourceOffset, int length) {
    store.putDelta(key, source, sourceOffset, length);
  }

  @Override
  public boolean isUnreadable(Key key) {
    return store.isUnreadable(key);
  }

  @Override
  public boolean hasDeltaCapacity(Key key, int deltaLength) {
    return store.hasDeltaCapacity(key, deltaLength);
  }

  @Override
  public void load(Key key, Runnable onCached) {
    store.load(key, onCached);
  }

  @Override
  public boolean isFullyCached() {
    return store.isFullyCached();
  }

  @Override
  public List<Key> findExpiredKeys(long nowMillis, IntPredicate masterSites, int maxCount) {
    return store.findExpiredKeys(nowMillis, masterSites, maxCount);
  }

  @Override
  public boolean isFull() {
    return store.isFull();
  }

  @Override
  public boolean isDiskStalled() {
    return store.isDiskStalled();
  }

  @Override
  public boolean isDiskWriting() {
    return store.isDiskWriting();
  }

  @Override
  public void setDamageListener(Consumer<Key> listener) {
    store.setDamageListener(listener);
  }

  @Override
  public void flush(long durationNanos, Runnable onDurable) {
    store.flush(durationNanos, onDurable);
  }

  @Override
  public void expediteFlush() {
    store.expediteFlush();
  }

  @Override
  public void saveMetadata(byte[] metadata, Runnable onDurable) {
    store.saveMetadata(metadata, onDurable);
  }

  @Override
  public byte @Nullable [] getInitialMetadata() {
    return store.getInitialMetadata();
  }

  @Override
  public void remove(Key key) {
    store.remove(key);
  }

  @Override
  public ScanPage scanHeaders(ScanPosition from, int maxKeyCount) {
    return store.scanHeaders(from, maxKeyCount);
  }
}

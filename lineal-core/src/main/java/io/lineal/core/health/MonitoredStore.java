package io.lineal.core.health;

import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports a store's loads, changes and checkpoint steps to a {@link StoreMonitor}. */
final class MonitoredStore implements RecordStore {
  private final RecordStore store;
  private final StoreMonitor monitor;

  MonitoredStore(RecordStore store, StoreMonitor monitor) {
    this.store = store;
    this.monitor = monitor;
  }

  @Override
  public void load(Key key, Runnable onCached) {
    StoreMonitor.LoadGroup group = monitor.startLoad();
    store.load(
        key,
        () -> {
          monitor.finishLoad(group);
          onCached.run();
        });
  }

  @Override
  public void patch(long handle, int offset, byte[] source, int sourceOffset, int length) {
    monitor.countChange(length);
    store.patch(handle, offset, source, sourceOffset, length);
  }

  @Override
  public void put(Key key, byte[] source, int sourceOffset, int length) {
    monitor.countChange(length);
    store.put(key, source, sourceOffset, length);
  }

  @Override
  public void flush(long durationNanos, Runnable onDurable) {
    store.flush(durationNanos, startCheckpointStep(durationNanos, onDurable));
  }

  @Override
  public void expediteFlush() {
    monitor.expediteCheckpointStep();
    store.expediteFlush();
  }

  @Override
  public void saveMetadata(byte[] metadata, Runnable onDurable) {
    store.saveMetadata(metadata, startCheckpointStep(0, onDurable));
  }

  private Runnable startCheckpointStep(long durationNanos, Runnable onDurable) {
    monitor.expectCheckpointStep(durationNanos);
    return () -> {
      monitor.finishCheckpointStep();
      onDurable.run();
    };
  }

  @Override
  public long find(Key key) {
    return store.find(key);
  }

  @Override
  public void prefetch(List<Key> keys) {
    store.prefetch(keys);
  }

  @Override
  public int getLength(long handle) {
    return store.getLength(handle);
  }

  @Override
  public void read(long handle, int offset, byte[] target, int targetOffset, int length) {
    store.read(handle, offset, target, targetOffset, length);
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
  public void scan(
      ScanPosition from, int maxBytes, MutationFilter filter, Consumer<ScanPage> onPage) {
    store.scan(from, maxBytes, filter, onPage);
  }

  @Override
  public byte @Nullable [] getInitialMetadata() {
    return store.getInitialMetadata();
  }
}

package io.lineal.core.health;

import io.lineal.core.partition.ForwardingStore;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;

/** Reports a store's loads, changes and checkpoint steps to a {@link StoreMonitor}. */
final class MonitoredStore extends ForwardingStore {
  private final StoreMonitor monitor;

  MonitoredStore(RecordStore store, StoreMonitor monitor) {
    super(store);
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
  public void applyDelta(Key key, long handle, byte[] source, int sourceOffset, int length) {
    monitor.countChange(length);
    store.applyDelta(key, handle, source, sourceOffset, length);
  }

  @Override
  public void put(Key key, byte[] source, int sourceOffset, int length) {
    monitor.countChange(length);
    store.put(key, source, sourceOffset, length);
  }

  @Override
  public void insertCompressed(
      Key key, byte[] record, int length, byte[] body, int bodyOffset, int bodyLength) {
    monitor.countChange(length);
    store.insertCompressed(key, record, length, body, bodyOffset, bodyLength);
  }

  @Override
  public void putDelta(Key key, byte[] source, int sourceOffset, int length) {
    monitor.countChange(length);
    store.putDelta(key, source, sourceOffset, length);
  }

  @Override
  public void flush(long durationNanos, Runnable onDurable) {
    store.flush(durationNanos, startCheckpointStep(durationNanos, onDurable));
  }

  @Override
  public void expediteFlush() {
    monitor.expediteOldestCheckpointStep();
    store.expediteFlush();
  }

  @Override
  public void saveMetadata(byte[] metadata, Runnable onDurable) {
    store.saveMetadata(metadata, startCheckpointStep(0, onDurable));
  }

  private Runnable startCheckpointStep(long durationNanos, Runnable onDurable) {
    StoreMonitor.CheckpointStep step = monitor.startCheckpointStep(durationNanos);
    return () -> {
      monitor.finishCheckpointStep(step);
      onDurable.run();
    };
  }
}

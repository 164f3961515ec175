package io.lineal.store;

import io.lineal.core.spi.RecordReader;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls a store synchronously, by running the owner's tasks until each operation completes.
 *
 * @param taskRunner runs tasks until the given condition holds
 */
record BlockingStore(RecordStore store, Consumer<BooleanSupplier> taskRunner) {
  byte @Nullable [] get(Key key) {
    if (store.find(key) != RecordStore.NOT_CACHED) {
      return getCached(key);
    }
    CompletableFuture<byte @Nullable []> value = new CompletableFuture<>();
    store.load(key, () -> value.complete(getCached(key)));
    taskRunner.accept(value::isDone);
    return value.join();
  }

  byte @Nullable [] getCached(Key key) {
    long handle = store.find(key);
    if (handle == RecordStore.NOT_CACHED) {
      throw new AssertionError("find returned NOT_CACHED for " + key);
    }
    if (handle == RecordStore.ABSENT) {
      return null;
    }
    byte[] value = new byte[store.getLength(handle)];
    store.read(handle, 0, value, 0, value.length);
    return value;
  }

  void put(Key key, byte[] value) {
    runWhenWritable(key, () -> store.put(key, value, 0, value.length));
  }

  /** Loads the record of {@code key}, and applies {@code delta} to it. */
  void applyDelta(Key key, byte[] delta) {
    runWhenWritable(key, () -> store.applyDelta(key, store.find(key), delta, 0, delta.length));
  }

  /** Runs {@code change} once the store is not full and knows {@code key}. */
  void runWhenWritable(Key key, Runnable change) {
    taskRunner.accept(() -> !store.isFull());
    if (store.find(key) != RecordStore.NOT_CACHED) {
      change.run();
      return;
    }
    await(
        onDone ->
            store.load(
                key,
                () -> {
                  change.run();
                  onDone.run();
                }));
  }

  void flush() {
    await(onDone -> store.flush(0, onDone));
  }

  void saveMetadata(byte[] metadata) {
    await(onDone -> store.saveMetadata(metadata, onDone));
  }

  ScanPage scanPage(ScanPosition from, int maxBytes, RecordReader.MutationFilter filter) {
    CompletableFuture<ScanPage> page = new CompletableFuture<>();
    store.scan(from, maxBytes, filter, page::complete);
    taskRunner.accept(page::isDone);
    return page.join();
  }

  List<ScanPage.Entry> scanAll(int maxBytes, RecordReader.MutationFilter filter) {
    List<ScanPage.Entry> entries = new ArrayList<>();
    for (ScanPosition from = ScanPosition.atSlot(0); from != null; ) {
      ScanPage page = scanPage(from, maxBytes, filter);
      entries.addAll(page.entries());
      from = page.next();
    }
    return entries;
  }

  void await(Consumer<Runnable> operation) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    operation.accept(() -> done.complete(true));
    taskRunner.accept(done::isDone);
  }
}

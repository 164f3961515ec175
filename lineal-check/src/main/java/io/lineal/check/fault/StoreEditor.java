package io.lineal.check.fault;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.config.Units;
import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import io.lineal.server.replica.DataDirectory;
import io.lineal.store.PartitionStore;
import io.lineal.store.StoreEngine;
import io.lineal.store.SystemScheduler;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Changes a stopped node's store through the store's own code, so all checksums stay valid. */
public final class StoreEditor {
  private static final long CACHE_BYTES = 16 * Units.MIB;
  private static final long TIMEOUT_MINUTES = 2;

  private record OwnerThread(ScheduledExecutorService executor) implements SystemScheduler {

    @Override
    public void execute(Runnable task) {
      executor.execute(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      var _ = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private StoreEditor() {}

  /** Stores {@code record}, a {@link io.lineal.protocol.RecordFormat} encoding, as it is. */
  public static void putRecord(ClusterConfig config, StorageNodeConfig node, Key key, byte[] record)
      throws IOException {
    int partition = Slots.getPartition(key.getSlot(), config.partitionCount());
    ScheduledExecutorService executor =
        new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    try (DataDirectory directory = DataDirectory.open(config, node);
        StoreEngine engine = new StoreEngine(directory.getStoreDirectory(), CACHE_BYTES)) {
      PartitionStore store =
          engine.open(
              partition,
              Slots.getFirstSlot(partition, config.partitionCount()),
              Slots.getFirstSlot(partition + 1, config.partitionCount()),
              new OwnerThread(executor),
              done::completeExceptionally);
      executor.execute(
          () ->
              store.load(
                  key,
                  () -> {
                    store.put(key, record, 0, record.length);
                    store.flush(0, () -> done.complete(true));
                  }));
      try {
        done.orTimeout(TIMEOUT_MINUTES, TimeUnit.MINUTES).join();
      } catch (CompletionException e) {
        throw new IOException("cannot change the store of " + node.name() + ": " + e.getCause(), e);
      } finally {
        CompletableFuture.runAsync(store::close, executor).join();
      }
    } finally {
      executor.shutdownNow();
    }
  }
}

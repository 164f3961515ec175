package io.lineal.store;

import io.lineal.core.StoreStatistics;
import io.lineal.core.format.SlotRange;
import io.lineal.encryption.Keyring;
import io.lineal.protocol.Slots;
import io.lineal.store.disk.AioReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An engine with one store for all slots, owned by the test's thread. */
final class StoreFixture implements AutoCloseable {
  final TestScheduler scheduler = new TestScheduler();
  final StoreEngine engine;
  final AioReader reader;
  private @Nullable PartitionStore store;
  private @Nullable Throwable failure;

  StoreFixture(Path dataDirectory, long cacheBytes) throws IOException {
    engine =
        new StoreEngine(
            dataDirectory, cacheBytes, SimulatedMachine.MAX_SEGMENT_AGE, Keyring.createEmpty());
    reader = engine.createAioReader(scheduler, /* loopCount= */ 1);
    scheduler.setPoller(reader::handleCompletions);
  }

  /** Opens the store. If it is open already, its unflushed changes are lost, as in a crash. */
  BlockingStore open() throws IOException {
    closeStore();
    store =
        engine.open(0, new SlotRange(0, Slots.COUNT), scheduler, reader, cause -> failure = cause);
    return new BlockingStore(store, this::runUntil);
  }

  void closeStore() {
    if (store != null) {
      store.close();
    }
    store = null;
    failure = null;
  }

  StoreStatistics getStatistics() {
    if (store == null) {
      throw new IllegalStateException("the store is not open");
    }
    return store.getStatistics();
  }

  /** Runs tasks until {@code condition} holds, and throws if the store reports a failure. */
  void runUntil(BooleanSupplier condition) {
    scheduler.runUntil(() -> failure != null || condition.getAsBoolean());
    if (failure != null) {
      throw new IllegalStateException("the store reported a failure", failure);
    }
  }

  void waitUntilFullyCached() {
    runUntil(() -> getStatistics().fullyCached());
  }

  @Override
  public void close() {
    engine.close();
  }
}

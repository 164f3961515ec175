package io.lineal.store;

import io.lineal.core.spi.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The stores of one process. */
@SuppressWarnings("DoNotCallSuggester")
public final class StoreEngine implements AutoCloseable {
  public StoreEngine(Path dataDirectory, long cacheBytes) throws IOException {}

  public PartitionStore open(
      int partition, int firstSlot, int endSlot, Scheduler owner, Consumer<Throwable> onFailure)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  public void destroy(int partition) throws IOException {}

  @Override
  public void close() {}
}

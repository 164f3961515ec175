package io.lineal.store;

import io.lineal.protocol.ScanPage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Changes a store that no replica uses, with blocking calls. The store has a thread of its own. */
public final class OfflineStore implements AutoCloseable {
  private static final long POLL_NANOS = Duration.ofMillis(1).toNanos();

  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("store-offline").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final SystemScheduler owner = new Owner();
  private final CachedStore store;
  private final CompletableFuture<Boolean> failure = new CompletableFuture<>();

  /** Opens a store for {@code owner}. */
  @FunctionalInterface
  interface Opener {
    CachedStore open(SystemScheduler owner, Consumer<Throwable> onFailure) throws IOException;
  }

  OfflineStore(Opener opener) throws IOException {
    store = opener.open(owner, failure::completeExceptionally);
  }

  public void putAll(List<ScanPage.Entry> entries) throws IOException {
    runOperation(onDone -> putWhenWritable(entries, onDone));
  }

  public void flush() throws IOException {
    runOperation(onDone -> store.flush(0, onDone));
  }

  public void saveMetadata(byte[] metadata) throws IOException {
    runOperation(onDone -> store.saveMetadata(metadata, onDone));
  }

  @Override
  public void close() {
    CompletableFuture.runAsync(store::close, thread).join();
    store.waitUntilFilesClosed();
    thread.shutdownNow();
  }

  private void putWhenWritable(List<ScanPage.Entry> entries, Runnable onDone) {
    if (store.isFull()) {
      owner.schedule(POLL_NANOS, () -> putWhenWritable(entries, onDone));
      return;
    }
    entries.forEach(entry -> store.put(entry.key(), entry.record(), 0, entry.record().length));
    onDone.run();
  }

  private void runOperation(Consumer<Runnable> action) throws IOException {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    owner.execute(() -> action.accept(() -> result.complete(true)));
    try {
      CompletableFuture.anyOf(result, failure).join();
    } catch (CompletionException e) {
      throw new IOException("cannot change the store: " + e.getCause(), e.getCause());
    }
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      failure.completeExceptionally(e);
    }
  }

  private final class Owner implements SystemScheduler {
    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      var _ = thread.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    }
  }
}

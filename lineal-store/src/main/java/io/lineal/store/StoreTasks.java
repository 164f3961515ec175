package io.lineal.store;

import io.lineal.core.spi.Scheduler;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/**
 * Runs one store's disk work on shared threads, and its continuations on the owner thread. After a
 * failure or {@link #stop}, no continuation runs.
 */
final class StoreTasks {
  private final Scheduler owner;
  private final Executor readThreads;
  private final Executor writeThreads;
  private final Consumer<Throwable> onFailure;
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);
  private volatile boolean stopped;

  /** Disk work with a result. */
  @FunctionalInterface
  interface DiskQuery<T> {
    T run() throws IOException;
  }

  /** Disk work without a result. */
  @FunctionalInterface
  interface DiskAction {
    void run() throws IOException;
  }

  StoreTasks(
      Scheduler owner, Executor readThreads, Executor writeThreads, Consumer<Throwable> onFailure) {
    this.owner = owner;
    this.readThreads = readThreads;
    this.writeThreads = writeThreads;
    this.onFailure = onFailure;
  }

  long getNanos() {
    return owner.getNanos();
  }

  /** Runs {@code task} on the owner thread. Any thread may call this. */
  void execute(Runnable task) {
    try {
      owner.execute(() -> runUnlessStopped(task));
    } catch (RejectedExecutionException _) {
      stopped = true; // The owner thread has shut down.
    }
  }

  void schedule(long delayNanos, Runnable task) {
    owner.schedule(delayNanos, () -> runUnlessStopped(task));
  }

  /** Runs {@code query} concurrently with any other disk work. */
  <T> void read(DiskQuery<T> query, Consumer<T> onResult) {
    readThreads.execute(
        () -> {
          try {
            T result = query.run();
            execute(() -> onResult.accept(result));
          } catch (IOException | RuntimeException | Error e) {
            reportFailure(e);
          }
        });
  }

  /** Runs {@code action} after every earlier write, and only if they all succeeded. */
  void write(DiskAction action, Runnable onDone) {
    lastWrite = lastWrite.thenRunAsync(() -> runWrite(action, onDone), writeThreads);
  }

  /** Cancels all continuations, and runs {@code cleanup} after the writes already submitted. */
  CompletableFuture<?> stop(Runnable cleanup) {
    stopped = true;
    return lastWrite.handle((_, _) -> true).thenRunAsync(cleanup, writeThreads);
  }

  private void runWrite(DiskAction action, Runnable onDone) {
    try {
      action.run();
    } catch (IOException | RuntimeException | Error e) {
      reportFailure(e);
      throw new IllegalStateException("a write failed, so later writes are cancelled", e);
    }
    execute(onDone);
  }

  private void reportFailure(Throwable cause) {
    execute(
        () -> {
          stopped = true;
          onFailure.accept(cause);
        });
  }

  void runUnlessStopped(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }
}

package io.lineal.queue;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that owns a partition. It receives every callback and must never block. */
final class OwnerThread implements Executor {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerThread.class);

  private final Executor executor;

  OwnerThread(Executor executor) {
    this.executor = executor;
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a log event for a thread that has stopped", e);
    }
  }

  void schedule(long delayNanos, Runnable task) {
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, this).execute(task);
  }

  /** Runs {@code operation} on a virtual thread, then one of the callbacks on the owner. */
  <T> void runBlocking(Callable<T> operation, Consumer<T> onResult, Consumer<Exception> onFailure) {
    Thread.startVirtualThread(
        () -> {
          T result;
          try {
            result = operation.call();
          } catch (Exception e) {
            execute(() -> onFailure.accept(e));
            return;
          }
          execute(() -> onResult.accept(result));
        });
  }
}

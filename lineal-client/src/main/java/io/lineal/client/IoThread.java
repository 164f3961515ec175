package io.lineal.client;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** The thread that owns a client's connections, and on which nothing may block. */
final class IoThread extends FastThreadLocalThread {
  IoThread(Runnable task) {
    super(task, "lineal-client");
    setDaemon(true);
  }

  static void checkBlockingAllowed() {
    if (Thread.currentThread() instanceof IoThread) {
      throw new IllegalStateException(
          "a blocking call on the client's I/O thread would deadlock; use the Async method and a callback");
    }
  }

  /** Starts {@code operation} and waits for its result, which its deadline bounds. */
  static <T> T awaitResult(Supplier<CompletableFuture<T>> operation) {
    checkBlockingAllowed();
    try {
      return operation.get().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}

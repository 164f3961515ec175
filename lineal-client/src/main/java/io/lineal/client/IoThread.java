package io.lineal.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Guards the threads that own a client's connections, on which nothing may block. */
final class IoThread {
  private static final ThreadLocal<Boolean> MARKED = ThreadLocal.withInitial(() -> false);

  private IoThread() {}

  static void markCurrentThread() {
    MARKED.set(true);
  }

  static void checkBlockingAllowed() {
    if (MARKED.get()) {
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

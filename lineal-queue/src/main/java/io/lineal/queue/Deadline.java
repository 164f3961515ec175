package io.lineal.queue;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Bounds all the waits of one operation, whether or not a library ever calls back. */
final class Deadline {
  private final String operation;
  private final Duration timeout;
  private final long startNanos = System.nanoTime();

  Deadline(String operation, Duration timeout) {
    this.operation = operation;
    this.timeout = timeout;
  }

  long getRemainingNanos() throws IOException {
    long remainingNanos = timeout.toNanos() - (System.nanoTime() - startNanos);
    if (remainingNanos <= 0) {
      throw createTimeout();
    }
    return remainingNanos;
  }

  <T extends @Nullable Object> T await(Future<T> future) throws IOException {
    try {
      return future.get(getRemainingNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw createTimeout();
    } catch (ExecutionException e) {
      throw new IOException(operation + " failed: " + e.getCause(), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(operation + " was interrupted");
    }
  }

  private IOException createTimeout() {
    return new IOException(
        operation
            + " got no answer from a majority of queue nodes in "
            + timeout.toMillis()
            + " ms");
  }
}

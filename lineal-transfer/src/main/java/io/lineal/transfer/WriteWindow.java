package io.lineal.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A bounded window of concurrent writes, for one thread. A failed write is retried with backoff, so
 * every write must have a condition that makes repeating it safe.
 */
public final class WriteWindow {
  /**
   * Enough for 50,000 writes/s of 2 KB while the slowest takes 600 ms. An insert takes about 200 ms
   * across the WAN, and twice that at a busy cluster (journal/import-speed.md).
   */
  private static final int MAX_WRITE_COUNT = 32_768;

  /** Below the client's default {@code maxInFlightBytes} by more than one record. */
  private static final int MAX_BYTES = 60 << 20;

  private static final int MAX_RETRY_COUNT = 6;
  private static final long FIRST_BACKOFF_MILLIS = 50;

  /** Receives outcomes in the order of submission, on the submitting thread. */
  public interface Listener {
    /** {@code applied} is false if the write's condition did not hold. */
    void onWritten(long position, boolean applied);
  }

  private record PendingWrite(long position, int byteCount, CompletableFuture<Boolean> applied) {}

  private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final LinealClient client;
  private final String positionName;
  private final Listener listener;
  private long pendingBytes;

  /** {@code positionName}, such as "line", names a write's position in error messages. */
  public WriteWindow(LinealClient client, String positionName, Listener listener) {
    this.client = client;
    this.positionName = positionName;
    this.listener = listener;
  }

  /**
   * Starts {@code write}, and waits while the window is full.
   *
   * @throws IOException if a write has failed for good; later writes are then never reported
   */
  public void submit(Key key, Write write, int fieldBytes, long position) throws IOException {
    int byteCount = key.getBytes().length + fieldBytes;
    pendingWrites.add(new PendingWrite(position, byteCount, writeWithRetries(key, write, 0)));
    pendingBytes += byteCount;
    while (pendingWrites.size() >= MAX_WRITE_COUNT || pendingBytes >= MAX_BYTES || isOldestDone()) {
      awaitOldest();
    }
  }

  /** Waits for all submitted writes, and fails as {@link #submit} does. */
  public void awaitAll() throws IOException {
    while (!pendingWrites.isEmpty()) {
      awaitOldest();
    }
  }

  private CompletableFuture<Boolean> writeWithRetries(Key key, Write write, int retryCount) {
    return client
        .writeAsync(key, write)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure -> {
              if (LinealException.unwrap(failure) instanceof ConditionFailedException) {
                return completedFuture(false);
              }
              if (retryCount == MAX_RETRY_COUNT) {
                return failedFuture(failure);
              }
              return CompletableFuture.runAsync(
                      () -> {}, delayedExecutor(FIRST_BACKOFF_MILLIS << retryCount, MILLISECONDS))
                  .thenCompose(_ -> writeWithRetries(key, write, retryCount + 1));
            });
  }

  private boolean isOldestDone() {
    return !pendingWrites.isEmpty() && pendingWrites.element().applied().isDone();
  }

  private void awaitOldest() throws IOException {
    PendingWrite write = pendingWrites.remove();
    pendingBytes -= write.byteCount();
    try {
      listener.onWritten(write.position(), write.applied().join());
    } catch (CompletionException e) {
      pendingWrites.clear();
      throw new IOException(
          String.format(
              Locale.ROOT,
              "%s %d: %s",
              positionName,
              write.position(),
              LinealException.unwrap(e).getMessage()),
          e);
    }
  }
}

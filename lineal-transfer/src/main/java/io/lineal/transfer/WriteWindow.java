package io.lineal.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.client.AliasTakenException;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import io.lineal.protocol.alias.AliasChange;
import io.lineal.protocol.alias.ReservedField;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A bounded window of concurrent writes, for one thread. A failed write is retried with backoff, so
 * every write must have a condition that makes repeating it safe.
 */
public final class WriteWindow {
  /** Below the client's default {@code maxInFlightBytes} by more than one record. */
  private static final int MAX_BYTES = 60 << 20;

  private static final int MAX_RETRY_COUNT = 6;
  private static final long FIRST_BACKOFF_MILLIS = 50;

  private static final long OVERLOAD_BACKOFF_MILLIS = 400;

  /** Refusals for overload use no retries until this long after the cluster's last answer. */
  private static final long OVERLOAD_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  /** A slower write has waited in a queue: two WAN round trips and their commits take less. */
  private static final long MAX_LATENCY_NANOS = Duration.ofSeconds(1).toNanos();

  /** Receives outcomes in the order of submission, on the submitting thread. */
  public interface Listener {
    void onWritten(long position, Key key, Result result) throws IOException;
  }

  /** How a write has ended. */
  public enum Result {
    APPLIED,
    CONDITION_FAILED,
    ALIAS_TAKEN,
    /** The condition failed after an attempt of unknown outcome, and the record is unreadable. */
    UNKNOWN
  }

  private record Outcome(Result result, long latencyNanos) {}

  private record PendingWrite(
      long position, Key key, int byteCount, CompletableFuture<Outcome> outcome) {}

  private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final WindowLimit limit = new WindowLimit();
  private final LinealClient client;
  private final String positionName;
  private final Listener listener;
  private long pendingBytes;
  private volatile long overloadDeadlineNanos = System.nanoTime();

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
    long startNanos = System.nanoTime();
    CompletableFuture<Outcome> outcome =
        writeWithRetries(key, write, 0, /* mayBeApplied= */ false)
            .thenApply(result -> recordAnswer(result, startNanos));
    pendingWrites.add(new PendingWrite(position, key, byteCount, outcome));
    pendingBytes += byteCount;
    while (pendingWrites.size() >= limit.getWriteCount()
        || pendingBytes >= MAX_BYTES
        || isOldestDone()) {
      awaitOldest();
    }
  }

  /** Waits for all submitted writes, and fails as {@link #submit} does. */
  public void awaitAll() throws IOException {
    while (!pendingWrites.isEmpty()) {
      awaitOldest();
    }
  }

  private CompletableFuture<Result> writeWithRetries(
      Key key, Write write, int retryCount, boolean mayBeApplied) {
    return client
        .writeAsync(key, write)
        .thenApply(_ -> Result.APPLIED)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = LinealException.unwrap(failure);
              if (cause instanceof ConditionFailedException) {
                return mayBeApplied
                    ? compareRecord(key, write)
                    : completedFuture(Result.CONDITION_FAILED);
              }
              if (cause instanceof AliasTakenException) {
                return completedFuture(Result.ALIAS_TAKEN);
              }
              if (isTemporaryOverload(cause)) {
                return retryWrite(key, write, retryCount, mayBeApplied, OVERLOAD_BACKOFF_MILLIS);
              }
              return retryCount == MAX_RETRY_COUNT
                  ? failedFuture(failure)
                  : retryWrite(
                      key,
                      write,
                      retryCount + 1,
                      mayBeApplied || cause instanceof UnknownOutcomeException,
                      FIRST_BACKOFF_MILLIS << retryCount);
            });
  }

  /** Tells whether the record that failed a replacement's condition is from its earlier attempt. */
  private CompletableFuture<Result> compareRecord(Key key, Write write) {
    byte[] fields = write.toRequest(0, key, 0, 0).fields();
    return client
        .getAsync(key, ReadOptions.LATEST)
        .thenApply(record -> hasFields(record, fields) ? Result.APPLIED : Result.CONDITION_FAILED)
        .exceptionally(_ -> Result.UNKNOWN);
  }

  private static boolean hasFields(VersionedRecord record, byte[] fields) {
    return record.isPresent()
        && record.getAliases().equals(AliasChange.parse(fields).added())
        && Arrays.equals(
            record.encodeFields(), ReservedField.ALIAS_CHANGE.copyOtherFields(fields, 0).build());
  }

  private CompletableFuture<Result> retryWrite(
      Key key, Write write, int retryCount, boolean mayBeApplied, long backoffMillis) {
    return CompletableFuture.runAsync(() -> {}, delayedExecutor(backoffMillis, MILLISECONDS))
        .thenCompose(_ -> writeWithRetries(key, write, retryCount, mayBeApplied));
  }

  private boolean isTemporaryOverload(Throwable cause) {
    return cause instanceof RefusedException refusal
        && refusal.getStatus() == Status.OVERLOADED
        && System.nanoTime() - overloadDeadlineNanos < 0;
  }

  private Outcome recordAnswer(Result result, long startNanos) {
    long nowNanos = System.nanoTime();
    overloadDeadlineNanos = nowNanos + OVERLOAD_TIMEOUT_NANOS;
    return new Outcome(result, nowNanos - startNanos);
  }

  private boolean isOldestDone() {
    return !pendingWrites.isEmpty() && pendingWrites.element().outcome().isDone();
  }

  private void awaitOldest() throws IOException {
    PendingWrite write = pendingWrites.remove();
    pendingBytes -= write.byteCount();
    try {
      Outcome outcome = write.outcome().join();
      limit.onWriteFinished(outcome.latencyNanos() > MAX_LATENCY_NANOS, pendingWrites.size());
      listener.onWritten(write.position(), write.key(), outcome.result());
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

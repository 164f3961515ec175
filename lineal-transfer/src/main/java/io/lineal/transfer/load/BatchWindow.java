package io.lineal.transfer.load;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.LoadResult.Duplicate;
import io.lineal.core.format.LoadResult.Outcome;
import io.lineal.protocol.Status;
import io.lineal.transfer.WindowLimit;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * A bounded window of batches, for one thread. It repeats each until every replica has taken it.
 */
final class BatchWindow {
  /** Below the client's default {@code maxInFlightBytes} by more than one batch. */
  private static final int MAX_BYTES = 60 << 20;

  private static final int MIN_BATCH_COUNT = 32;
  private static final int MAX_BATCH_COUNT = 512;
  private static final long BUSY_BACKOFF_MILLIS = 50;
  private static final long UNAVAILABLE_BACKOFF_MILLIS = 250;

  /** A slower batch has waited in a queue. */
  private static final long MAX_LATENCY_NANOS = Duration.ofMillis(1500).toNanos();

  /** Outlasts the restart of a storage node. */
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Receives a result whose outcome is {@code STORED} or {@code ENDED}. */
  interface ResultHandler {
    void handleResult(LoadResult result) throws IOException;
  }

  private static final class Call {
    private final int partition;
    private final LoadBatch batch;
    private final ResultHandler handler;
    private final long startNanos = System.nanoTime();

    /** A repeat no longer finds the rows that an earlier attempt has replaced. */
    private final Set<Duplicate> duplicates = new LinkedHashSet<>();

    private Call(int partition, LoadBatch batch, ResultHandler handler) {
      this.partition = partition;
      this.batch = batch;
      this.handler = handler;
    }
  }

  private record Answer(Call call, byte @Nullable [] result, @Nullable Throwable failure) {}

  private final LinealClient client;
  private final LoadListener listener;
  private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
  private final WindowLimit limit = new WindowLimit(MIN_BATCH_COUNT, MAX_BATCH_COUNT);
  private int pendingCount;
  private int pendingQueryCount;
  private long pendingBytes;

  BatchWindow(LinealClient client, LoadListener listener) {
    this.client = client;
    this.listener = listener;
  }

  /** Sends {@code batch}, and waits while the window is full. Queries do not fill it. */
  void submitBatch(int partition, LoadBatch batch, ResultHandler handler) throws IOException {
    pendingCount++;
    pendingQueryCount += batch.isQuery() ? 1 : 0;
    pendingBytes += batch.bytes().length;
    sendAttempt(new Call(partition, batch, handler));
    while (pendingCount - pendingQueryCount >= limit.getWriteCount()
        || pendingBytes >= MAX_BYTES
        || !answers.isEmpty()) {
      handleNextAnswer();
    }
  }

  void awaitAll() throws IOException {
    while (pendingCount > 0) {
      handleNextAnswer();
    }
  }

  private void sendAttempt(Call call) {
    var _ =
        client
            .getAdmin()
            .loadRowsAsync(call.partition, call.batch.bytes())
            .whenComplete((result, failure) -> answers.add(new Answer(call, result, failure)));
  }

  private void handleNextAnswer() throws IOException {
    Answer answer;
    try {
      answer = answers.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the bulk load was interrupted");
    }
    if (answer.result != null) {
      handleResult(answer.call, LoadResult.decode(answer.result));
    } else if (answer.failure != null) {
      handleFailure(answer.call, LinealException.unwrap(answer.failure));
    }
  }

  private void handleFailure(Call call, Throwable failure) throws IOException {
    if (failure instanceof RefusedException refusal
        && (refusal.getStatus() == Status.FORBIDDEN || refusal.getStatus() == Status.INVALID)) {
      throw refusal;
    }
    repeatCall(call, UNAVAILABLE_BACKOFF_MILLIS, "its leader (" + failure.getMessage() + ")");
  }

  private void handleResult(Call call, LoadResult result) throws IOException {
    call.duplicates.addAll(result.duplicates());
    String site = client.getSiteName(result.site());
    switch (result.outcome()) {
      case STORED, ENDED -> finishCall(call, result);
      case BUSY -> {
        limit.onWriteFinished(/* wasSlow= */ true, pendingCount);
        repeatCall(call, BUSY_BACKOFF_MILLIS, "a busy replica at " + site);
      }
      case UNAVAILABLE ->
          repeatCall(
              call,
              UNAVAILABLE_BACKOFF_MILLIS,
              "a replica at " + site + " that is down or catching up");
      case INPUT_DIFFERS ->
          throw new IOException(
              "the cluster has rows of a load with another input, other options or another number"
                  + " of parts; resume that load, or load into a new cluster");
      case INVALID_ROW ->
          throw new IOException(
              "partition %s at %s has refused a row, and its log names the cause; load into a new cluster"
                  .formatted(call.partition, site));
      case ABORTED ->
          throw new IOException(
              "the load cannot end, because a site was rebuilt or taken over, or a restore has started; load into a new cluster");
    }
  }

  private void finishCall(Call call, LoadResult result) throws IOException {
    pendingCount--;
    pendingBytes -= call.batch.bytes().length;
    if (call.batch.isQuery()) {
      pendingQueryCount--;
    } else {
      limit.onWriteFinished(System.nanoTime() - call.startNanos > MAX_LATENCY_NANOS, pendingCount);
    }
    Outcome outcome = result.outcome();
    call.handler.handleResult(
        new LoadResult(outcome, result.site(), result.synced(), List.copyOf(call.duplicates)));
  }

  private void repeatCall(Call call, long backoffMillis, String awaited) throws IOException {
    long waitNanos = System.nanoTime() - call.startNanos;
    if (waitNanos > TIMEOUT.toNanos()) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "partition %d has waited %d minutes for %s; see `site status`, and then resume the load",
              call.partition,
              TIMEOUT.toMinutes(),
              awaited));
    }
    if (waitNanos > 2 * MAX_LATENCY_NANOS) {
      listener.onWait("partition " + call.partition + " is waiting for " + awaited);
    }
    delayedExecutor(backoffMillis, MILLISECONDS).execute(() -> sendAttempt(call));
  }
}

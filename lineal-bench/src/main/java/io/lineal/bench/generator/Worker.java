package io.lineal.bench.generator;

import io.lineal.bench.driver.Connection;
import io.lineal.bench.generator.MasterTracker.Route;
import io.lineal.client.ReadCallback;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.OverloadCause;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One generator thread: its connection, clock and tallies, which only that thread may use. */
final class Worker {
  private final int site;
  private final Connection connection;
  private final TallySeries tallies;
  private final CompletableFuture<?> fatalFailure;
  private long startNanos;
  private int pendingCount;

  /** Receives the outcome of a request. Exactly one of the value and the failure is null. */
  interface OutcomeHandler<T> {
    void handleOutcome(@Nullable T value, @Nullable Throwable failure, long nowNanos);
  }

  /** Creates a worker that reports an exception in any of its tasks to {@code fatalFailure}. */
  Worker(int site, Connection connection, int warmupSeconds, CompletableFuture<?> fatalFailure) {
    this.site = site;
    this.connection = connection;
    this.fatalFailure = fatalFailure;
    tallies = new TallySeries(warmupSeconds);
  }

  int getSite() {
    return site;
  }

  Connection getConnection() {
    return connection;
  }

  void setStartNanos(long value) {
    startNanos = value;
  }

  /** Returns the time since the start of the warm-up. */
  long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  Tally getTally(long scheduledNanos) {
    return tallies.getTally(scheduledNanos);
  }

  List<Tally> removeTallies(int endSecond) {
    return tallies.removeTallies(endSecond);
  }

  /** Returns true if no request is in flight and no task is scheduled. */
  boolean isIdle() {
    return pendingCount == 0;
  }

  <T> void trackRequest(CompletableFuture<T> request, OutcomeHandler<T> handler) {
    pendingCount++;
    var _ =
        request.handle(
            (value, failure) -> {
              pendingCount--;
              try {
                handler.handleOutcome(value, unwrapFailure(failure), getElapsedNanos());
              } catch (RuntimeException | Error e) {
                fatalFailure.completeExceptionally(e);
              }
              return null;
            });
  }

  /** The callback of a read, which is in flight until each of its keys has an outcome. */
  abstract class TrackedRead implements ReadCallback {
    final ReadCallback startTracking(int keyCount) {
      pendingCount += keyCount;
      return this;
    }

    @Override
    public final void handleRead(
        int index, @Nullable VersionedRecord record, @Nullable Throwable failure) {
      pendingCount--;
      try {
        handleOutcome(index, record, failure);
      } catch (RuntimeException | Error e) {
        fatalFailure.completeExceptionally(e);
      }
    }

    abstract void handleOutcome(
        int index, @Nullable VersionedRecord record, @Nullable Throwable failure);
  }

  void scheduleTask(Runnable task, long delayNanos) {
    pendingCount++;
    Runnable trackedTask =
        () -> {
          pendingCount--;
          runGuarded(task);
        };
    var _ = connection.getExecutor().schedule(trackedTask, delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Runs {@code task} on this worker's thread. Any thread may call this. */
  void submitTask(Runnable task) {
    connection.getExecutor().execute(() -> runGuarded(task));
  }

  /** Evaluates {@code query} on this worker's thread. Any thread may call this. */
  <T> CompletableFuture<T> submitQuery(Supplier<T> query) {
    return CompletableFuture.supplyAsync(query, connection.getExecutor());
  }

  /** Records an answered operation, and returns its tally. */
  Tally recordAnswer(Route route, long scheduledNanos, long nowNanos) {
    Tally tally = getTally(scheduledNanos);
    tally.recordGoodOperation(
        route.latencyClass(), nowNanos - scheduledNanos - route.allowanceNanos());
    return tally;
  }

  void recordError(LatencyClass latencyClass, long scheduledNanos, Throwable failure) {
    String cause =
        failure instanceof RefusedException refusal
            ? describeRefusal(refusal)
            : failure.getClass().getSimpleName();
    getTally(scheduledNanos).recordError(latencyClass, cause);
  }

  private static String describeRefusal(RefusedException refusal) {
    String status = refusal.getStatus().name().toLowerCase(Locale.ROOT);
    OverloadCause cause = refusal.getOverloadCause();
    return cause == OverloadCause.UNSPECIFIED ? status : status + ":" + cause.getLabel();
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      fatalFailure.completeExceptionally(e);
    }
  }

  private static @Nullable Throwable unwrapFailure(@Nullable Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }
}

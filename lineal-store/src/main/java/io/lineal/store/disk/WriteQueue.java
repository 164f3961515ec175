package io.lineal.store.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes one store's files in order, on background threads. An operation that fails, as on a full
 * disk, is repeated until it succeeds, and holds up the later ones.
 */
public final class WriteQueue {
  private static final Logger LOG = LoggerFactory.getLogger(WriteQueue.class);
  private static final long RETRY_NANOS = Duration.ofMillis(200).toNanos();

  private final StoreTasks tasks;
  private final Executor threads;
  private final Queue<Operation> operations = new ArrayDeque<>();
  private CompletableFuture<?> lastAttempt = CompletableFuture.completedFuture(true);
  private long attemptNanos;
  private boolean started;
  private boolean failing;

  /** Blocking work that may run again after it has failed. */
  @FunctionalInterface
  public interface DiskAction {
    void run() throws IOException;
  }

  private enum Kind {
    WRITE,
    SYNC,
    OTHER
  }

  private record Operation(DiskAction action, Kind kind, int byteCount, Runnable onDone) {}

  public WriteQueue(StoreTasks tasks, Executor threads) {
    this.tasks = tasks;
    this.threads = threads;
    attemptNanos = tasks.getNanos();
  }

  /** Starts the operations. Until then, another thread than the owner may submit them. */
  public void start() {
    started = true;
    if (!operations.isEmpty()) {
      startAttempt();
    }
  }

  public void submit(DiskAction action, Runnable onDone) {
    addOperation(new Operation(action, Kind.OTHER, 0, onDone));
  }

  /** Submits one write without a sync, whose latency measures {@link DiskCongestion}. */
  public void submitWrite(DiskAction write, int byteCount, Runnable onDone) {
    addOperation(new Operation(write, Kind.WRITE, byteCount, onDone));
  }

  /**
   * Submits the sync of earlier writes. If it fails the store stops, because the kernel may have
   * dropped those writes, and would let a second sync succeed without them.
   */
  public void submitSync(DiskAction sync) {
    addOperation(new Operation(sync, Kind.SYNC, 0, () -> {}));
  }

  public boolean isStalled() {
    return failing
        || (!operations.isEmpty() && tasks.getNanos() - attemptNanos > StoreTasks.STALL_NANOS);
  }

  /** Runs {@code cleanup} after the operation in progress. The store's tasks must have stopped. */
  public CompletableFuture<?> close(Runnable cleanup) {
    return lastAttempt.thenRunAsync(cleanup, threads);
  }

  private void addOperation(Operation operation) {
    operations.add(operation);
    if (started && operations.size() == 1) {
      startAttempt();
    }
  }

  private void startAttempt() {
    Operation operation = operations.element();
    attemptNanos = tasks.getNanos();
    lastAttempt = CompletableFuture.runAsync(() -> runAttempt(operation), threads);
  }

  private void runAttempt(Operation operation) {
    try {
      operation.action().run();
      tasks.execute(this::handleSuccess);
    } catch (IOException e) {
      tasks.execute(operation.kind() != Kind.SYNC ? () -> handleError(e) : () -> tasks.fail(e));
    } catch (RuntimeException | Error e) {
      tasks.execute(() -> tasks.fail(e));
    }
  }

  private void handleSuccess() {
    if (failing) {
      failing = false;
      LOG.info("The store's writes succeed again");
    }
    Operation operation = operations.remove();
    if (operation.kind() == Kind.WRITE) {
      tasks.recordWrite(attemptNanos, operation.byteCount());
    }
    if (!operations.isEmpty()) {
      startAttempt();
    }
    operation.onDone().run();
  }

  private void handleError(IOException error) {
    if (!failing) {
      failing = true;
      LOG.error("A write of the store is repeated until it succeeds: {}", error.toString());
    }
    tasks.schedule(RETRY_NANOS, this::startAttempt);
  }
}

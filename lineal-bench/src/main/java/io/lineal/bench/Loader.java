package io.lineal.bench;

import io.lineal.bench.driver.Connection;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.workload.RecordCodec;
import io.lineal.bench.workload.Workload;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the records that are absent or incomplete. Each write is conditional on the version that
 * the scan found, so a retry is safe. It is sent at the key's master, so it never crosses the WAN.
 */
final class Loader implements AutoCloseable {
  private static final int MAX_WINDOW_RECORDS = 4096;
  private static final int MAX_WINDOW_BYTES = 8 << 20;

  /**
   * After this many windows of writes the loader waits for all replicas, which bounds their lag.
   */
  private static final int WINDOWS_PER_BATCH = 24;

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  private final Driver driver;
  private final ExpectedState state;
  private final RecordCodec codec;
  private final int[] allFields;
  private final int windowSize;
  private final List<Connection> connections = new ArrayList<>();

  private record Failure(int user, Throwable cause) {}

  Loader(Driver driver, ExpectedState state) {
    this.driver = driver;
    this.state = state;
    Workload.RecordShape shape = state.getWorkload().record();
    codec = new RecordCodec(shape);
    allFields = IntStream.range(0, shape.fieldCount()).toArray();
    windowSize = Math.min(MAX_WINDOW_RECORDS, MAX_WINDOW_BYTES / shape.sizeBytes());
  }

  /** Loads {@code users}, and reports the number that all replicas have after each batch. */
  void loadUsers(int[] users, IntConsumer progress) throws IOException, InterruptedException {
    for (int site = 0; site < driver.getSiteCount(); site++) {
      connections.add(driver.connect(site));
    }
    int batchSize = windowSize * WINDOWS_PER_BATCH;
    for (int start = 0; start < users.length; start += batchSize) {
      int end = Math.min(users.length, start + batchSize);
      loadBatch(Arrays.copyOfRange(users, start, end));
      Benchmark.requireConvergence(driver);
      progress.accept(end);
    }
  }

  @Override
  public void close() {
    connections.forEach(Connection::close);
  }

  private void loadBatch(int[] users) throws InterruptedException {
    long progressNanos = System.nanoTime();
    List<Failure> failures = writeUsers(users);
    while (!failures.isEmpty()) {
      if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
        Throwable cause = failures.getFirst().cause();
        throw new IllegalStateException(
            String.format(
                Locale.ROOT,
                "loading made no progress for %d s: %s",
                STALL_TIMEOUT.toSeconds(),
                cause.getMessage()),
            cause);
      }
      Thread.sleep(RETRY_DELAY);
      int[] retriedUsers = failures.stream().mapToInt(Failure::user).toArray();
      failures = writeUsers(retriedUsers);
      if (failures.size() < retriedUsers.length) {
        progressNanos = System.nanoTime();
      }
    }
  }

  /** Every write ends by its timeout, which bounds the waits for the window. */
  private List<Failure> writeUsers(int[] users) throws InterruptedException {
    Semaphore window = new Semaphore(windowSize);
    Queue<Failure> failures = new ConcurrentLinkedQueue<>();
    for (int user : users) {
      window.acquire();
      var _ =
          writeUser(user)
              .whenComplete(
                  (result, failure) -> {
                    if (failure != null && !isLoadedAlready(failure)) {
                      failures.add(new Failure(user, failure));
                    }
                    window.release();
                  });
    }
    window.acquire(windowSize);
    return List.copyOf(failures);
  }

  private CompletableFuture<WriteResult> writeUser(int user) {
    Key key = state.getKeySpace().createKey(user);
    long version = state.getSeenStoreVersion(user);
    int home = state.getHomes().getHome(user);
    Write write =
        Write.replace(codec.encodeFields(user, RecordCodec.LOAD_WRITE_ID, allFields))
            .ifVersion(version)
            .withMasterSite(driver.toSiteId(home));
    return connections.get(version == 0 ? driver.getInsertSite(key) : home).writeRecord(key, write);
  }

  private static boolean isLoadedAlready(@Nullable Throwable failure) {
    return failure instanceof CompletionException
        ? isLoadedAlready(failure.getCause())
        : failure instanceof ConditionFailedException;
  }
}

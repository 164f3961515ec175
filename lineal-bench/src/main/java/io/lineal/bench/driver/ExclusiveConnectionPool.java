package io.lineal.bench.driver;

import io.lineal.client.ReadResult;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Spreads requests over connections that each have at most one in flight. A request waits for an
 * idle connection, and that wait is part of its latency. Only the executor's thread may call it.
 */
public final class ExclusiveConnectionPool implements Connection {
  private static final int MAX_WAITING_COUNT = 65_536;

  private final List<Connection> connections;
  private final long maxWaitNanos;
  private final Queue<Connection> idle;
  private final Queue<Consumer<Connection>> waiting = new ArrayDeque<>();
  private boolean dispatching;

  /** Takes ownership of {@code connections}, which must share one thread. */
  public ExclusiveConnectionPool(List<Connection> connections, Duration maxWait) {
    this.connections = connections;
    maxWaitNanos = maxWait.toNanos();
    idle = new ArrayDeque<>(connections);
  }

  @Override
  public ScheduledExecutorService getExecutor() {
    return connections.getFirst().getExecutor();
  }

  @Override
  public CompletableFuture<VersionedRecord> readRecord(Key key, ReadLevel level) {
    return submitRequest(connection -> connection.readRecord(key, level));
  }

  @Override
  public CompletableFuture<VersionedRecord> readInSession(Key key, long seenVersion) {
    return submitRequest(connection -> connection.readInSession(key, seenVersion));
  }

  @Override
  public CompletableFuture<List<ReadResult>> readRecords(List<Key> keys) {
    return submitRequest(connection -> connection.readRecords(keys));
  }

  @Override
  public CompletableFuture<WriteResult> writeRecord(Key key, Write write) {
    return submitRequest(connection -> connection.writeRecord(key, write));
  }

  @Override
  public void close() {
    // The first connection may own the shared thread, so it is closed last.
    connections.reversed().forEach(Connection::close);
  }

  private <T> CompletableFuture<T> submitRequest(
      Function<Connection, CompletableFuture<T>> request) {
    if (waiting.size() == MAX_WAITING_COUNT) {
      return createRefusal();
    }
    long deadlineNanos = System.nanoTime() + maxWaitNanos;
    CompletableFuture<T> result = new CompletableFuture<>();
    waiting.add(
        connection -> {
          boolean expired = System.nanoTime() - deadlineNanos > 0;
          relayOutcome(expired ? createRefusal() : request.apply(connection), connection, result);
        });
    dispatchRequests();
    return result;
  }

  private <T> void relayOutcome(
      CompletableFuture<T> outcome, Connection connection, CompletableFuture<T> result) {
    var _ =
        outcome.handle(
            (value, failure) -> {
              idle.add(connection);
              dispatchRequests();
              return failure == null
                  ? result.complete(value)
                  : result.completeExceptionally(failure);
            });
  }

  /** A request that completes at once re-enters this method; the flag bounds the recursion. */
  private void dispatchRequests() {
    if (dispatching) {
      return;
    }
    dispatching = true;
    while (!idle.isEmpty() && !waiting.isEmpty()) {
      waiting.remove().accept(idle.remove());
    }
    dispatching = false;
  }

  private static <T> CompletableFuture<T> createRefusal() {
    return CompletableFuture.failedFuture(
        new RefusedException(Status.OVERLOADED, "no connection is idle"));
  }
}

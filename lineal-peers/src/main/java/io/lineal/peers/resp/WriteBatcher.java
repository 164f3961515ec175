package io.lineal.peers.resp;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Sends writes in batches, each followed by one command that waits for a replica's fsync. That
 * command blocks its connection, so batches take turns on connections that carry no reads.
 */
final class WriteBatcher implements AutoCloseable {
  /** Batches leave at multiples of this, so that those of all threads can share an fsync. */
  static final Duration INTERVAL = Duration.ofMillis(4);

  private record PendingWrite(List<byte[]> arguments, CompletableFuture<Object> result) {}

  private final List<RespConnection> connections;
  private final List<byte[]> waitCommand;
  private final ScheduledExecutorService eventLoop;
  private final List<PendingWrite> batch = new ArrayList<>();
  private int connectionIndex;

  /** The reply to {@code waitCommand} is the number of replicas, or an array that ends with it. */
  WriteBatcher(
      List<RespConnection> connections,
      List<byte[]> waitCommand,
      ScheduledExecutorService eventLoop) {
    this.connections = connections;
    this.waitCommand = waitCommand;
    this.eventLoop = eventLoop;
  }

  /** Returns the reply to {@code arguments}, once a replica has synced the write. */
  CompletableFuture<Object> sendWrite(List<byte[]> arguments) {
    if (batch.isEmpty()) {
      long delayNanos = Math.floorMod(-System.nanoTime(), INTERVAL.toNanos());
      var _ = eventLoop.schedule(this::sendBatch, delayNanos, TimeUnit.NANOSECONDS);
    }
    PendingWrite write = new PendingWrite(arguments, new CompletableFuture<>());
    batch.add(write);
    return write.result();
  }

  @Override
  public void close() {
    connections.forEach(RespConnection::close);
  }

  private void sendBatch() {
    connectionIndex = (connectionIndex + 1) % connections.size();
    RespConnection connection = connections.get(connectionIndex);
    List<PendingWrite> writes = List.copyOf(batch);
    batch.clear();
    List<CompletableFuture<Object>> replies =
        writes.stream().map(write -> connection.sendCommand(write.arguments())).toList();
    CompletableFuture<Void> sync =
        connection.sendCommand(waitCommand).thenAccept(WriteBatcher::checkReplicaCount);
    for (int index = 0; index < writes.size(); index++) {
      CompletableFuture<Object> reply = replies.get(index);
      CompletableFuture<Object> result = writes.get(index).result();
      var _ =
          sync.thenCompose(_ -> reply)
              .handle(
                  (value, failure) ->
                      failure == null
                          ? result.complete(value)
                          : result.completeExceptionally(failure));
    }
  }

  private static void checkReplicaCount(Object reply) {
    if ((Long) (reply instanceof List<?> counts ? counts.getLast() : reply) == 0) {
      throw new CompletionException(
          new IOException("no replica synced the write before the timeout"));
    }
  }
}

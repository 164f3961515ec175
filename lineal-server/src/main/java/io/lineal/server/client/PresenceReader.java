package io.lineal.server.client;

import io.lineal.core.spi.Responder;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.server.replica.ReplicaRunner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks this node's replicas whether a key has a record. */
public record PresenceReader(ClientService service) {
  private static final long TIMEOUT_NANOS = Limits.DEFAULT_TIMEOUT.toNanos() / 2;

  /** The result is false if this node has no replica of {@code key}. */
  public CompletableFuture<Boolean> readPresence(Key key) {
    ReplicaRunner replica = service.findReplica(key.getSlot());
    if (replica == null) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> presence = new CompletableFuture<>();
    long deadlineNanos = DeadlineClock.SYSTEM.getNanos() + TIMEOUT_NANOS;
    ReadRequest read = new ReadRequest(0, key, deadlineNanos, ReadLevel.ANY, 0);
    Responder responder =
        (_, status, _, record, _) ->
            presence.complete(status == Status.OK && RecordFormat.isPresent(record, 0));
    replica.getShard().executeUnlessShutDown(() -> replica.handleRequest(read, responder));
    return presence.orTimeout(TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
  }
}

package io.lineal.core.request;

import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.RecordReader;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;

/** R1, R3: answers {@code ANY} reads at a readable replica that does not lead. */
public final class StaleReader {
  private static final int MAX_PENDING_LOADS = 10_000;

  private final ReplicaView replica;
  private int pendingLoadCount;

  public StaleReader(ReplicaView replica) {
    this.replica = replica;
  }

  public void handleRead(ReadRequest read, Responder responder) {
    long handle = replica.findRecord(read.key());
    if (handle != RecordReader.NOT_CACHED) {
      if (replica.state().findCoveredVersion(read.key(), handle) >= read.minVersion()) {
        replica.records().respondHidingExpired(handle, read.requestId(), responder);
      } else {
        responder.respond(read.requestId(), Status.NOT_LEADER, 0, Bytes.EMPTY, 0);
      }
    } else if (replica.host().isExpired(read.deadlineNanos())) {
      responder.respond(read.requestId(), Status.DEADLINE_EXCEEDED, 0, Bytes.EMPTY, 0);
    } else if (pendingLoadCount == MAX_PENDING_LOADS) {
      responder.respond(read.requestId(), Status.OVERLOADED, 0, Bytes.EMPTY, 0);
    } else {
      pendingLoadCount++;
      replica
          .store()
          .load(
              read.key(),
              () -> {
                pendingLoadCount--;
                handleRead(read, responder);
              });
    }
  }
}

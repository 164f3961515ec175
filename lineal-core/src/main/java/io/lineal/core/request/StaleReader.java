package io.lineal.core.request;

import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.RecordReader;
import io.lineal.core.spi.Responder;
import io.lineal.core.spi.SlowRequest;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.util.Map;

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
    } else if (replica.runtime().isExpired(read.deadlineNanos())) {
      responder.respond(read.requestId(), Status.DEADLINE_EXCEEDED, 0, Bytes.EMPTY, 0);
    } else if (pendingLoadCount == MAX_PENDING_LOADS) {
      responder.respond(read.requestId(), Status.OVERLOADED, 0, Bytes.EMPTY, 0);
    } else {
      loadRecord(read, responder);
    }
  }

  private void loadRecord(ReadRequest read, Responder responder) {
    pendingLoadCount++;
    long startNanos = replica.runtime().getNanos();
    replica
        .store()
        .load(
            read.key(),
            () -> {
              pendingLoadCount--;
              long loadNanos = replica.runtime().getNanos() - startNanos;
              handleRead(
                  read,
                  loadNanos < SlowRequest.THRESHOLD_NANOS
                      ? responder
                      : reportSlowLoad(read, loadNanos, responder));
            });
  }

  private Responder reportSlowLoad(ReadRequest read, long loadNanos, Responder responder) {
    ReplicaRuntime runtime = replica.runtime();
    return (requestId, status, affectedCount, record, recordLength) -> {
      Map<WaitCause, Long> waitNanos = Map.of(WaitCause.DISK_READ, loadNanos);
      runtime
          .slowRequestListener()
          .accept(
              new SlowRequest(
                  read, status, runtime.getSite(), SlowRequest.NO_SITE, loadNanos, waitNanos));
      responder.respond(requestId, status, affectedCount, record, recordLength);
    };
  }
}

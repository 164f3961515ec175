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
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** R1, R3: answers {@code ANY} reads at a readable replica that does not lead. */
public final class StaleReader {
  private static final int MAX_PENDING_LOADS = 10_000;

  private static final long DEADLINE_CHECK_NANOS = Duration.ofMillis(25).toNanos();

  private final ReplicaView replica;

  /** The reads that await a load, by load number. A hung disk may never end one. */
  private final Map<Long, WaitingRead> waitingReads = new LinkedHashMap<>();

  private long loadCount;
  private int pendingLoadCount;
  private boolean deadlineCheckScheduled;

  private record WaitingRead(ReadRequest read, Responder responder, long startNanos) {}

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
    long loadNumber = loadCount++;
    waitingReads.put(loadNumber, new WaitingRead(read, responder, replica.runtime().getNanos()));
    scheduleDeadlineCheck();
    replica
        .store()
        .load(
            read.key(),
            () -> {
              pendingLoadCount--;
              resumeRead(loadNumber);
            });
  }

  private void resumeRead(long loadNumber) {
    WaitingRead waiting = waitingReads.remove(loadNumber);
    if (waiting != null) {
      handleRead(waiting.read(), selectResponder(waiting));
    }
  }

  private void scheduleDeadlineCheck() {
    if (!deadlineCheckScheduled && !waitingReads.isEmpty()) {
      deadlineCheckScheduled = true;
      replica.runtime().scheduler().schedule(DEADLINE_CHECK_NANOS, this::failExpiredReads);
    }
  }

  private void failExpiredReads() {
    deadlineCheckScheduled = false;
    List<Map.Entry<Long, WaitingRead>> expired =
        waitingReads.entrySet().stream()
            .filter(entry -> replica.runtime().isExpired(entry.getValue().read().deadlineNanos()))
            .map(Map.Entry::copyOf)
            .toList();
    for (Map.Entry<Long, WaitingRead> entry : expired) {
      waitingReads.remove(entry.getKey());
      selectResponder(entry.getValue())
          .respond(
              entry.getValue().read().requestId(), Status.DEADLINE_EXCEEDED, 0, Bytes.EMPTY, 0);
    }
    scheduleDeadlineCheck();
  }

  private Responder selectResponder(WaitingRead waiting) {
    long loadNanos = replica.runtime().getNanos() - waiting.startNanos();
    return loadNanos < SlowRequest.THRESHOLD_NANOS
        ? waiting.responder()
        : reportSlowLoad(waiting.read(), loadNanos, waiting.responder());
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

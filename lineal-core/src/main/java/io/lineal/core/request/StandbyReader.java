package io.lineal.core.request;

import io.lineal.core.partition.ReplicaView;
import io.lineal.core.request.CacheReader.Outcome;
import io.lineal.core.spi.Responder;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** R1, R3: serves {@code ANY} reads at a readable replica that has no {@link Router} for them. */
public final class StandbyReader {
  private static final int MAX_PENDING_LOADS = 10_000;

  private static final long DEADLINE_CHECK_NANOS = Duration.ofMillis(25).toNanos();

  private final ReplicaView replica;
  private final CacheReader cacheReader;

  /** The reads that await a load. A hung disk may never end one. */
  private final Set<WaitingRead> waitingReads = new LinkedHashSet<>();

  private int pendingLoadCount;
  private boolean deadlineCheckScheduled;

  /** Two of them are never equal, because a {@link MutableRead} is compared by identity. */
  private record WaitingRead(MutableRead read, Responder responder, long startNanos) {}

  public StandbyReader(ReplicaView replica) {
    this.replica = replica;
    this.cacheReader = new CacheReader(replica);
  }

  public void handleRead(MutableRead read, Responder responder) {
    Outcome outcome = cacheReader.answerRead(read, responder);
    if (outcome == Outcome.ANSWERED) {
      return;
    }
    if (outcome == Outcome.DECLINED) {
      refuseRead(read, Status.NOT_LEADER, responder);
    } else if (replica.runtime().isExpired(read.getDeadlineNanos())) {
      refuseRead(read, Status.DEADLINE_EXCEEDED, responder);
    } else if (pendingLoadCount == MAX_PENDING_LOADS) {
      responder.respond(
          read.getRequestId(),
          Status.OVERLOADED,
          OverloadCause.STANDBY_DISK_READS.encode(),
          Bytes.EMPTY,
          0);
    } else {
      loadRecord(read, responder);
    }
  }

  /** Refuses the reads that await a load. */
  public void abortReads() {
    failReads(List.copyOf(waitingReads), Status.NOT_LEADER);
  }

  private void loadRecord(MutableRead read, Responder responder) {
    WaitingRead waiting =
        new WaitingRead(new MutableRead(), responder, replica.runtime().getNanos());
    waiting.read().copyFrom(read);
    pendingLoadCount++;
    waitingReads.add(waiting);
    scheduleDeadlineCheck();
    replica.store().load(read.createKey(), () -> resumeRead(waiting));
  }

  private void resumeRead(WaitingRead waiting) {
    pendingLoadCount--;
    if (waitingReads.remove(waiting)) {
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
    failReads(
        waitingReads.stream()
            .filter(waiting -> replica.runtime().isExpired(waiting.read().getDeadlineNanos()))
            .toList(),
        Status.DEADLINE_EXCEEDED);
    scheduleDeadlineCheck();
  }

  private void failReads(List<WaitingRead> reads, Status status) {
    for (WaitingRead waiting : reads) {
      waitingReads.remove(waiting);
      refuseRead(waiting.read(), status, selectResponder(waiting));
    }
  }

  private Responder selectResponder(WaitingRead waiting) {
    long loadNanos = replica.runtime().getNanos() - waiting.startNanos();
    return SlowReads.reportIfSlow(
        replica.runtime(), waiting.read(), WaitCause.DISK_READ, loadNanos, waiting.responder());
  }

  private static void refuseRead(MutableRead read, Status status, Responder responder) {
    responder.respond(read.getRequestId(), status, 0, Bytes.EMPTY, 0);
  }
}

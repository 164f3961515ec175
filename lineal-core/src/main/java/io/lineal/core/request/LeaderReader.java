package io.lineal.core.request;

import io.lineal.core.log.FenceChecker;
import io.lineal.core.log.Leadership;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.request.CacheReader.Outcome;
import io.lineal.core.request.ReadRing.ParkedRead;
import io.lineal.core.spi.Responder;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;

/**
 * The path of the reads of a leader's own clients. An {@code ANY} read is answered on arrival (R1).
 * Any other is parked, without a lookup, until a later fence check has succeeded (R2, R4). Only a
 * read that the cache cannot answer then becomes a {@link Call} (journal/read-path.md).
 */
final class LeaderReader {
  private static final int PREFETCH_COUNT = 32;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final Leadership leadership;
  private final ReadConfirmer confirmer;
  private final FenceChecker fenceChecker;
  private final PendingCalls calls;
  private final CacheReader cacheReader;
  private final ReadRing ring;
  private final Runnable confirmationTask = this::handleConfirmation;
  private final Runnable answerTask = this::answerConfirmedReads;
  private final long[] keyHashes = new long[PREFETCH_COUNT];

  /**
   * The last round in which a read was parked. Its reads share one waiter and one clock reading.
   */
  private long awaitedRound;

  private long awaitedRoundNanos;
  private long confirmedRound;
  private boolean answerScheduled;

  LeaderReader(
      ReplicaView replica, Leadership leadership, ReadConfirmer confirmer, PendingCalls calls) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.leadership = leadership;
    this.confirmer = confirmer;
    this.fenceChecker = confirmer.fenceChecker();
    this.calls = calls;
    this.cacheReader = new CacheReader(replica);
    this.ring =
        new ReadRing(
            calls.getCapacity().openShare(ShardCapacity.Resource.PARKED_READ_BYTES),
            runtime.settings().memoryLimits());
  }

  void handleRead(MutableRead read, Responder responder) {
    if (!replica.state().isServingAllKeys()) {
      calls.submit(createCall(read, responder));
    } else if (read.getLevel() == ReadLevel.ANY) {
      answerRead(read, responder);
    } else if (mayPark(read)) {
      parkRead(read, responder);
    } else {
      calls.submit(createCall(read, responder));
    }
  }

  /** A {@code LATEST} read of another site's record must not wait for a commit at this one. */
  private boolean mayPark(MutableRead read) {
    return leadership.isActive()
        && ring.hasCapacity()
        && (read.getLevel() != ReadLevel.LATEST || !fenceChecker.needsCommit());
  }

  private void parkRead(MutableRead read, Responder responder) {
    long round = fenceChecker.getNextRound();
    if (awaitedRound != round) {
      awaitedRound = round;
      awaitedRoundNanos = runtime.getNanos();
      fenceChecker.addWaiter(confirmationTask);
    }
    ring.add(read, responder, round, awaitedRoundNanos);
  }

  /** One reply of the queue confirms several rounds, whose reads are prefetched together. */
  private void handleConfirmation() {
    confirmedRound = fenceChecker.getConfirmedRound();
    if (!answerScheduled) {
      answerScheduled = true;
      runtime.scheduler().execute(answerTask);
    }
  }

  private void answerConfirmedReads() {
    answerScheduled = false;
    long nowNanos = runtime.getNanos();
    long deadlineClockNanos = runtime.getDeadlineClockNanos();
    for (int count = prefetchRecords(); count > 0; count = prefetchRecords()) {
      for (; count > 0; count--) {
        ParkedRead parked = ring.get(0);
        MutableRead read = parked.read;
        Responder responder = selectResponder(parked, nowNanos);
        ring.removeFirst();
        if (deadlineClockNanos - read.getDeadlineNanos() < 0 && isConfirmedByCheck(read)) {
          answerRead(read, responder);
        } else {
          calls.submit(createCall(read, responder));
        }
      }
    }
  }

  private Responder selectResponder(ParkedRead parked, long nowNanos) {
    return SlowReads.reportIfSlow(
        runtime,
        parked.read,
        WaitCause.QUEUE_COMMIT,
        nowNanos - parked.startNanos,
        parked.responder);
  }

  /** Returns how many confirmed reads it has prefetched, from the start of the ring. */
  private int prefetchRecords() {
    int count = 0;
    for (int limit = Math.min(ring.getSize(), PREFETCH_COUNT); count < limit; count++) {
      ParkedRead parked = ring.get(count);
      if (parked.round > confirmedRound) {
        break;
      }
      keyHashes[count] = parked.read.getKeyHash();
    }
    replica.records().prefetch(keyHashes, count);
    return count;
  }

  /** The replica's state can have changed while the read was parked. */
  private boolean isConfirmedByCheck(MutableRead read) {
    return replica.state().isServingAllKeys()
        && (read.getLevel() != ReadLevel.LATEST
            || (leadership.isActive() && !confirmer.needsBarrier(read)));
  }

  private void answerRead(MutableRead read, Responder responder) {
    Outcome outcome = cacheReader.answerRead(read, responder);
    if (outcome == Outcome.ANSWERED) {
      return;
    }
    Call call = createCall(read, responder);
    // Even a MONOTONIC read can end with the master's answer that its version does not exist.
    if (read.getLevel() != ReadLevel.ANY && !confirmer.needsBarrier(read)) {
      call.confirmByOwnQueue();
    }
    if (outcome == Outcome.NOT_CACHED && !runtime.isExpired(read.getDeadlineNanos())) {
      calls.submitForLoad(call);
    } else {
      calls.submit(call);
    }
  }

  private Call createCall(MutableRead read, Responder responder) {
    return new Call(read.createRequest(), responder, runtime.getSite());
  }

  /** Fails the reads whose deadline has passed. Their calls select the status. */
  void tick() {
    for (ParkedRead parked : ring.removeExpired(runtime.getDeadlineClockNanos())) {
      calls.submit(createCall(parked.read, selectResponder(parked, runtime.getNanos())));
    }
  }

  boolean hasParkedReads() {
    return ring.getSize() > 0;
  }

  void close() {
    while (ring.getSize() > 0) {
      ParkedRead parked = ring.get(0);
      Responder responder = parked.responder;
      ring.removeFirst();
      responder.respond(parked.read.getRequestId(), Status.NOT_LEADER, 0, Bytes.EMPTY, 0);
    }
  }
}

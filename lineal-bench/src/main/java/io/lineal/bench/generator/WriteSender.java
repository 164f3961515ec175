package io.lineal.bench.generator;

import static java.util.Objects.requireNonNull;

import io.lineal.bench.generator.MasterTracker.Route;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.verify.SentWrite;
import io.lineal.bench.verify.WriteChecker;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.RecordCodec;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends one worker's writes, checks and times their outcomes, and re-inserts deleted keys. */
final class WriteSender {
  /**
   * A deleted key waits this long for a scheduled insert. Its re-insert then replaces the next
   * request of any type.
   */
  private static final long MAX_REINSERT_DELAY_NANOS = 50_000_000;

  private final Worker worker;
  private final MasterTracker masters;
  private final ExpectedState state;
  private final LagProber prober;
  private final WriteChecker checker;
  private final RecordCodec codec;
  private final int[] allFields;

  /** The deadline for re-inserting each deleted user, in increasing order. */
  private final SequencedMap<Integer, Long> reinsertDeadlines = new LinkedHashMap<>();

  private long nextReinsertNanos = Long.MAX_VALUE;

  WriteSender(Worker worker, MasterTracker masters, ExpectedState state, LagProber prober) {
    this.worker = worker;
    this.masters = masters;
    this.state = state;
    this.prober = prober;
    checker = new WriteChecker(state);
    codec = new RecordCodec(state.getWorkload().record());
    allFields = IntStream.range(0, state.getWorkload().record().fieldCount()).toArray();
  }

  boolean isReinsertDue(long nowNanos) {
    return nowNanos >= nextReinsertNanos;
  }

  void sendWrite(OperationType type, int user, long scheduledNanos, long nowNanos) {
    if (type != OperationType.INSERT) {
      startWrite(type, user, scheduledNanos, nowNanos);
    } else if (reinsertDeadlines.isEmpty()) {
      startWrite(type, state.allocateInsertId(), scheduledNanos, nowNanos);
    } else {
      int deletedUser = reinsertDeadlines.pollFirstEntry().getKey();
      nextReinsertNanos =
          reinsertDeadlines.isEmpty() ? Long.MAX_VALUE : reinsertDeadlines.firstEntry().getValue();
      startWrite(type, deletedUser, scheduledNanos, nowNanos);
    }
  }

  private void startWrite(OperationType type, long keyId, long scheduledNanos, long nowNanos) {
    Key key = state.getKeySpace().createKey(keyId);
    boolean newKey = keyId >= KeySpace.FIRST_INSERT_ID;
    SentWrite sent = registerWrite(type, keyId, newKey);
    Route route =
        newKey
            ? masters.routeNewKey(key, LatencyClass.REMOTE_WRITE)
            : masters.routeToMaster(state.findRow(keyId), nowNanos, LatencyClass.REMOTE_WRITE);
    PendingWrite pending = new PendingWrite(type, sent, route, scheduledNanos);
    worker.trackRequest(
        worker.getConnection().writeRecord(key, createWrite(sent, newKey)), pending);
  }

  /** A re-insert has no condition, because an update may have recreated part of the record. */
  private SentWrite registerWrite(OperationType type, long keyId, boolean newKey) {
    return switch (type) {
      case DELETE ->
          checker.registerWrite(keyId, Operation.DELETE, RecordCodec.ABSENT, allFields, false);
      case UPDATE, CONDITIONAL_UPDATE ->
          checker.registerWrite(
              keyId,
              Operation.UPDATE,
              codec.createWriteId(),
              codec.drawFields(state.getWorkload().sizes().updateFieldCount()),
              type == OperationType.CONDITIONAL_UPDATE);
      default ->
          checker.registerWrite(keyId, Operation.REPLACE, codec.createWriteId(), allFields, newKey);
    };
  }

  private Write createWrite(SentWrite sent, boolean newKey) {
    if (sent.operation() == Operation.DELETE) {
      return Write.delete();
    }
    byte[] fields = codec.encodeFields(sent.keyId(), sent.writeId(), sent.fields());
    Write write =
        sent.operation() == Operation.UPDATE ? Write.update(fields) : Write.replace(fields);
    if (newKey) {
      return write.ifAbsent();
    }
    return sent.conditional()
        ? write.ifVersion(state.toStoreVersion(sent.keyId(), sent.seenVersion()))
        : write;
  }

  private void scheduleReinsert(int user, long nowNanos) {
    long deadlineNanos = nowNanos + MAX_REINSERT_DELAY_NANOS;
    reinsertDeadlines.putIfAbsent(user, deadlineNanos);
    nextReinsertNanos = Math.min(nextReinsertNanos, deadlineNanos);
  }

  private final class PendingWrite implements Worker.OutcomeHandler<WriteResult> {
    private final OperationType type;
    private final SentWrite sent;
    private final Route route;
    private final long scheduledNanos;
    private final int row;
    private final int siteVersion;

    PendingWrite(OperationType type, SentWrite sent, Route route, long scheduledNanos) {
      this.type = type;
      this.sent = sent;
      this.route = route;
      this.scheduledNanos = scheduledNanos;
      this.row = state.findRow(sent.keyId());
      this.siteVersion = isNewKey() ? 0 : masters.getSiteVersion(row);
    }

    @Override
    public void handleOutcome(
        @Nullable WriteResult result, @Nullable Throwable failure, long nowNanos) {
      if (result != null && result.changed()) {
        long version = toRelativeVersion(result.version());
        int masterSite = masters.toSiteIndex(result.masterSite());
        checker.checkCommit(sent, masters.getAcknowledgingSite(masterSite), version, masterSite);
        recordCommit(result, masterSite, (int) version, nowNanos);
      } else if (result != null) {
        long version = toRelativeVersion(result.version());
        checker.checkUnchanged(sent, version);
        recordNoChange(Counter.UNCHANGED_WRITES, version, result.masterSite(), nowNanos);
      } else if (failure instanceof ConditionFailedException mismatch) {
        long version = toRelativeVersion(mismatch.getVersion());
        checker.checkFailedCondition(sent, version);
        recordNoChange(Counter.FAILED_CONDITIONS, version, mismatch.getMasterSite(), nowNanos);
      } else {
        recordFailure(requireNonNull(failure), nowNanos);
      }
    }

    private long toRelativeVersion(long version) {
      return state.toRelativeVersion(row, version);
    }

    private void recordCommit(
        WriteResult result, int masterSite, int relativeVersion, long nowNanos) {
      Route finalRoute = reviseRoute(masterSite, true);
      Tally tally = worker.recordAnswer(finalRoute, scheduledNanos, nowNanos);
      tally.addCount(Counter.COMMITS, 1);
      if (isNewKey()) {
        tally.addCount(Counter.NEW_KEYS, 1);
      } else {
        masters.recordCommit(
            row,
            masters.createCommit(
                relativeVersion, masterSite, siteVersion, scheduledNanos, nowNanos),
            tally);
      }
      if (type == OperationType.DELETE) {
        scheduleReinsert(getUser(), nowNanos);
      }
      if (finalRoute.latencyClass() == LatencyClass.AT_MASTER) {
        prober.offerCommit(sent.keyId(), result.version(), scheduledNanos, nowNanos);
      }
    }

    private void recordNoChange(Counter counter, long version, int masterSiteId, long nowNanos) {
      int masterSite = masters.toSiteIndex(masterSiteId);
      worker
          .recordAnswer(reviseRoute(masterSite, false), scheduledNanos, nowNanos)
          .addCount(counter, 1);
      if (!isNewKey()) {
        masters.recordAnswer(row, (int) version, masterSite, nowNanos);
      }
    }

    private void recordFailure(Throwable failure, long nowNanos) {
      boolean refused = failure instanceof RefusedException;
      if (refused) {
        checker.recordRefusal(sent);
      } else {
        checker.recordUnknownOutcome(sent);
      }
      worker.recordError(route.latencyClass(), scheduledNanos, failure);
      boolean possiblyAbsent =
          type == OperationType.DELETE ? !refused : type == OperationType.INSERT && !isNewKey();
      if (possiblyAbsent) {
        scheduleReinsert(getUser(), nowNanos);
      }
    }

    private Route reviseRoute(int answerSite, boolean committed) {
      return isNewKey()
          ? route
          : masters.reviseRoute(route, row, scheduledNanos, answerSite, committed);
    }

    private boolean isNewKey() {
      return sent.keyId() >= KeySpace.FIRST_INSERT_ID;
    }

    private int getUser() {
      return (int) sent.keyId();
    }
  }
}

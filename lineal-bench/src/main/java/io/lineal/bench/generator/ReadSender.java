package io.lineal.bench.generator;

import static java.util.Objects.requireNonNull;

import io.lineal.bench.generator.MasterTracker.Route;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.verify.ReadChecker;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.OperationType;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Sends one worker's reads, and checks and times their answers. */
final class ReadSender {
  private static final Route MULTI_READ_ROUTE = new Route(LatencyClass.MULTI_READ, 0, -1);

  private final Worker worker;
  private final MasterTracker masters;
  private final ExpectedState state;
  private final KeySpace keySpace;
  private final ReadChecker checker;
  private final int multiReadKeyCount;
  private final Deque<PendingRead> freeReads = new ArrayDeque<>();

  ReadSender(Worker worker, MasterTracker masters, ExpectedState state) {
    this.worker = worker;
    this.masters = masters;
    this.state = state;
    keySpace = state.getKeySpace();
    checker = new ReadChecker(state);
    multiReadKeyCount = state.getWorkload().sizes().multiReadKeyCount();
  }

  void sendRead(OperationType type, long keyId, long scheduledNanos, long nowNanos) {
    Key key = keySpace.createKey(keyId);
    PendingRead read = freeReads.isEmpty() ? new PendingRead() : freeReads.removeLast();
    read.type = type;
    read.keyId = keyId;
    read.minVersion = checker.getMinVersion(keyId, type, worker.getSite());
    read.route = routeRead(type, keyId, key, read.minVersion, nowNanos);
    read.scheduledNanos = scheduledNanos;
    if (type == OperationType.READ_SESSION) {
      long seenVersion = state.toStoreVersion(keyId, read.minVersion);
      worker.getConnection().readInSession(key, seenVersion, read.startTracking(1));
    } else {
      worker.getConnection().readRecord(key, getLevel(type), read.startTracking(1));
    }
  }

  void sendMultiRead(IntToLongFunction keyIdSource, long scheduledNanos) {
    long[] keyIds = new long[multiReadKeyCount];
    int[] minVersions = new int[multiReadKeyCount];
    List<Key> keys = new ArrayList<>(multiReadKeyCount);
    for (int index = 0; index < multiReadKeyCount; index++) {
      keyIds[index] = keyIdSource.applyAsLong(index);
      keys.add(keySpace.createKey(keyIds[index]));
    }
    // A separate loop, so that the CPU's cache misses on the keys' rows overlap.
    for (int index = 0; index < multiReadKeyCount; index++) {
      minVersions[index] =
          checker.getMinVersion(keyIds[index], OperationType.MULTI_READ, worker.getSite());
    }
    worker
        .getConnection()
        .readRecords(
            keys,
            new PendingMultiRead(keyIds, minVersions, scheduledNanos)
                .startTracking(multiReadKeyCount));
  }

  private Route routeRead(OperationType type, long keyId, Key key, int minVersion, long nowNanos) {
    boolean missing = KeySpace.isMissing(keyId);
    if (type == OperationType.READ_LATEST) {
      return missing
          ? masters.routeNewKey(key, LatencyClass.REMOTE_READ)
          : masters.routeToMaster(state.findRow(keyId), nowNanos, LatencyClass.REMOTE_READ);
    }
    return type == OperationType.READ_SESSION && !missing
        ? masters.routeSessionRead(state.findRow(keyId), minVersion, nowNanos)
        : MasterTracker.getLocalReadRoute();
  }

  private static ReadLevel getLevel(OperationType type) {
    if (type == OperationType.READ_ANY) {
      return ReadLevel.ANY;
    }
    return type == OperationType.READ_MONOTONIC ? ReadLevel.MONOTONIC : ReadLevel.LATEST;
  }

  private void checkRecord(
      OperationType type, long keyId, int minVersion, VersionedRecord record, Tally tally) {
    checker.checkRead(keyId, type, worker.getSite(), minVersion, record);
    tally.addCount(record.isPresent() ? Counter.RECORDS_READ : Counter.RECORDS_NOT_FOUND, 1);
    tally.addCount(Counter.BYTES_READ, record.getEncodedLength());
  }

  /** Checks each record on arrival. The last outcome ends the operation. */
  private final class PendingMultiRead extends Worker.TrackedRead {
    private final long[] keyIds;
    private final int[] minVersions;
    private final long scheduledNanos;
    private int remainingCount;
    private @Nullable Throwable lastFailure;

    PendingMultiRead(long[] keyIds, int[] minVersions, long scheduledNanos) {
      worker.super();
      this.keyIds = keyIds;
      this.minVersions = minVersions;
      this.scheduledNanos = scheduledNanos;
      remainingCount = keyIds.length;
    }

    @Override
    void handleOutcome(int index, @Nullable VersionedRecord record, @Nullable Throwable failure) {
      if (record == null) {
        lastFailure = requireNonNull(failure);
      } else {
        Tally tally = worker.getTally(scheduledNanos);
        checkRecord(OperationType.MULTI_READ, keyIds[index], minVersions[index], record, tally);
      }
      if (--remainingCount > 0) {
        return;
      }
      if (lastFailure == null) {
        worker.recordAnswer(MULTI_READ_ROUTE, scheduledNanos, worker.getElapsedNanos());
      } else {
        worker.recordError(LatencyClass.MULTI_READ, scheduledNanos, lastFailure);
      }
    }
  }

  /** It is reused, so that it is still in the CPU's cache. */
  private final class PendingRead extends Worker.TrackedRead {
    OperationType type = OperationType.READ_ANY;
    long keyId;
    int minVersion;
    Route route = MasterTracker.getLocalReadRoute();
    long scheduledNanos;

    PendingRead() {
      worker.super();
    }

    @Override
    void handleOutcome(int index, @Nullable VersionedRecord record, @Nullable Throwable failure) {
      recordOutcome(record, failure, worker.getElapsedNanos());
      freeReads.addLast(this);
    }

    private void recordOutcome(
        @Nullable VersionedRecord record, @Nullable Throwable failure, long nowNanos) {
      if (record == null) {
        worker.recordError(route.latencyClass(), scheduledNanos, requireNonNull(failure));
        return;
      }
      Route finalRoute = route;
      boolean isUser = !KeySpace.isMissing(keyId);
      int user = (int) keyId;
      if (isUser && type == OperationType.READ_LATEST) {
        finalRoute =
            masters.reviseRoute(
                route,
                state.findRow(keyId),
                scheduledNanos,
                masters.toSiteIndex(record.getMasterSite()),
                false);
        recordMaster(user, record, nowNanos);
      } else if (isUser
          && type == OperationType.READ_SESSION
          && !state.getOwnership().ownsUser(user)) {
        // The acknowledgements of this hot key go to another share's generator.
        recordMaster(user, record, nowNanos);
      }
      Tally tally = worker.recordAnswer(finalRoute, scheduledNanos, nowNanos);
      checkRecord(type, keyId, minVersion, record, tally);
    }

    private void recordMaster(int user, VersionedRecord record, long nowNanos) {
      int row = state.findRow(user);
      int version = (int) state.toRelativeVersion(row, record.getVersion());
      masters.recordAnswer(row, version, masters.toSiteIndex(record.getMasterSite()), nowNanos);
    }
  }
}

package io.lineal.bench.generator;

import static java.util.Objects.requireNonNull;

import io.lineal.bench.generator.MasterTracker.Route;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.verify.ReadChecker;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.OperationType;
import io.lineal.client.ReadResult;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    int minVersion = checker.getMinVersion(keyId, type, worker.getSite());
    Route route = routeRead(type, keyId, key, minVersion, nowNanos);
    worker.trackRequest(
        startRead(type, keyId, key, minVersion),
        new PendingRead(type, keyId, minVersion, route, scheduledNanos));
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
    worker.trackRequest(
        worker.getConnection().readRecords(keys),
        (results, failure, nowNanos) -> {
          Throwable error =
              results == null
                  ? failure
                  : checkResults(keyIds, minVersions, results, scheduledNanos);
          if (error == null) {
            worker.recordAnswer(MULTI_READ_ROUTE, scheduledNanos, nowNanos);
          } else {
            worker.recordError(LatencyClass.MULTI_READ, scheduledNanos, error);
          }
        });
  }

  /** Checks every record of a multi-read, and returns the failure of a key if there is one. */
  private @Nullable Throwable checkResults(
      long[] keyIds, int[] minVersions, List<ReadResult> results, long scheduledNanos) {
    Tally tally = worker.getTally(scheduledNanos);
    Throwable failure = null;
    for (int index = 0; index < keyIds.length; index++) {
      VersionedRecord record = results.get(index).record();
      if (record == null) {
        failure = results.get(index).failure();
      } else {
        checkRecord(OperationType.MULTI_READ, keyIds[index], minVersions[index], record, tally);
      }
    }
    return failure;
  }

  private Route routeRead(OperationType type, long keyId, Key key, int minVersion, long nowNanos) {
    boolean missing = KeySpace.isMissing(keyId);
    if (type == OperationType.READ_LATEST) {
      return missing
          ? masters.routeNewKey(key, LatencyClass.REMOTE_READ)
          : masters.routeToMaster((int) keyId, nowNanos, LatencyClass.REMOTE_READ);
    }
    return type == OperationType.READ_SESSION && !missing
        ? masters.routeSessionRead((int) keyId, minVersion, nowNanos)
        : MasterTracker.getLocalReadRoute();
  }

  private CompletableFuture<VersionedRecord> startRead(
      OperationType type, long keyId, Key key, int minVersion) {
    if (type == OperationType.READ_SESSION) {
      return worker.getConnection().readInSession(key, state.toStoreVersion(keyId, minVersion));
    }
    ReadLevel level =
        switch (type) {
          case READ_ANY -> ReadLevel.ANY;
          case READ_MONOTONIC -> ReadLevel.MONOTONIC;
          default -> ReadLevel.LATEST;
        };
    return worker.getConnection().readRecord(key, level);
  }

  private void checkRecord(
      OperationType type, long keyId, int minVersion, VersionedRecord record, Tally tally) {
    checker.checkRead(keyId, type, worker.getSite(), minVersion, record);
    tally.addCount(record.isPresent() ? Counter.RECORDS_READ : Counter.RECORDS_NOT_FOUND, 1);
    tally.addCount(Counter.BYTES_READ, record.getEncodedLength());
  }

  private final class PendingRead implements Worker.OutcomeHandler<VersionedRecord> {
    private final OperationType type;
    private final long keyId;
    private final int minVersion;
    private final Route route;
    private final long scheduledNanos;

    PendingRead(OperationType type, long keyId, int minVersion, Route route, long scheduledNanos) {
      this.type = type;
      this.keyId = keyId;
      this.minVersion = minVersion;
      this.route = route;
      this.scheduledNanos = scheduledNanos;
    }

    @Override
    public void handleOutcome(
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
                route, user, scheduledNanos, masters.toSiteIndex(record.getMasterSite()), false);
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
      int version = (int) state.toRelativeVersion(user, record.getVersion());
      masters.recordAnswer(user, version, masters.toSiteIndex(record.getMasterSite()), nowNanos);
    }
  }
}

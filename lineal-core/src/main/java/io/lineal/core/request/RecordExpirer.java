package io.lineal.core.request;

import io.lineal.core.log.Leadership;
import io.lineal.core.partition.ExpiryClock;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.RecordReader;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/** E1: deletes the expired records that this site masters. */
final class RecordExpirer {
  /** Limits the search to 4,000 deletes, and as many disk reads, a second. */
  private static final int MAX_PENDING_COUNT = 200;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final ExpiryClock clock;
  private final Leadership leadership;
  private final PendingCalls calls;
  private final LongSupplier writeIds;
  private final Set<Key> pendingKeys = new HashSet<>();
  private final Map<Key, Call> submittedDeletes = new HashMap<>();
  private boolean hasBacklog;

  RecordExpirer(
      ReplicaView replica, Leadership leadership, PendingCalls calls, LongSupplier writeIds) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.clock = runtime.expiryClock();
    this.leadership = leadership;
    this.calls = calls;
    this.writeIds = writeIds;
  }

  /** Returns true if the last search has left expired records for the next one. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  void deleteExpiredRecords() {
    int maxCount = MAX_PENDING_COUNT - pendingKeys.size();
    long limitMillis = clock.getDeletionLimitMillis();
    if (maxCount > 0 && !replica.state().isRestoring()) {
      List<Key> keys =
          replica
              .store()
              .findExpiredKeys(
                  limitMillis,
                  site -> replica.state().resolveMaster(site) == runtime.getSite(),
                  maxCount);
      hasBacklog = keys.size() == maxCount;
      keys.forEach(
          key -> deleteIfExpired(key, millis -> millis <= limitMillis, /* isDeferrable= */ true));
    }
  }

  /** E3: routes {@code call}, whose record has expired, again once the delete has committed. */
  void awaitDelete(Call call) {
    calls.watchKey(call);
    Call delete = submittedDeletes.get(call.getKey());
    if (delete != null) {
      delete.isDeferrable = false;
    }
    deleteIfExpired(
        call.getKey(),
        discardsRecord(call) ? _ -> true : clock::mayDeleteOnRequest,
        /* isDeferrable= */ false);
  }

  /** E6: returns true if a {@code LATEST} read is to hide the expired record at {@code handle}. */
  boolean keepsRecordOnRead(long handle) {
    return clock.keepsRecordOnRead(
        RecordFormat.getExpiryMillis(replica.records().peekRecord(handle), 0));
  }

  /** E6: returns true if {@code call} has the same effect whether or not its record has expired. */
  static boolean discardsRecord(Call call) {
    return call.request instanceof WriteRequest write
        && (write.operation() == Operation.REPLACE || write.operation() == Operation.DELETE)
        && write.condition() == WriteRequest.UNCONDITIONAL
        && write.expiry().kind() != ExpiryChange.Kind.KEEP
        && write.expiry().condition() == ExpiryChange.Condition.ALWAYS;
  }

  private void deleteIfExpired(Key key, LongPredicate mayDelete, boolean isDeferrable) {
    if (pendingKeys.add(key)) {
      checkRecord(key, mayDelete, isDeferrable);
    }
  }

  private void checkRecord(Key key, LongPredicate mayDelete, boolean isDeferrable) {
    long handle = replica.findRecord(key);
    if (handle == RecordReader.NOT_CACHED) {
      replica.store().load(key, () -> checkRecord(key, mayDelete, isDeferrable));
    } else if (leadership.isActive()
        && replica.records().isExpired(handle)
        && mayDelete.test(RecordFormat.getExpiryMillis(replica.records().peekRecord(handle), 0))
        && replica.state().isMaster(key, replica.records().peekHeader(handle))) {
      submitDelete(key, replica.records().getVersion(handle), isDeferrable);
    } else {
      pendingKeys.remove(key);
    }
  }

  /**
   * Deletes the record only at {@code version}, since a write that extends its expiry time may be
   * ordered but not committed yet.
   */
  private void submitDelete(Key key, long version, boolean isDeferrable) {
    WriteRequest delete =
        new WriteRequest(
            0,
            key,
            runtime.getDeadlineClockNanos() + Limits.DEFAULT_TIMEOUT.toNanos(),
            writeIds.getAsLong(),
            Operation.DELETE,
            Bytes.EMPTY,
            /* condition= */ version,
            /* siteCount= */ 1,
            runtime.getSite());
    Call call = new Call(delete, (_, _, _, _, _) -> finishDelete(key), runtime.getSite());
    call.deletesExpired = true;
    call.isDeferrable = isDeferrable;
    call.isInternal = true;
    submittedDeletes.put(key, call);
    calls.submit(call);
  }

  private void finishDelete(Key key) {
    submittedDeletes.remove(key);
    pendingKeys.remove(key);
  }
}

package io.lineal.bench;

import io.lineal.bench.workload.OperationType;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.WriteResult;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Generations;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** A linearizable in-memory store with the mastership policy of M5, and one planted bug. */
final class FakeStore {
  static final int INSERT_SITE = 0;

  private static final int BUG_PERIOD = 10;
  private static final long VERSION_STEP = 1_000_000_000;
  private static final int WRITES_PER_MOVE = 3;

  private final Bug bug;
  private final Map<Key, byte[]> records = new HashMap<>();
  private final Map<Key, byte[]> previousRecords = new HashMap<>();
  private int opportunityCount;
  private int loadCount;
  private int anyReadCount;
  private BiFunction<Key, byte[], byte[]> alteration = (_, record) -> record;
  private boolean altersAllReplicas;

  enum Bug {
    NONE,
    /** Not a bug: writes are refused, or time out with or without having been applied. */
    FAILING_WRITES,
    /** Not a bug: keys start at different high versions, as after a restore and rebuilds. */
    RAISED_VERSIONS,
    /** Like {@link #RAISED_VERSIONS}, but some reads return the version from before a rebuild. */
    UNRAISED_READ,
    LOST_WRITE,
    FORKED_VERSION,
    FALSE_MISMATCH,
    PARTIAL_UPDATE,
    STALE_LATEST_READ,
    STALE_SESSION_READ,
    STALE_MONOTONIC_READ,
    CORRUPT_FIELD,
    STALE_REPLICA,
    DIVERGED_MASTER,
    NO_MOVES,
    EAGER_MOVES
  }

  FakeStore(Bug bug) {
    this.bug = bug;
  }

  /** Changes what scans and digests see, at one replica or at all. */
  synchronized void alterRecords(boolean atAllReplicas, BiFunction<Key, byte[], byte[]> change) {
    alteration = change;
    altersAllReplicas = atAllReplicas;
  }

  synchronized int getLoadCount() {
    return loadCount;
  }

  synchronized VersionedRecord readRecord(Key key, OperationType type) {
    byte[] record = getRecord(key);
    Bug staleRead =
        switch (type) {
          case READ_LATEST -> Bug.STALE_LATEST_READ;
          case READ_SESSION -> Bug.STALE_SESSION_READ;
          default -> Bug.STALE_MONOTONIC_READ;
        };
    if (type == OperationType.READ_ANY ? ++anyReadCount % 2 == 0 : isTriggered(staleRead)) {
      record = previousRecords.getOrDefault(key, record);
    }
    if (RecordFormat.isPresent(record, 0) && isTriggered(Bug.UNRAISED_READ)) {
      record = record.clone();
      RecordFormat.setState(
          record,
          RecordFormat.getVersion(record, 0) - VERSION_STEP,
          RecordFormat.getMasterSite(record, 0),
          true);
    }
    if (RecordFormat.isPresent(record, 0) && isTriggered(Bug.CORRUPT_FIELD)) {
      record = record.clone();
      record[record.length - 7] ^= 1;
    }
    return new VersionedRecord(key, record);
  }

  synchronized List<VersionedRecord> listRecords(int replica) {
    Map<Key, byte[]> copy = new HashMap<>(records);
    if (replica == 1 && bug == Bug.STALE_REPLICA) {
      copy.putAll(previousRecords);
    }
    if (replica == 1 && bug == Bug.DIVERGED_MASTER) {
      copy.replaceAll((key, record) -> createRecordAtMaster(record, INSERT_SITE));
    }
    if (replica == 1 || altersAllReplicas) {
      copy.replaceAll(alteration);
    }
    return copy.entrySet().stream()
        .map(entry -> new VersionedRecord(entry.getKey(), entry.getValue()))
        .toList();
  }

  synchronized WriteResult writeRecord(WriteRequest write, int site) {
    boolean loading = write.masterSite() != WriteRequest.AUTOMATIC_MASTER;
    if (isTriggered(Bug.FAILING_WRITES)) {
      int outcome = opportunityCount / BUG_PERIOD % 3;
      if (outcome == 0) {
        throw new RefusedException(Status.OVERLOADED);
      }
      if (outcome == 1) {
        applyWrite(write, site, loading);
      }
      throw new IllegalStateException("the outcome is unknown");
    }
    return applyWrite(write, site, loading);
  }

  private WriteResult applyWrite(WriteRequest write, int site, boolean loading) {
    byte[] current = getRecord(write.key());
    long version = RecordFormat.getVersion(current, 0);
    int master = RecordFormat.getMasterSite(current, 0);
    boolean present = RecordFormat.isPresent(current, 0);
    if (!write.isConditionMet(version, present)) {
      throw new ConditionFailedException(version, master, present);
    }
    if (write.condition() > 0 && isTriggered(Bug.FALSE_MISMATCH)) {
      throw new ConditionFailedException(version, master, present);
    }
    if (write.operation() == Operation.DELETE && !present) {
      return new WriteResult(version, master, false, 0);
    }
    int writerCount =
        RecordFormat.getWriterSite(current, 0) == site
            ? RecordFormat.getWriterCount(current, 0) + 1
            : 1;
    boolean moving =
        version == 0
            || bug == Bug.EAGER_MOVES
            || (writerCount >= WRITES_PER_MOVE && bug != Bug.NO_MOVES);
    int nextMaster = loading ? write.masterSite() : moving ? site : master;
    long nextVersion = !loading && isTriggered(Bug.FORKED_VERSION) ? version : version + 1;
    if (version == 0 && (bug == Bug.RAISED_VERSIONS || bug == Bug.UNRAISED_READ)) {
      nextVersion += Generations.getVersionBase(2) + write.key().getSlot() % 7 * VERSION_STEP;
    }
    byte[] next = mergeFields(current, write);
    RecordFormat.setState(next, nextVersion, nextMaster, write.operation() != Operation.DELETE);
    RecordFormat.setWriter(next, site, writerCount);
    if (loading) {
      loadCount++;
      records.put(write.key(), next);
    } else if (!isTriggered(Bug.LOST_WRITE)) {
      previousRecords.put(write.key(), version == 0 ? next : current);
      records.put(write.key(), next);
    }
    return new WriteResult(nextVersion, nextMaster, true, 0);
  }

  /** Makes stale reads impossible, as the end of replication does. */
  synchronized void convergeReplicas() {
    if (bug != Bug.STALE_REPLICA) {
      previousRecords.clear();
    }
  }

  private byte[] mergeFields(byte[] current, WriteRequest write) {
    if (write.operation() == Operation.DELETE) {
      return new byte[RecordFormat.HEADER_BYTES];
    }
    FieldsBuilder builder = new FieldsBuilder();
    FieldCursor changes = new FieldCursor(write.fields(), 0);
    if (write.operation() == Operation.UPDATE && RecordFormat.isPresent(current, 0)) {
      addFields(builder, new FieldCursor(current, RecordFormat.HEADER_BYTES));
      if (isTriggered(Bug.PARTIAL_UPDATE)) {
        changes.next();
      }
    }
    addFields(builder, changes);
    byte[] fields = builder.build();
    byte[] record = new byte[RecordFormat.HEADER_BYTES + fields.length];
    System.arraycopy(fields, 0, record, RecordFormat.HEADER_BYTES, fields.length);
    return record;
  }

  private byte[] getRecord(Key key) {
    return records.getOrDefault(key, RecordFormat.createHeader(0, INSERT_SITE));
  }

  private boolean isTriggered(Bug candidate) {
    return bug == candidate && ++opportunityCount % BUG_PERIOD == 0;
  }

  private static void addFields(FieldsBuilder builder, FieldCursor fields) {
    while (fields.next()) {
      builder.set(fields.copyName(), fields.copyValue());
    }
  }

  private static byte[] createRecordAtMaster(byte[] record, int masterSite) {
    byte[] copy = Arrays.copyOf(record, record.length);
    RecordFormat.setState(
        copy, RecordFormat.getVersion(record, 0), masterSite, RecordFormat.isPresent(record, 0));
    return copy;
  }
}

package io.lineal.bench.verify;

import io.lineal.bench.verify.Violations.Kind;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.RecordCodec;
import io.lineal.client.VersionedRecord;
import java.util.Locale;

/**
 * Checks the records that one thread reads. A minimum version is taken before the request is sent
 * and raised after a reply is received, so concurrency causes no false violation.
 */
public final class ReadChecker {
  private final ExpectedState state;
  private final KeyTable table;
  private final Violations violations;
  private final RecordCodec codec;
  private final int[] writeIds;

  public ReadChecker(ExpectedState state) {
    this.state = state;
    table = state.getTable();
    violations = state.getViolations();
    codec = new RecordCodec(state.getWorkload().record());
    writeIds = new int[state.getWorkload().record().fieldCount()];
  }

  /** Returns the lowest version that a read which is sent now may return. */
  public int getMinVersion(long keyId, OperationType type, int site) {
    if (KeySpace.isMissing(keyId)) {
      return 0;
    }
    if (type == OperationType.READ_ANY) {
      return 1;
    }
    int row = state.findRow(keyId);
    return Math.max(
        1,
        row == ExpectedState.NO_ROW
            ? state.getForeignVersions().getVersion((int) keyId, site)
            : table.getInt(row, getMinVersionColumn(type, site)));
  }

  /** Checks the answer to a read of a user's key or of a key that never existed. */
  public void checkRead(
      long keyId, OperationType type, int site, int minVersion, VersionedRecord record) {
    if (KeySpace.isMissing(keyId)) {
      if (record.getVersion() != 0 || record.isPresent()) {
        violations.addViolation(
            Kind.UNCOMMITTED_VERSION,
            keyId,
            "version " + record.getVersion() + " of a key never written");
      }
      return;
    }
    int row = state.findRow(keyId);
    long version =
        row == ExpectedState.NO_ROW
            ? record.getVersion()
            : state.toRelativeVersion(row, record.getVersion());
    if (version < minVersion) {
      violations.addViolation(
          getStaleKind(type),
          keyId,
          String.format(
              Locale.ROOT,
              "version %d at site %d; expected %d or higher",
              version,
              site,
              minVersion));
    } else if (row == ExpectedState.NO_ROW) {
      decodeRecord(keyId, record);
      state
          .getForeignVersions()
          .raiseVersion((int) keyId, site, Math.clamp(version, 0, Integer.MAX_VALUE));
    } else if (!state.ownsRow(row)) {
      // Only a key's own generator knows its writes. Earlier reads still give a minimum (R2, R3).
      decodeRecord(keyId, record);
      table.raiseInt(
          row, getMinVersionColumn(type, site), Math.clamp(version, 0, Integer.MAX_VALUE));
    } else if (checkRecord(keyId, row, version, record)) {
      table.raiseInt(row, KeyTable.SEEN_VERSION, (int) version);
      table.raiseInt(row, getMinVersionColumn(type, site), (int) version);
    }
  }

  /**
   * Checks a record of relative {@code version} against the writes that were sent, and returns true
   * if it is valid.
   */
  boolean checkRecord(long keyId, int row, long version, VersionedRecord record) {
    int maxVersion = table.getInt(row, KeyTable.MAX_VERSION);
    if (version > maxVersion) {
      violations.addViolation(
          Kind.UNCOMMITTED_VERSION,
          keyId,
          String.format(
              Locale.ROOT,
              "version %d; the writes that were sent explain at most %d",
              version,
              maxVersion));
      return false;
    }
    int fieldCount = decodeRecord(keyId, record);
    if (fieldCount == RecordCodec.CORRUPT) {
      return false;
    }
    if (fieldCount < writeIds.length && !state.isDeleteSent(row)) {
      violations.addViolation(
          Kind.MISSING_FIELD,
          keyId,
          String.format(
              Locale.ROOT,
              "version %d has %d fields; expected %d",
              version,
              fieldCount,
              writeIds.length));
      return false;
    }
    long lastWrite = table.getLong(row, KeyTable.LAST_WRITE);
    if (lastWrite >>> 32 == version && !isWriteVisible((int) lastWrite, fieldCount)) {
      violations.addViolation(
          Kind.LOST_WRITE, keyId, "version " + version + " lacks the write acknowledged with it");
      return false;
    }
    KeyHistory history = state.findHistory(row);
    if (history != null) {
      history.addObservation((int) version, writeIds);
    }
    return true;
  }

  /** Returns the record's field count, or reports it and returns {@link RecordCodec#CORRUPT}. */
  int decodeRecord(long keyId, VersionedRecord record) {
    int fieldCount =
        codec.decodeRecord(keyId, record.getEncoding(), record.getEncodedLength(), writeIds);
    if (fieldCount == RecordCodec.CORRUPT) {
      violations.addViolation(
          Kind.CORRUPT_FIELD,
          keyId,
          String.format(
              Locale.ROOT,
              "a field of version %d has a wrong checksum, key or name",
              record.getVersion()));
    }
    return fieldCount;
  }

  /** Returns the write ID of each field of the record that was decoded last. */
  int[] getWriteIds() {
    return writeIds;
  }

  private boolean isWriteVisible(int writeId, int fieldCount) {
    if (writeId == RecordCodec.ABSENT) {
      return fieldCount == 0;
    }
    for (int candidate : writeIds) {
      if (candidate == writeId) {
        return true;
      }
    }
    return false;
  }

  private static int getMinVersionColumn(OperationType type, int site) {
    return switch (type) {
      case READ_MONOTONIC, MULTI_READ -> KeyTable.getSiteVersionColumn(site);
      case READ_SESSION -> KeyTable.SESSION_VERSION;
      default -> KeyTable.SEEN_VERSION;
    };
  }

  private static Kind getStaleKind(OperationType type) {
    return switch (type) {
      case READ_MONOTONIC, MULTI_READ -> Kind.STALE_MONOTONIC_READ;
      case READ_SESSION -> Kind.STALE_SESSION_READ;
      case READ_LATEST -> Kind.STALE_LATEST_READ;
      default -> Kind.STALE_ANY_READ;
    };
  }
}

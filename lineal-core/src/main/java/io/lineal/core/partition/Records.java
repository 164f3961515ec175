package io.lineal.core.partition;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.core.format.Change;
import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.InsertTable;
import io.lineal.core.format.LostRange;
import io.lineal.core.spi.RecordStore;
import io.lineal.core.spi.Responder;
import io.lineal.core.spi.StoredRecord;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Key;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Reads and changes the committed records in a store. A key that never existed reads as a header
 * with version 0 that names the insert site, and has the version of the insert record as its
 * sequence (M4).
 *
 * <p>A handle is the result of {@link ReplicaView#findRecord}, other than {@code NOT_CACHED}, or of
 * {@link #findForChange} or {@link #findOutline}.
 */
public final class Records {
  /** The handle of a record of which only {@link #uncachedHeader} is known. */
  private static final long UNREAD = -3;

  /** The handle of a record of which only {@link #outline} is known. */
  private static final long OUTLINE = -4;

  /** M9: an absent key under the insert record at index i, above 0, has this handle minus i. */
  private static final long ABSENT_UNDER_PREFIX = -5;

  /** No more than a prefetch has loaded. */
  private static final int TYPICAL_DIRECTORY_END = 208;

  private final RecordStore store;
  private final RecordRepairer repairer;

  private final ExpiryClock expiryClock;
  private final byte[] header = new byte[HEADER_BYTES];
  private final byte[] uncachedHeader = new byte[HEADER_BYTES];
  private final byte[] expiryTime = new byte[RecordFormat.EXPIRY_BYTES];
  private final CachedRecord cachedRecord = new CachedRecord();
  private final DisputedMutations disputedUpdates = new DisputedMutations();
  private byte[] buffer = new byte[HEADER_BYTES];

  private InsertTable insertTable;
  private List<byte[]> absentRecords;
  private byte[] outline = new byte[HEADER_BYTES];

  private final class CachedRecord implements StoredRecord {
    private long handle;

    @Override
    public int getLength() {
      return store.getLength(handle);
    }

    @Override
    public void copyTo(ByteBuffer target) {
      store.copyValue(handle, target);
    }

    @Override
    public byte[] peekBytes() {
      return peekRecord(handle);
    }
  }

  Records(
      RecordStore store,
      RecordRepairer repairer,
      ExpiryClock expiryClock,
      InsertTable insertTable) {
    this.store = store;
    this.repairer = repairer;
    this.expiryClock = expiryClock;
    this.insertTable = insertTable;
    this.absentRecords = createAbsentRecords(insertTable);
  }

  /** C10: returns the disputed mutations with a whole record, for which a delta can stand. */
  public DisputedMutations getDisputedUpdates() {
    return disputedUpdates;
  }

  void setInsertTable(InsertTable table) {
    if (!table.hasSameMasters(insertTable)) {
      insertTable = table;
      absentRecords = createAbsentRecords(table);
    }
  }

  /** Hints that the first {@code count} of {@code keyHashes} are about to be looked up. */
  public void prefetch(long[] keyHashes, int count) {
    store.prefetch(keyHashes, count);
  }

  /**
   * Returns the handle of a cached, present record without allocating, or else {@code NOT_CACHED},
   * which leaves the key to {@link ReplicaView#findRecord}. The purged tombstones and placeholders
   * that the latter hides are bare headers.
   */
  public long findCachedPresent(MutableRead read) {
    long handle = store.findCached(read.getKeyBuffer(), read.getKeyLength(), read.getKeyHash());
    return handle >= 0 && store.getLength(handle) > HEADER_BYTES ? handle : RecordStore.NOT_CACHED;
  }

  /** Returns the handle of {@code key}, which never existed. */
  long findAbsent(Key key) {
    int index = insertTable.findIndex(key.getBytes());
    return index == 0 ? RecordStore.ABSENT : ABSENT_UNDER_PREFIX - index;
  }

  public static boolean isAbsent(long handle) {
    return handle == RecordStore.ABSENT || handle < ABSENT_UNDER_PREFIX;
  }

  private byte[] getAbsentRecord(long handle) {
    return absentRecords.get(
        handle == RecordStore.ABSENT ? 0 : (int) (ABSENT_UNDER_PREFIX - handle));
  }

  private static List<byte[]> createAbsentRecords(InsertTable table) {
    return table.records().stream().map(Records::createAbsentRecord).toList();
  }

  private static byte[] createAbsentRecord(InsertRecord insertRecord) {
    byte[] record = RecordFormat.createHeader(0, insertRecord.masterSite());
    RecordFormat.setLastMutation(record, 0, insertRecord.version());
    return record;
  }

  /** M3: returns a number that grows with every change of the master that {@code header} names. */
  public static long getRouteVersion(byte[] header) {
    long version = RecordFormat.getVersion(header, 0);
    return version > 0 ? version : Long.MIN_VALUE + RecordFormat.getSequence(header, 0);
  }

  /** Returns the record's header, in an array that the next call overwrites. */
  public byte[] peekHeader(long handle) {
    if (isAbsent(handle)) {
      return getAbsentRecord(handle);
    }
    if (handle < 0) {
      return handle == OUTLINE ? outline : uncachedHeader;
    }
    store.read(handle, 0, header, 0, HEADER_BYTES);
    return header;
  }

  public long getVersion(long handle) {
    return RecordFormat.getVersion(peekHeader(handle), 0);
  }

  /** Returns the version of a cached record, even of a purged tombstone, or else 0. */
  long findStoredVersion(Key key) {
    long handle = store.find(key);
    return handle < 0 ? 0 : getVersion(handle);
  }

  public int getLength(long handle) {
    return isAbsent(handle) ? HEADER_BYTES : store.getLength(handle);
  }

  /**
   * Returns a handle, good until the next call, for the {@linkplain RecordStore#findOutline
   * outline} of a record that is not cached. Returns {@code NOT_CACHED} if it has none.
   */
  public long findOutline(Key key, int deltaLength) {
    byte[] found = store.findOutline(key, deltaLength);
    if (found == null) {
      return RecordStore.NOT_CACHED;
    }
    outline = found;
    return OUTLINE;
  }

  public static boolean isOutline(long handle) {
    return handle == OUTLINE;
  }

  /** Returns the whole record or outline, in an array that the caller may keep but not modify. */
  public byte[] copyRecord(long handle) {
    if (handle < 0) {
      return handle == OUTLINE ? outline : getAbsentRecord(handle);
    }
    byte[] record = new byte[store.getLength(handle)];
    store.read(handle, 0, record, 0, record.length);
    return record;
  }

  /** Returns an array that starts with the record or outline. The next read overwrites it. */
  public byte[] peekRecord(long handle) {
    return handle < 0 ? copyRecord(handle) : readPrefix(handle, store.getLength(handle));
  }

  /** Like {@link #peekRecord} for a present record, but the array may lack the values. */
  public byte[] peekDirectory(long handle) {
    if (handle < 0) {
      return copyRecord(handle);
    }
    byte[] prefix = readPrefix(handle, Math.min(store.getLength(handle), TYPICAL_DIRECTORY_END));
    int directoryEnd = HEADER_BYTES + FieldsFormat.getValuesOffset(prefix, HEADER_BYTES);
    return directoryEnd <= TYPICAL_DIRECTORY_END ? prefix : readPrefix(handle, directoryEnd);
  }

  /** Returns true if the record's expiry time has passed. */
  public boolean isExpired(long handle) {
    if (!RecordFormat.hasExpiry(peekHeader(handle), 0)) {
      return false;
    }
    store.read(
        handle, store.getLength(handle) - expiryTime.length, expiryTime, 0, expiryTime.length);
    return Bytes.getLong(expiryTime, 0) <= expiryClock.getEarliestMillis();
  }

  /** E4: returns true if the record has an expiry time, and the clock cannot judge that yet. */
  public boolean isExpiryUndecided(long handle) {
    return expiryClock.isAwaitingPeers() && RecordFormat.hasExpiry(peekHeader(handle), 0);
  }

  /** E2: like {@link #respond}, but reports an expired record as absent, under its version. */
  public void respondHidingExpired(long handle, long requestId, Responder responder) {
    if (isExpired(handle)) {
      byte[] expired = RecordFormat.createExpired(peekHeader(handle));
      responder.respond(requestId, Status.OK, 0, expired, HEADER_BYTES);
    } else {
      respond(handle, requestId, responder);
    }
  }

  /** Answers a read with the whole record, without allocating. */
  public void respond(long handle, long requestId, Responder responder) {
    if (handle < 0) {
      responder.respond(requestId, Status.OK, 0, peekRecord(handle), getLength(handle));
    } else {
      cachedRecord.handle = handle;
      responder.respondWithRecord(requestId, cachedRecord);
    }
  }

  /**
   * Returns a handle that is good for the record's version and sequence, and for {@link #apply} of
   * {@code change}, until the next call. Returns {@code NOT_CACHED} if that needs a load.
   */
  long findForChange(Key key, Change change) {
    long handle = store.find(key);
    int deltaLength = change.getKind() == Change.Kind.DELTA ? change.getRecordLength() : 0;
    if (deltaLength > 0 && repairer.isPlaceholder(handle) && repairer.mustDelayDelta(key, change)) {
      return RecordStore.NOT_CACHED;
    }
    return handle == RecordStore.NOT_CACHED
            && (deltaLength == 0 || !change.hasExpiry())
            && store.peekUncached(key, deltaLength, uncachedHeader)
            && !isDerivedFrom(change, uncachedHeader)
        ? UNREAD
        : handle;
  }

  /** C10: returns true if {@code change} is to be repeated on the record with {@code header}. */
  private static boolean isDerivedFrom(Change change, byte[] header) {
    return change.hasDerivation()
        && RecordFormat.getOrigin(header, 0) == change.getAfterOrigin()
        && RecordFormat.getSequence(header, 0) == change.getAfterSequence()
        // Reissues share a sequence, so only the version tells two of them apart.
        && (!LostRange.mayBeReissue(change.getAfterSequence())
            || RecordFormat.getVersion(header, 0) + 1 == change.getVersion());
  }

  /** Runs {@code callback} once {@link #findForChange} is worth repeating. */
  void loadForChange(Key key, Runnable callback) {
    if (store.isUnreadable(key)) {
      repairer.awaitAttempt(key, callback);
    } else {
      store.load(key, callback);
    }
  }

  /** Stores the record that {@code change} produces. The caller has checked the versions. */
  void apply(Key key, long handle, Change change) {
    byte[] bytes = change.bytes();
    int recordOffset = change.getRecordOffset();
    if (handle >= 0
        && change.hasDerivation()
        && isDerivedFrom(change, peekHeader(handle))
        && RecordFormat.isPresent(peekHeader(handle), 0)
        && !isVerifiedDelta(handle, change)) {
      byte[] record = deriveRecord(key, copyRecord(handle), change);
      store.put(key, record, 0, record.length);
    } else if (change.getKind() != Change.Kind.DELTA) {
      store.put(key, bytes, recordOffset, change.getRecordLength());
    } else if (handle == UNREAD) {
      store.putDelta(key, bytes, recordOffset, change.getRecordLength());
    } else if (repairer.isPlaceholder(handle)) {
      repairer.advancePlaceholder(key, change);
    } else {
      store.applyDelta(key, handle, bytes, recordOffset, change.getRecordLength());
    }
  }

  /**
   * C10: returns what {@code change} makes of this replica's {@code previous} version. If that is
   * malformed, or the write cannot apply to it, it is the altered copy, and the master's result
   * wins.
   */
  private byte[] deriveRecord(Key key, byte[] previous, Change change) {
    byte[] logged =
        change.getKind() == Change.Kind.DELTA
            ? FieldMerger.applyDelta(previous, change.bytes(), change.getRecordOffset())
            : Arrays.copyOfRange(change.bytes(), change.getRecordOffset(), change.getEndOffset());
    try {
      int expiryBytes = RecordFormat.hasExpiry(previous, 0) ? RecordFormat.EXPIRY_BYTES : 0;
      FieldsFormat.validate(
          previous,
          HEADER_BYTES,
          previous.length - HEADER_BYTES - expiryBytes,
          /* allowRemovals= */ false);
      byte[] derived = change.getDerivation().deriveRecord(previous, logged);
      if (!Arrays.equals(derived, logged)) {
        repairer.reportDifference(key, change, "keeps its own content");
        if (canBeDelta(previous, logged, change)) {
          disputedUpdates.add(change);
        }
      }
      return derived;
    } catch (IllegalArgumentException e) {
      repairer.reportDifference(key, change, "takes the master's content: " + e.getMessage());
      return logged;
    }
  }

  /** The feed's stand-in delta has no expiry time, and follows the previous version directly. */
  private static boolean canBeDelta(byte[] previous, byte[] logged, Change change) {
    return change.getKind() == Change.Kind.IMAGE
        && change.getDerivation().keepsFields()
        && change.getVersion() == RecordFormat.getVersion(previous, 0) + 1
        && !RecordFormat.hasExpiry(previous, 0)
        && !RecordFormat.hasExpiry(logged, 0);
  }

  /** C10: returns true for an increment whose sum this replica shares, which a patch can apply. */
  private boolean isVerifiedDelta(long handle, Change change) {
    return change.getKind() == Change.Kind.DELTA
        && change.getDerivation().hasSum(peekRecord(handle), change.getResult());
  }

  /** X5: marks the record of {@code delta}, whose base this replica lacks, for a repair (C7). */
  void replaceByPlaceholder(Key key, Change delta) {
    byte[] placeholder =
        RecordFormat.createDamaged(delta.getVersion(), delta.getOrigin(), delta.getSequence());
    store.put(key, placeholder, 0, placeholder.length);
    repairer.handleDamage(key);
  }

  private byte[] readPrefix(long handle, int length) {
    if (buffer.length < length) {
      buffer = new byte[Math.min(2 * length, RecordFormat.MAX_BYTES)];
    }
    store.read(handle, 0, buffer, 0, length);
    return buffer;
  }
}

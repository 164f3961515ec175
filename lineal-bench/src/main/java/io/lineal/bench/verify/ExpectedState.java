package io.lineal.bench.verify;

import io.lineal.bench.workload.Hashes;
import io.lineal.bench.workload.KeyOwnership;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.Ranking;
import io.lineal.bench.workload.RecordCodec;
import io.lineal.bench.workload.RequestStream;
import io.lineal.bench.workload.Schedule;
import io.lineal.bench.workload.UserHomes;
import io.lineal.bench.workload.Workload;
import io.lineal.protocol.Slots;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The generator's model of the store during one run, shared by all threads. The users' keys have
 * the first rows of the {@link KeyTable}, and the keys that this run inserts have the rest.
 */
public final class ExpectedState {
  public static final int NO_ROW = KeyOwnership.NO_ROW;

  private static final int LOADED_VERSION = 1;
  private static final int BASE_INDEX_MASK = (1 << VersionBases.INDEX_BITS) - 1;
  private static final int HISTORY_SHIFT = 1 + VersionBases.INDEX_BITS;
  private static final int MIN_HISTORY_INTERVAL = 16;
  private static final int HOT_HISTORY_COUNT = 16;

  /** The sample is sized so that its histories hold about this many field observations. */
  private static final double HISTORY_FIELD_BUDGET = 4_000_000;

  private final Workload workload;
  private final KeySpace keySpace;
  private final Violations violations;
  private final UserHomes homes;
  private final KeyTable table;
  private final Map<Integer, OverlappingWrites> overlappingWrites = new ConcurrentHashMap<>();
  private final VersionBases versionBases = new VersionBases();
  private final int historyInterval;
  private final int[] hottestUsers;
  private final @Nullable KeyHistory[] histories;
  private final AtomicInteger historyCount = new AtomicInteger();
  private final KeyOwnership ownership;
  private final InsertedKeys insertedKeys;
  private final ContentsTable contents;
  private final ForeignVersions foreignVersions;
  private final AtomicLongArray otherHashes = new AtomicLongArray(Slots.COUNT);
  private final int[] loadedWriteIds;

  @SuppressWarnings("ThreadLocalUsage") // A codec is for one record shape.
  private final ThreadLocal<RecordCodec> threadCodec;

  public ExpectedState(Workload workload, double rate, KeyOwnership ownership) {
    this.workload = workload;
    this.ownership = ownership;
    keySpace = new KeySpace(workload.record());
    violations = new Violations(keySpace);
    homes = new UserHomes(workload, ownership);
    long runNanos = TimeUnit.SECONDS.toNanos(workload.warmupSeconds() + workload.durationSeconds());
    double requestCount = new Schedule(workload, rate).countDueRequests(runNanos);
    int rowCount =
        computeRowCount(
            ownership,
            requestCount
                * RequestStream.estimateMaxWriteShare(workload, ownership)
                * workload.getShare(OperationType.INSERT));
    table = new KeyTable(rowCount, workload.getSiteCount());
    insertedKeys = new InsertedKeys(ownership, rowCount - ownership.getRowCount());
    contents = new ContentsTable(rowCount, workload.record().fieldCount());
    foreignVersions = new ForeignVersions(workload.getSiteCount());
    loadedWriteIds = new int[workload.record().fieldCount()];
    Arrays.fill(loadedWriteIds, RecordCodec.LOAD_WRITE_ID);
    threadCodec = ThreadLocal.withInitial(() -> new RecordCodec(workload.record()));
    double stateCount = workload.recordCount() + requestCount * workload.getWriteShare();
    double fieldCount = stateCount * Math.max(16, workload.record().fieldCount());
    historyInterval = (int) Math.max(MIN_HISTORY_INTERVAL, fieldCount / HISTORY_FIELD_BUDGET);
    hottestUsers =
        IntStream.range(0, Math.min(HOT_HISTORY_COUNT, workload.recordCount()))
            .map(new Ranking(workload, 0)::getUser)
            .sorted()
            .toArray();
    histories = new KeyHistory[(int) ownership.streamUsers().filter(this::isSampled).count()];
  }

  public Workload getWorkload() {
    return workload;
  }

  public KeySpace getKeySpace() {
    return keySpace;
  }

  public Violations getViolations() {
    return violations;
  }

  public UserHomes getHomes() {
    return homes;
  }

  public KeyOwnership getOwnership() {
    return ownership;
  }

  /** Returns a concurrent map with an entry for each user whose writes may have overlapped. */
  public Map<Integer, OverlappingWrites> getOverlappingWrites() {
    return overlappingWrites;
  }

  public KeyTable getTable() {
    return table;
  }

  /** Returns the row of a key, or {@link #NO_ROW} if this run keeps none for it. */
  public int findRow(long keyId) {
    if (keyId < workload.recordCount()) {
      return ownership.findRow((int) keyId);
    }
    int insertIndex = insertedKeys.findIndex(keyId);
    return insertIndex < 0 ? NO_ROW : ownership.getRowCount() + insertIndex;
  }

  /** Returns the ID of a key that never existed, and assigns a row to it. */
  public long allocateInsertId() {
    return insertedKeys.allocateKeyId();
  }

  /**
   * Returns {@code version} minus its key's {@linkplain VersionBases base}, which the initial scan
   * or the key's insert sets. All checks use this form, because it fits an int.
   */
  public long toRelativeVersion(int row, long version) {
    if (row >= ownership.getRowCount() && table.getInt(row, KeyTable.SEEN_VERSION) == 0) {
      setVersionBase(row, version);
    }
    return version == 0 ? 0 : version - getVersionBase(row);
  }

  /** Returns the store's version for {@code relativeVersion} of a user, or 0 of any key. */
  public long toStoreVersion(long keyId, int relativeVersion) {
    return relativeVersion == 0 ? 0 : getVersionBase(findRow(keyId)) + relativeVersion;
  }

  int getUsedRowCount() {
    return ownership.getRowCount() + insertedKeys.getCount();
  }

  /** Returns false for the row of another generator's user. */
  boolean ownsRow(int row) {
    return row < ownership.getOwnUserCount() || row >= ownership.getRowCount();
  }

  InsertedKeys getInsertedKeys() {
    return insertedKeys;
  }

  ContentsTable getContents() {
    return contents;
  }

  ForeignVersions getForeignVersions() {
    return foreignVersions;
  }

  /** Returns, by slot, the sum of the content hashes of the workload's keys that have no row. */
  AtomicLongArray getOtherHashes() {
    return otherHashes;
  }

  RecordCodec getThreadCodec() {
    return threadCodec.get();
  }

  /** Returns the store's version of an own user that was seen last, or 0. */
  public long getSeenStoreVersion(int user) {
    return toStoreVersion(user, table.getInt(findRow(user), KeyTable.SEEN_VERSION));
  }

  int getMinFinalVersion(int row) {
    return Math.max(
        table.getInt(row, KeyTable.SEEN_VERSION), table.getInt(row, KeyTable.MIN_FINAL_VERSION));
  }

  /** Returns the newest version whose contents are known. */
  int getExpectedVersion(int row) {
    return contents.hasEntry(row)
        ? contents.getVersion(row)
        : row < ownership.getRowCount() ? LOADED_VERSION : 0;
  }

  /** Returns true if the writes that were sent allow only one version, and all were answered. */
  boolean isCertain(int row) {
    int version = getExpectedVersion(row);
    return table.getInt(row, KeyTable.MIN_FINAL_VERSION) == version
        && table.getInt(row, KeyTable.MAX_VERSION) == version;
  }

  boolean isAsLoaded(int user) {
    return !contents.hasEntry(findRow(user));
  }

  ExpectedRecord createLoadedRecord(int user) {
    return new ExpectedRecord(user, LOADED_VERSION, homes.getInitialHome(user), loadedWriteIds);
  }

  /** Returns the newest known record of an own key, or null if its insert did not commit. */
  @Nullable ExpectedRecord findExpectedRecord(long keyId) {
    int row = findRow(keyId);
    if (!contents.hasEntry(row)) {
      return row < ownership.getRowCount() ? createLoadedRecord((int) keyId) : null;
    }
    int[] writeIds = new int[loadedWriteIds.length];
    contents.copyWriteIds(row, writeIds);
    return new ExpectedRecord(
        keyId,
        getVersionBase(row) + contents.getVersion(row),
        contents.getMasterSite(row),
        writeIds);
  }

  int getHistoryInterval() {
    return historyInterval;
  }

  @Nullable KeyHistory findHistory(int row) {
    int number = table.getInt(row, KeyTable.FLAGS) >>> HISTORY_SHIFT;
    return number == 0 ? null : histories[number - 1];
  }

  boolean isDeleteSent(int row) {
    return (table.getInt(row, KeyTable.FLAGS) & 1) != 0;
  }

  void markDeleteSent(int row) {
    table.raiseInt(row, KeyTable.FLAGS, table.getInt(row, KeyTable.FLAGS) | 1);
  }

  /** Records what all replicas have for a user before the run. */
  void initializeUser(ExpectedRecord record) {
    int row = findRow(record.keyId());
    int master = record.masterSite();
    setVersionBase(row, record.version());
    int version = (int) toRelativeVersion(row, record.version());
    table.setLong(
        row,
        KeyTable.MASTERSHIP,
        new Mastership(version, master, master, Mastership.UNKNOWN_SITE, 0).pack());
    table.setInt(row, KeyTable.SEEN_VERSION, version);
    table.setInt(row, KeyTable.SESSION_VERSION, version);
    table.setInt(row, KeyTable.MIN_FINAL_VERSION, version);
    table.setInt(row, KeyTable.MAX_VERSION, version);
    for (int site = 0; site < workload.getSiteCount(); site++) {
      table.setInt(row, KeyTable.getSiteVersionColumn(site), version);
    }
    if (contents.hasEntry(row)
        || record.version() != LOADED_VERSION
        || master != homes.getInitialHome((int) record.keyId())
        || !Arrays.equals(record.writeIds(), loadedWriteIds)) {
      contents.setContents(row, version, master, record.writeIds());
    }
  }

  /** Starts the history of {@code user}, if the user is in the sample. */
  void initializeHistory(int user, int[] writeIds) {
    int row = findRow(user);
    if (isSampled(user) && findHistory(row) == null) {
      int number = historyCount.incrementAndGet();
      int version = table.getInt(row, KeyTable.SEEN_VERSION);
      histories[number - 1] = new KeyHistory(user, version, writeIds, violations);
      table.setInt(
          row, KeyTable.FLAGS, table.getInt(row, KeyTable.FLAGS) | number << HISTORY_SHIFT);
    }
  }

  private long getVersionBase(int row) {
    return versionBases.getBase(table.getInt(row, KeyTable.FLAGS) >>> 1 & BASE_INDEX_MASK);
  }

  private void setVersionBase(int row, long version) {
    int otherFlags = table.getInt(row, KeyTable.FLAGS) & ~(BASE_INDEX_MASK << 1);
    table.setInt(row, KeyTable.FLAGS, otherFlags | versionBases.registerVersion(version) << 1);
  }

  /** Samples at random, and adds the initially hottest keys because their requests race most. */
  private boolean isSampled(int user) {
    return Hashes.scaleToBound(Hashes.computeHash(workload.seed(), ~user), historyInterval) == 0
        || Arrays.binarySearch(hottestUsers, user) >= 0;
  }

  private static int computeRowCount(KeyOwnership ownership, double insertCount) {
    // The number of inserts is binomial; the margin exceeds ten standard deviations.
    double insertLimit = 1.05 * insertCount + 1000;
    if (ownership.getRowCount() + insertLimit > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "the run would insert %.0f keys; the limit on all keys is %d",
              insertLimit,
              Integer.MAX_VALUE));
    }
    return ownership.getRowCount() + (int) insertLimit;
  }
}

package io.lineal.bench.verify;

import io.lineal.bench.workload.Hashes;
import io.lineal.bench.workload.KeyOwnership;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.Ranking;
import io.lineal.bench.workload.Schedule;
import io.lineal.bench.workload.UserHomes;
import io.lineal.bench.workload.Workload;
import java.util.BitSet;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The generator's model of the store during one run, shared by all threads. The users' keys have
 * the first rows of the {@link KeyTable}, and the keys that this run inserts have the rest.
 */
public final class ExpectedState {
  public static final int NO_ROW = -1;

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
  private final BitSet sampledUsers = new BitSet();
  private final @Nullable KeyHistory[] histories;
  private final AtomicInteger historyCount = new AtomicInteger();
  private final KeyOwnership ownership;
  private final InsertedKeys insertedKeys;

  public ExpectedState(Workload workload, double rate, KeyOwnership ownership) {
    this.workload = workload;
    this.ownership = ownership;
    keySpace = new KeySpace(workload.record());
    violations = new Violations(keySpace);
    homes = new UserHomes(workload);
    long runNanos = TimeUnit.SECONDS.toNanos(workload.warmupSeconds() + workload.durationSeconds());
    double requestCount = new Schedule(workload, rate).countDueRequests(runNanos);
    int rowCount = computeRowCount(workload, requestCount);
    table = new KeyTable(rowCount, workload.getSiteCount());
    insertedKeys = new InsertedKeys(ownership, rowCount - workload.recordCount());
    double stateCount = workload.recordCount() + requestCount * workload.getWriteShare();
    double fieldCount = stateCount * Math.max(16, workload.record().fieldCount());
    historyInterval = (int) Math.max(MIN_HISTORY_INTERVAL, fieldCount / HISTORY_FIELD_BUDGET);
    selectSample();
    histories = new KeyHistory[sampledUsers.cardinality()];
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

  /** Returns the row of a key, or {@link #NO_ROW} if this run does not write the key. */
  public int findRow(long keyId) {
    if (keyId < workload.recordCount()) {
      return (int) keyId;
    }
    int insertIndex = insertedKeys.findIndex(keyId);
    return insertIndex < 0 ? NO_ROW : workload.recordCount() + insertIndex;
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
    if (row >= workload.recordCount() && table.getInt(row, KeyTable.SEEN_VERSION) == 0) {
      setVersionBase(row, version);
    }
    return version == 0 ? 0 : version - getVersionBase(row);
  }

  /** Returns the store's version for {@code relativeVersion} of a user, or 0 of any key. */
  public long toStoreVersion(long keyId, int relativeVersion) {
    return relativeVersion == 0 ? 0 : getVersionBase((int) keyId) + relativeVersion;
  }

  int getUsedRowCount() {
    return workload.recordCount() + insertedKeys.getCount();
  }

  /** Returns false for the row of another generator's user. */
  boolean ownsRow(int row) {
    return row >= workload.recordCount() || ownership.ownsUser(row);
  }

  long getKeyId(int row) {
    int insertIndex = row - workload.recordCount();
    return insertIndex < 0 ? row : insertedKeys.getKeyId(insertIndex);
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

  /** Excludes the ID of a key that an earlier run inserted from this run's inserts. */
  void reserveInsertId(long keyId) {
    insertedKeys.reserveKeyId(keyId);
  }

  /** Records the version that all replicas have before the run. Its master is the user's home. */
  void initializeUser(int user, long storeVersion, int masterSite) {
    setVersionBase(user, storeVersion);
    int version = (int) toRelativeVersion(user, storeVersion);
    table.setLong(
        user,
        KeyTable.MASTERSHIP,
        new Mastership(version, masterSite, masterSite, Mastership.UNKNOWN_SITE, 0).pack());
    table.setInt(user, KeyTable.SEEN_VERSION, version);
    table.setInt(user, KeyTable.SESSION_VERSION, version);
    table.setInt(user, KeyTable.MIN_FINAL_VERSION, version);
    table.setInt(user, KeyTable.MAX_VERSION, version);
    for (int site = 0; site < workload.getSiteCount(); site++) {
      table.setInt(user, KeyTable.getSiteVersionColumn(site), version);
    }
  }

  /** Starts the history of {@code user}, if the user is in the sample. */
  void initializeHistory(int user, int[] writeIds) {
    if (sampledUsers.get(user) && findHistory(user) == null) {
      int number = historyCount.incrementAndGet();
      int version = table.getInt(user, KeyTable.SEEN_VERSION);
      histories[number - 1] = new KeyHistory(user, version, writeIds, violations);
      table.setInt(
          user, KeyTable.FLAGS, table.getInt(user, KeyTable.FLAGS) | number << HISTORY_SHIFT);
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
  private void selectSample() {
    for (int user = 0; user < workload.recordCount(); user++) {
      if (Hashes.scaleToBound(Hashes.computeHash(workload.seed(), ~user), historyInterval) == 0) {
        sampledUsers.set(user);
      }
    }
    Ranking ranking = new Ranking(workload, 0);
    for (int rank = 0; rank < Math.min(HOT_HISTORY_COUNT, workload.recordCount()); rank++) {
      sampledUsers.set(ranking.getUser(rank));
    }
  }

  private static int computeRowCount(Workload workload, double requestCount) {
    // The number of inserts is binomial; the margin exceeds ten standard deviations.
    double insertLimit = 1.05 * requestCount * workload.getShare(OperationType.INSERT) + 1000;
    if (workload.recordCount() + insertLimit > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "the run would insert %.0f keys; the limit on all keys is %d",
              insertLimit,
              Integer.MAX_VALUE));
    }
    return workload.recordCount() + (int) insertLimit;
  }
}

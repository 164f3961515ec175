package io.lineal.bench.verify;

import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.ReplicaScanner;
import io.lineal.bench.verify.Violations.Kind;
import io.lineal.bench.workload.Hashes;
import io.lineal.bench.workload.KeySpace;
import io.lineal.client.VersionedRecord;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/**
 * The check after a run: scans every replica, compares the replicas with each other and with every
 * acknowledgement, and replays the sampled histories.
 */
public final class Audit {
  private final Driver driver;
  private final ExpectedState state;
  private final KeyTable table;
  private final Violations violations;
  private final Map<Integer, List<ReplicaScanner>> replicasByPartition;

  /** Per row: the version in the high half and a hash of the rest, from the first replica. */
  private final AtomicLongArray digests;

  private final AtomicIntegerArray copyCounts;
  private final LongAdder storedCopyCount = new LongAdder();

  /**
   * What was checked.
   *
   * @param replicaCount the fewest replicas of any partition that were scanned
   * @param storedCopyCount the present records of any workload, summed over all replicas
   * @param historyInterval one key in this many has its full history checked, as do the hottest
   */
  public record Summary(
      int replicaCount,
      int keyCount,
      long storedCopyCount,
      int historyInterval,
      int historyKeyCount,
      long historyVersionCount) {}

  private Audit(Driver driver, ExpectedState state) {
    this.driver = driver;
    this.state = state;
    table = state.getTable();
    violations = state.getViolations();
    replicasByPartition =
        driver.listOwnPartitions().stream()
            .collect(Collectors.toMap(partition -> partition, driver::getReplicas));
    digests = new AtomicLongArray(state.getUsedRowCount());
    copyCounts = new AtomicIntegerArray(state.getUsedRowCount());
  }

  /** The store must have converged, and no request may be in flight. */
  public static Summary auditStore(Driver driver, ExpectedState state) {
    return Scans.repeatOnFailure(() -> new Audit(driver, state).checkReplicas());
  }

  private Summary checkReplicas() {
    Scans.runInParallel(
        replicasByPartition.values().stream().flatMap(List::stream).toList(),
        replica -> {
          ReadChecker checker = new ReadChecker(state);
          replica.scanRecords(record -> checkCopy(replica, record, checker));
        });
    int keyCount = 0;
    int historyKeyCount = 0;
    long historyVersionCount = 0;
    for (int row = 0; row < digests.length(); row++) {
      if (!state.ownsRow(row)) {
        continue;
      }
      keyCount++;
      checkCopyCount(row);
      KeyHistory history = state.findHistory(row);
      if (history != null) {
        historyKeyCount++;
        historyVersionCount += history.checkTimeline((int) (digests.get(row) >>> 32));
      }
    }
    return new Summary(
        replicasByPartition.values().stream().mapToInt(List::size).min().orElseThrow(),
        keyCount,
        storedCopyCount.sum(),
        state.getHistoryInterval(),
        historyKeyCount,
        historyVersionCount);
  }

  private void checkCopy(ReplicaScanner replica, VersionedRecord record, ReadChecker checker) {
    if (record.isPresent()) {
      storedCopyCount.increment();
    }
    long keyId = state.getKeySpace().parseKeyId(record.getKey());
    if (keyId == KeySpace.FOREIGN_ID) {
      return;
    }
    int row = state.findRow(keyId);
    if (row == ExpectedState.NO_ROW) {
      checker.decodeRecord(keyId, record);
      return;
    }
    copyCounts.incrementAndGet(row);
    long version = state.toRelativeVersion(row, record.getVersion());
    if (!checkFinalVersion(replica, keyId, row, version)
        || !checker.checkRecord(keyId, row, version, record)) {
      return;
    }
    long digest = computeDigest(version, record.getMasterSite(), checker.getWriteIds());
    long first = digests.compareAndExchange(row, 0, digest);
    if (first != 0 && first != digest) {
      violations.addViolation(
          Kind.DIVERGED_REPLICAS,
          keyId,
          String.format(
              Locale.ROOT,
              "version %d at %s differs from version %d at another replica",
              version,
              replica.getName(),
              first >>> 32));
    }
  }

  private boolean checkFinalVersion(ReplicaScanner replica, long keyId, int row, long version) {
    int seenVersion = table.getInt(row, KeyTable.SEEN_VERSION);
    int minVersion = Math.max(seenVersion, table.getInt(row, KeyTable.MIN_FINAL_VERSION));
    if (version < minVersion) {
      // More acknowledged commits than versions means that two of them share one.
      violations.addViolation(
          version < seenVersion ? Kind.LOST_WRITE : Kind.FORKED_VERSION,
          keyId,
          String.format(
              Locale.ROOT,
              "%s has version %d; the acknowledgements require %d",
              replica.getName(),
              version,
              minVersion));
    }
    return version >= minVersion;
  }

  private void checkCopyCount(int row) {
    long keyId = state.getKeyId(row);
    int partition = driver.getPartition(state.getKeySpace().createKey(keyId));
    int replicaCount = Objects.requireNonNull(replicasByPartition.get(partition)).size();
    int copyCount = copyCounts.get(row);
    boolean committed = table.getInt(row, KeyTable.SEEN_VERSION) > 0;
    if (copyCount != replicaCount && (committed || copyCount > 0)) {
      violations.addViolation(
          committed ? Kind.LOST_WRITE : Kind.DIVERGED_REPLICAS,
          keyId,
          String.format(Locale.ROOT, "%d of %d replicas have the key", copyCount, replicaCount));
    }
  }

  private static long computeDigest(long version, int masterSite, int[] writeIds) {
    long hash = masterSite;
    for (int writeId : writeIds) {
      hash = Hashes.computeHash(hash, writeId);
    }
    return version << 32 | hash >>> 32;
  }
}

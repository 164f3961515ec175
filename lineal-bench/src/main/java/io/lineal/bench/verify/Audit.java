package io.lineal.bench.verify;

import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.ReplicaScanner;
import io.lineal.bench.verify.Violations.Kind;
import io.lineal.bench.workload.Hashes;
import io.lineal.bench.workload.KeySpace;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.SlotDigests;
import io.lineal.protocol.Slots;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The check after a run: compares the slot digests of every replica with those of the records that
 * the acknowledgements require, scans the slots that differ, and replays the sampled histories.
 */
public final class Audit {
  /** After this many slots, a scan ends if the run has a violation, because it is void then. */
  private static final int FIRST_SCAN_SLOT_COUNT = 32;

  private final Driver driver;
  private final FinalState finalState;
  private final ExpectedState state;
  private final KeyTable table;
  private final Violations violations;
  private final Map<Integer, List<ReplicaScanner>> replicasByPartition;

  /** Per row: the version in the high half and a hash of the rest, from the first replica. */
  private final AtomicLongArray digests;

  private final AtomicIntegerArray copyCounts;
  private final LongAdder storedCopyCount = new LongAdder();
  private final LongAdder scannedCopyCount = new LongAdder();
  private final BitSet scannedSlots = new BitSet();

  /**
   * What was checked.
   *
   * @param replicaCount the fewest replicas of any partition that were scanned
   * @param storedCopyCount the present records of any workload, summed over all replicas
   * @param scannedSlotCount the slots that were compared record by record, not only by digests
   * @param historyInterval one key in this many has its full history checked, as do the hottest
   */
  public record Summary(
      int replicaCount,
      int keyCount,
      long storedCopyCount,
      int scannedSlotCount,
      int historyInterval,
      int historyKeyCount,
      long historyVersionCount) {
    public static final Summary NONE = new Summary(0, 0, 0, 0, 0, 0, 0);
  }

  private Audit(Driver driver, ExpectedState state, FinalState finalState) {
    this.finalState = finalState;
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
  public static Summary auditStore(Driver driver, ExpectedState state, FinalState finalState) {
    return Scans.repeatOnFailure(() -> new Audit(driver, state, finalState).checkReplicas());
  }

  private Summary checkReplicas() {
    BitSet slots = findDifferingSlots().orElse(null);
    if (slots == null) {
      scanSlots(state.getOwnership().streamSlots());
      storedCopyCount.add(scannedCopyCount.sum());
    } else {
      scanSlots(slots.stream().limit(FIRST_SCAN_SLOT_COUNT));
      if (violations.getCount() == 0) {
        scanSlots(slots.stream().skip(FIRST_SCAN_SLOT_COUNT));
      }
    }
    int historyKeyCount = 0;
    long historyVersionCount = 0;
    for (int row = 0; row < state.getOwnership().getOwnUserCount(); row++) {
      KeyHistory history = state.findHistory(row);
      if (history != null) {
        historyKeyCount++;
        historyVersionCount += checkHistory(history, row);
      }
    }
    return new Summary(
        replicasByPartition.values().stream().mapToInt(List::size).min().orElseThrow(),
        state.getOwnership().getOwnUserCount() + state.getInsertedKeys().getCount(),
        storedCopyCount.sum(),
        scannedSlots.cardinality(),
        state.getHistoryInterval(),
        historyKeyCount,
        historyVersionCount);
  }

  private int checkHistory(KeyHistory history, int row) {
    return history.checkTimeline(
        Math.max((int) (digests.get(row) >>> 32), state.getExpectedVersion(row)));
  }

  /** Returns the slots in which a replica may be wrong, or nothing if one has no digests. */
  private Optional<BitSet> findDifferingSlots() {
    Queue<SlotDigests> replicaDigests = new ConcurrentLinkedQueue<>();
    List<ReplicaScanner> replicas = listReplicas();
    Scans.runInParallel(
        replicas,
        replica ->
            replica.computeDigests(state.getKeySpace().getPrefix()).ifPresent(replicaDigests::add));
    if (replicaDigests.size() < replicas.size()) {
      return Optional.empty();
    }
    BitSet slots = finalState.resolveUncertainKeys();
    long[] expectedHashes = new long[Slots.COUNT];
    state
        .getOwnership()
        .streamSlots()
        .parallel()
        .forEach(slot -> expectedHashes[slot] = finalState.computeHash(slot));
    int[] digestCounts = new int[Slots.COUNT];
    for (SlotDigests stored : replicaDigests) {
      for (int index = 0; index < stored.contentHashes().length; index++) {
        int slot = stored.firstSlot() + index;
        digestCounts[slot]++;
        storedCopyCount.add(stored.presentCounts()[index]);
        if (stored.contentHashes()[index] != expectedHashes[slot]) {
          slots.set(slot);
        }
      }
    }
    state
        .getOwnership()
        .streamSlots()
        .filter(slot -> digestCounts[slot] != countReplicas(slot))
        .forEach(slots::set);
    return Optional.of(slots);
  }

  private int countReplicas(int slot) {
    int partition = Slots.getPartition(slot, driver.getPartitionCount());
    return Objects.requireNonNull(replicasByPartition.get(partition)).size();
  }

  private void scanSlots(IntStream selection) {
    BitSet slots = selection.collect(BitSet::new, BitSet::set, BitSet::or);
    Scans.runInParallel(
        listReplicas(),
        replica -> {
          ReadChecker checker = new ReadChecker(state);
          replica.scanRecords(slots, record -> checkCopy(replica, record, checker));
        });
    slots.stream().forEach(slot -> finalState.streamKeyIds(slot).forEach(this::checkCopyCount));
    scannedSlots.or(slots);
  }

  private List<ReplicaScanner> listReplicas() {
    return replicasByPartition.values().stream().flatMap(List::stream).toList();
  }

  private void checkCopy(ReplicaScanner replica, VersionedRecord record, ReadChecker checker) {
    if (record.isPresent()) {
      scannedCopyCount.increment();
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
    checkContents(replica, keyId, version, checker.getWriteIds());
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
    int minVersion = state.getMinFinalVersion(row);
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

  private void checkContents(ReplicaScanner replica, long keyId, long version, int[] writeIds) {
    ExpectedRecord expected = state.findExpectedRecord(keyId);
    int row = state.findRow(keyId);
    if (expected != null
        && version == state.getExpectedVersion(row)
        && version == table.getInt(row, KeyTable.MIN_FINAL_VERSION)
        && !Arrays.equals(writeIds, expected.writeIds())) {
      violations.addViolation(
          Kind.WRONG_CONTENTS,
          keyId,
          String.format(
              Locale.ROOT,
              "version %d at %s has other fields than its acknowledged writes",
              version,
              replica.getName()));
    }
  }

  private void checkCopyCount(long keyId) {
    int row = state.findRow(keyId);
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

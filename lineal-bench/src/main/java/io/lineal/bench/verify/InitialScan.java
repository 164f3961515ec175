package io.lineal.bench.verify;

import io.lineal.bench.driver.Connection;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.ReplicaScanner;
import io.lineal.bench.workload.KeyOwnership;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.RecordCodec;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import io.lineal.protocol.SlotDigests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Learns each user's record from a converged store, so that runs can be repeated. It scans only the
 * slots whose digest is not that of the loaded records and of the changes in the {@link StateFile}.
 */
public final class InitialScan {
  private final ExpectedState state;
  private final KeyOwnership ownership;
  private final Driver driver;
  private final @Nullable StateFile stateFile;
  private final boolean[] completeRows;
  private final AtomicInteger scannedSlotCount = new AtomicInteger();

  private InitialScan(ExpectedState state, Driver driver, @Nullable StateFile stateFile) {
    this.state = state;
    this.driver = driver;
    this.stateFile = stateFile;
    ownership = state.getOwnership();
    completeRows = new boolean[ownership.getOwnUserCount()];
    if (stateFile != null) {
      state.getInsertedKeys().reserveKeyId(stateFile.getNextInsertId() - 1);
    }
    ownership.streamSlots().forEach(slot -> state.getOtherHashes().set(slot, 0));
  }

  /** Reads one replica of each of the driver's partitions into {@code state}. */
  public static InitialScan scanStore(
      Driver driver, ExpectedState state, @Nullable Path statePath) {
    StateFile stateFile =
        statePath != null && Files.exists(statePath) ? StateFile.read(statePath, state) : null;
    return Scans.repeatOnFailure(
        () -> {
          InitialScan scan = new InitialScan(state, driver, stateFile);
          Scans.runInParallel(
              driver.listOwnPartitions().stream()
                  .map(partition -> selectReplica(driver, partition))
                  .toList(),
              scan::readReplica);
          return scan;
        });
  }

  /** Returns the number of slots with records whose digest was not the expected one. */
  public int getScannedSlotCount() {
    return scannedSlotCount.get();
  }

  /** Returns the users whose record is absent or lacks fields, and must be loaded. */
  public int[] getIncompleteUsers() {
    return ownership
        .streamUsers()
        .filter(user -> !completeRows[ownership.findRow(user)])
        .sorted()
        .toArray();
  }

  /** Learns the users that were incomplete again, after their load has reached every replica. */
  public void readIncompleteUsers() throws IOException {
    ReadChecker checker = new ReadChecker(state);
    try (Connection connection = driver.connect(0)) {
      for (int user : getIncompleteUsers()) {
        Key key = state.getKeySpace().createKey(user);
        addRecord(connection.readRecords(List.of(key)).join().getFirst().getOrThrow(), checker);
      }
    }
  }

  private static ReplicaScanner selectReplica(Driver driver, int partition) {
    List<ReplicaScanner> replicas = driver.getReplicas(partition);
    if (replicas.isEmpty()) {
      throw new IllegalStateException("no replica of partition " + partition + " is running");
    }
    // Spread the scans over the sites.
    return replicas.get(partition * replicas.size() / driver.getPartitionCount());
  }

  private void readReplica(ReplicaScanner replica) {
    ReadChecker checker = new ReadChecker(state);
    SlotDigests digests = replica.computeDigests(state.getKeySpace().getPrefix()).orElse(null);
    if (digests == null) {
      replica.scanRecords(record -> addRecord(record, checker));
      return;
    }
    BitSet slots = new BitSet();
    IntStream.range(0, digests.contentHashes().length)
        .parallel()
        .filter(index -> !adoptSlot(digests.firstSlot() + index, digests.contentHashes()[index]))
        .forEachOrdered(index -> slots.set(digests.firstSlot() + index));
    scannedSlotCount.addAndGet(slots.cardinality());
    replica.scanRecords(slots, record -> addRecord(record, checker));
  }

  /** Returns true if the slot has no key of the workload, or exactly the expected records. */
  private boolean adoptSlot(int slot, long storedHash) {
    StateFile.Slot asLoaded = new StateFile.Slot(0, List.of());
    return storedHash == 0
        || (stateFile != null && adoptSlot(slot, storedHash, stateFile.readSlot(slot)))
        || adoptSlot(slot, storedHash, asLoaded);
  }

  private boolean adoptSlot(int slot, long storedHash, StateFile.Slot saved) {
    Map<Long, ExpectedRecord> changedUsers =
        saved.changedUsers().stream()
            .collect(Collectors.toMap(ExpectedRecord::keyId, record -> record));
    List<ExpectedRecord> records =
        ownership
            .streamUsers(slot)
            .mapToObj(
                user -> changedUsers.getOrDefault((long) user, state.createLoadedRecord(user)))
            .toList();
    if (saved.otherHash() + ExpectedRecord.sumHashes(records, state, driver) != storedHash) {
      return false;
    }
    state.getOtherHashes().set(slot, saved.otherHash());
    for (ExpectedRecord record : records) {
      addUser(record, IntStream.of(record.writeIds()).noneMatch(id -> id == RecordCodec.ABSENT));
    }
    return true;
  }

  private void addRecord(VersionedRecord record, ReadChecker checker) {
    long keyId = state.getKeySpace().parseKeyId(record.getKey());
    if (keyId == KeySpace.FOREIGN_ID) {
      return;
    }
    int fieldCount = checker.decodeRecord(keyId, record);
    int[] writeIds = checker.getWriteIds();
    if (keyId < state.getWorkload().recordCount()) {
      int masterSite = driver.toSiteIndex(record.getMasterSite());
      // A corrupt record is a violation, which loading must not hide.
      addUser(
          new ExpectedRecord(keyId, record.getVersion(), masterSite, writeIds),
          fieldCount == writeIds.length || fieldCount == RecordCodec.CORRUPT);
      return;
    }
    if (keyId >= KeySpace.FIRST_INSERT_ID && !KeySpace.isMissing(keyId)) {
      state.getInsertedKeys().reserveKeyId(keyId);
    }
    state
        .getOtherHashes()
        .addAndGet(
            record.getKey().getSlot(),
            SlotDigests.computeContentHash(record.getKey(), record.getEncoding()));
  }

  private void addUser(ExpectedRecord record, boolean isComplete) {
    int user = (int) record.keyId();
    state.initializeUser(record);
    if (!driver.hasFixedMasters()) {
      state.getHomes().setHome(user, record.masterSite());
    }
    if (isComplete) {
      state.initializeHistory(user, record.writeIds());
      completeRows[ownership.findRow(user)] = true;
    }
  }
}

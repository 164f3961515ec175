package io.lineal.bench.verify;

import io.lineal.bench.driver.Connection;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.ReplicaScanner;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.RecordCodec;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Learns each user's version and master from a converged store, so that runs can be repeated. */
public final class InitialScan {
  private final ExpectedState state;
  private final int userCount;
  private final Driver driver;
  private final BitSet incompleteUsers = new BitSet();

  private InitialScan(ExpectedState state, Driver driver) {
    this.state = state;
    this.driver = driver;
    userCount = state.getWorkload().recordCount();
    IntStream.range(0, userCount).filter(state::ownsRow).forEach(incompleteUsers::set);
  }

  /** Scans one replica of each of the driver's partitions into {@code state}. */
  public static InitialScan scanStore(Driver driver, ExpectedState state) {
    return Scans.repeatOnFailure(() -> scanPartitions(driver, state));
  }

  private static InitialScan scanPartitions(Driver driver, ExpectedState state) {
    InitialScan scan = new InitialScan(state, driver);
    Scans.runInParallel(
        driver.listOwnPartitions().stream()
            .map(partition -> selectReplica(driver, partition))
            .toList(),
        replica -> {
          ReadChecker checker = new ReadChecker(state);
          replica.scanRecords(record -> scan.addRecord(record, checker));
        });
    return scan;
  }

  /** Returns the users whose record is absent or lacks fields, and must be loaded. */
  public synchronized int[] getIncompleteUsers() {
    return incompleteUsers.stream().toArray();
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

  private void addRecord(VersionedRecord record, ReadChecker checker) {
    long keyId = state.getKeySpace().parseKeyId(record.getKey());
    if (keyId >= KeySpace.FIRST_INSERT_ID && !KeySpace.isMissing(keyId)) {
      state.reserveInsertId(keyId);
    } else if (keyId != KeySpace.FOREIGN_ID && keyId < userCount) {
      int user = (int) keyId;
      int masterSite = driver.toSiteIndex(record.getMasterSite());
      state.initializeUser(user, record.getVersion(), masterSite);
      if (!driver.hasFixedMasters()) {
        state.getHomes().setHome(user, masterSite);
      }
      int fieldCount = checker.decodeRecord(keyId, record);
      // A corrupt record is a violation, which loading must not hide.
      if (fieldCount == checker.getWriteIds().length || fieldCount == RecordCodec.CORRUPT) {
        state.initializeHistory(user, checker.getWriteIds());
        markComplete(user);
      }
    }
  }

  private synchronized void markComplete(int user) {
    incompleteUsers.clear(user);
  }
}

package io.lineal.bench.verify;

import io.lineal.bench.driver.Connection;
import io.lineal.bench.driver.Driver;
import io.lineal.client.ReadResult;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** The records that each slot must hold after a run. No request may be in flight. */
public final class FinalState {
  private static final int BYTES_PER_READ = 2 << 20;

  private final Driver driver;
  private final ExpectedState state;
  private final Map<Integer, List<Long>> insertedIdsBySlot = new HashMap<>();

  public FinalState(Driver driver, ExpectedState state) {
    this.driver = driver;
    this.state = state;
    InsertedKeys insertedKeys = state.getInsertedKeys();
    for (int index = 0; index < insertedKeys.getCount(); index++) {
      long keyId = insertedKeys.getKeyId(index);
      insertedIdsBySlot
          .computeIfAbsent(state.getKeySpace().createKey(keyId).getSlot(), _ -> new ArrayList<>())
          .add(keyId);
    }
  }

  /** Saves the records for the {@link InitialScan} of the next run. */
  public void save(Path path) throws IOException {
    StateFile.write(
        path,
        state,
        slot ->
            new StateFile.Slot(
                computeHash(slot, streamInsertedIds(slot)),
                listRecords(streamUserIds(slot).filter(user -> !state.isAsLoaded((int) user)))));
  }

  /** Returns the IDs of the slot's keys that have a row. */
  LongStream streamKeyIds(int slot) {
    return LongStream.concat(streamUserIds(slot), streamInsertedIds(slot));
  }

  /** Returns the content hash that each replica must have for {@code slot}. */
  long computeHash(int slot) {
    return computeHash(slot, streamKeyIds(slot));
  }

  /**
   * Reads each record that the acknowledgements do not determine, as after a write with an unknown
   * outcome. One that passes the checks becomes the expected record.
   *
   * @return the slots of the others
   */
  BitSet resolveUncertainKeys() {
    List<Key> keys =
        state
            .getOwnership()
            .streamSlots()
            .boxed()
            .flatMapToLong(this::streamKeyIds)
            .filter(keyId -> !state.isCertain(state.findRow(keyId)))
            .mapToObj(state.getKeySpace()::createKey)
            .toList();
    int keysPerRead =
        Math.clamp(
            BYTES_PER_READ / state.getWorkload().record().sizeBytes(),
            1,
            Limits.MAX_MULTI_READ_KEYS);
    BitSet unresolvedSlots = new BitSet();
    ReadChecker checker = new ReadChecker(state);
    try (Connection connection = driver.connect(0)) {
      for (List<Key> batch : keys.stream().gather(Gatherers.windowFixed(keysPerRead)).toList()) {
        List<ReadResult> results = connection.readRecords(batch).exceptionally(_ -> null).join();
        for (int index = 0; index < batch.size(); index++) {
          VersionedRecord record = results == null ? null : results.get(index).record();
          if (record == null || !adoptRecord(record, checker)) {
            unresolvedSlots.set(batch.get(index).getSlot());
          }
        }
      }
    }
    return unresolvedSlots;
  }

  private boolean adoptRecord(VersionedRecord record, ReadChecker checker) {
    long keyId = state.getKeySpace().parseKeyId(record.getKey());
    int row = state.findRow(keyId);
    long version = state.toRelativeVersion(row, record.getVersion());
    if (version < state.getMinFinalVersion(row)) {
      return false;
    }
    if (version == 0) {
      return true;
    }
    if (!checker.checkRecord(keyId, row, version, record)) {
      return false;
    }
    // If no write of unknown outcome has committed, the acknowledged contents stand.
    if (version > state.getTable().getInt(row, KeyTable.MIN_FINAL_VERSION)) {
      int masterSite = driver.toSiteIndex(record.getMasterSite());
      state.getContents().setContents(row, (int) version, masterSite, checker.getWriteIds());
    }
    return true;
  }

  private long computeHash(int slot, LongStream keyIds) {
    return state.getOtherHashes().get(slot)
        + ExpectedRecord.sumHashes(listRecords(keyIds), state, driver);
  }

  private List<ExpectedRecord> listRecords(LongStream keyIds) {
    return keyIds.mapToObj(state::findExpectedRecord).filter(Objects::nonNull).toList();
  }

  private LongStream streamUserIds(int slot) {
    return state.getOwnership().streamUsers(slot).asLongStream();
  }

  private LongStream streamInsertedIds(int slot) {
    return insertedIdsBySlot.getOrDefault(slot, List.of()).stream().mapToLong(Long::longValue);
  }
}

package io.lineal.bench.verify;

import io.lineal.bench.driver.Driver;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.RecordCodec;
import io.lineal.protocol.SlotDigests;
import java.util.List;

/**
 * All that determines the content hash of a record.
 *
 * @param version the store's version, not a relative one
 * @param masterSite the site's index
 * @param writeIds for each field, the ID of its write or {@link RecordCodec#ABSENT}
 */
record ExpectedRecord(long keyId, long version, int masterSite, int[] writeIds) {
  /** Returns what {@code records} add to their slot's {@link SlotDigests#contentHashes}. */
  static long sumHashes(List<ExpectedRecord> records, ExpectedState state, Driver driver) {
    RecordCodec codec = state.getThreadCodec();
    KeySpace keySpace = state.getKeySpace();
    long sum = 0;
    for (ExpectedRecord record : records) {
      sum +=
          SlotDigests.computeContentHash(
              keySpace.createKey(record.keyId),
              codec.encodeRecord(
                  record.keyId,
                  record.version,
                  driver.toSiteId(record.masterSite),
                  record.writeIds));
    }
    return sum;
  }
}

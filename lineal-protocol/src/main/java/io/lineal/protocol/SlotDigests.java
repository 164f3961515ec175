package io.lineal.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/**
 * Sums of record hashes for consecutive slots, tombstones included. A sum does not depend on the
 * order of its records, so a node computes it while it reads its files sequentially.
 *
 * @param recordHashes per slot, the sum over every key and its whole {@link RecordFormat} encoding
 * @param contentHashes per slot, the sum of {@link #computeContentHash} over the keys that start
 *     with the requested prefix
 * @param presentCounts per slot, the keys that are not tombstones
 */
public record SlotDigests(
    int firstSlot,
    long[] recordHashes,
    long[] contentHashes,
    int[] keyCounts,
    int[] presentCounts) {
  // The function is part of the wire protocol.
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  public static SlotDigests createEmpty(int firstSlot, int slotCount) {
    return new SlotDigests(
        firstSlot,
        new long[slotCount],
        new long[slotCount],
        new int[slotCount],
        new int[slotCount]);
  }

  /** Hashes what a client can predict: the key, the version, the master site and the fields. */
  public static long computeContentHash(Key key, byte[] record) {
    long state = 2L * RecordFormat.getMasterSite(record, 0);
    return HASHER.hashLongLongLongToLong(
        HASHER.hashLongLongToLong(
            HASHER.hashBytesToLong(key.getBytes()), RecordFormat.getVersion(record, 0)),
        RecordFormat.isPresent(record, 0) ? state + 1 : state,
        HASHER.hashBytesToLong(
            record, RecordFormat.HEADER_BYTES, record.length - RecordFormat.HEADER_BYTES));
  }

  public void addRecord(Key key, byte[] record, byte[] prefix) {
    int index = key.getSlot() - firstSlot;
    long contentHash = computeContentHash(key, record);
    recordHashes[index] +=
        HASHER.hashLongLongToLong(
            contentHash, HASHER.hashBytesToLong(record, 0, RecordFormat.HEADER_BYTES));
    byte[] bytes = key.getBytes();
    if (Arrays.equals(bytes, 0, Math.min(bytes.length, prefix.length), prefix, 0, prefix.length)) {
      contentHashes[index] += contentHash;
    }
    keyCounts[index]++;
    presentCounts[index] += RecordFormat.isPresent(record, 0) ? 1 : 0;
  }
}

package io.lineal.bench.driver;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.SlotDigests;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;

/** One replica of one partition. */
public interface ReplicaScanner {
  String getName();

  /** Passes every record, tombstones included, to {@code consumer} on the calling thread. */
  void scanRecords(Consumer<VersionedRecord> consumer);

  /** Like the other {@code scanRecords}, for the keys of {@code slots}. */
  default void scanRecords(BitSet slots, Consumer<VersionedRecord> consumer) {
    scanRecords(
        record -> {
          if (slots.get(record.getKey().getSlot())) {
            consumer.accept(record);
          }
        });
  }

  /** Returns the digests of the partition's slots, or nothing if the store cannot compute them. */
  default Optional<SlotDigests> computeDigests(String keyPrefix) {
    return Optional.empty();
  }
}

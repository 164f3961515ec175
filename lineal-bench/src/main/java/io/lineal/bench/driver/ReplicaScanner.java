package io.lineal.bench.driver;

import io.lineal.client.VersionedRecord;
import java.util.function.Consumer;

/** One replica of one partition. */
public interface ReplicaScanner {
  String getName();

  /** Passes every record, tombstones included, to {@code consumer} on the calling thread. */
  void scanRecords(Consumer<VersionedRecord> consumer);
}

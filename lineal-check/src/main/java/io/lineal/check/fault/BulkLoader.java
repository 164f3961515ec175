package io.lineal.check.fault;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Inserts small records that one partition's leader masters. Only the audit covers them. */
final class BulkLoader {
  static final String FIELD = "name";

  private static final int BATCH_SIZE = 10_000;
  private static final int MAX_FAILED_BATCH_COUNT = 20;

  private final LinealClient client;
  private final int partition;
  private long nextIndex;
  private long loadedCount;

  BulkLoader(LinealClient client, int partition) {
    this.client = client;
    this.partition = partition;
  }

  void loadUntil(long recordCount) throws IOException {
    Write write =
        Write.replace(Map.of(FIELD, "value"))
            .withMasterSite(client.getSite())
            .withTimeout(Duration.ofSeconds(10));
    int failedBatchCount = 0;
    while (loadedCount < recordCount) {
      List<CompletableFuture<Boolean>> results =
          Stream.generate(() -> createKey(nextIndex++))
              .filter(this::isInPartition)
              .limit(Math.min(BATCH_SIZE, recordCount - loadedCount))
              .map(key -> client.writeAsync(key, write).handle((_, failure) -> failure == null))
              .toList();
      long successCount = results.stream().filter(CompletableFuture::join).count();
      loadedCount += successCount;
      if (successCount == 0 && ++failedBatchCount > MAX_FAILED_BATCH_COUNT) {
        throw new IOException(
            String.format(Locale.ROOT, "loaded only %d of %d records", loadedCount, recordCount));
      }
    }
  }

  VersionedRecord drawRecord(RandomGenerator random) {
    return random
        .longs(0, nextIndex)
        .mapToObj(BulkLoader::createKey)
        .filter(this::isInPartition)
        .map(key -> client.getAsync(key, ReadOptions.MONOTONIC).join())
        .filter(VersionedRecord::isPresent)
        .findFirst()
        .orElseThrow();
  }

  /** Returns about {@code keyCount} keys, spread evenly over the load. */
  List<Key> sampleKeys(int keyCount) {
    long stride = Math.max(1, nextIndex / keyCount);
    return LongStream.iterate(0, index -> index < nextIndex, index -> index + stride)
        .mapToObj(
            first ->
                LongStream.range(first, nextIndex)
                    .mapToObj(BulkLoader::createKey)
                    .filter(this::isInPartition)
                    .findFirst())
        .flatMap(Optional::stream)
        .distinct()
        .toList();
  }

  private static Key createKey(long index) {
    return Key.of("bulk:" + index);
  }

  private boolean isInPartition(Key key) {
    return Slots.getPartition(key.getSlot(), client.getAdmin().getPartitionCount()) == partition;
  }
}

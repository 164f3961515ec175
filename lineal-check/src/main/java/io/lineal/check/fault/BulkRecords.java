package io.lineal.check.fault;

import io.lineal.client.LinealClient;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;

/**
 * Small records in all partitions, which one site masters at first. They are not in the history.
 */
record BulkRecords(List<BulkLoader> loaders, long recordCount) {
  /** Returns once every site has the records. */
  static BulkRecords load(CheckContext context, int site) throws IOException {
    context.log.printProgress(
        String.format(Locale.ROOT, "Loading %,d records", context.recordCount));
    int partitionCount = context.config.partitionCount();
    long recordsPerPartition = Math.ceilDiv(context.recordCount, partitionCount);
    List<BulkLoader> loaders = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      BulkLoader loader = new BulkLoader(context.endpoints.getClient(site), partition);
      loader.loadUntil(recordsPerPartition);
      loaders.add(loader);
    }
    // A site imports one origin's writes in order, so a site that has the marker has the
    // partition's loaded records.
    Write marker = createUpdate().withSiteCount(context.config.sites().size());
    for (BulkLoader loader : loaders) {
      Key key = loader.sampleKeys(1).getFirst();
      context.waitForEvent(
          "every site to import the loaded records",
          () ->
              context
                  .endpoints
                  .getClient(site)
                  .writeAsync(key, marker)
                  .handle((_, failure) -> failure == null)
                  .join());
    }
    return new BulkRecords(loaders, recordsPerPartition * partitionCount);
  }

  /** Writes about {@code sampleCount} of the records at once, and fails unless all succeed. */
  void writeSample(LinealClient client, int sampleCount) throws IOException {
    try {
      CompletableFuture.allOf(
              loaders.stream()
                  .flatMap(loader -> loader.sampleKeys(sampleCount / loaders.size()).stream())
                  .map(key -> client.writeAsync(key, createUpdate()))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      throw new IOException("a loaded record cannot be written: " + e.getCause(), e);
    }
  }

  /**
   * Counts the loaded records, because the audit does not notice a record that every replica lacks.
   */
  void checkAllPresent(LinealClient client) throws IOException, InterruptedException {
    LongAdder presentCount = new LongAdder();
    SiteRecords.scanSite(client, record -> presentCount.add(isLoaded(record) ? 1 : 0));
    if (presentCount.sum() < recordCount) {
      throw new IOException(
          String.format(
              Locale.ROOT, "%d of %d loaded records remain", presentCount.sum(), recordCount));
    }
  }

  private static boolean isLoaded(VersionedRecord record) {
    return record.toMap().containsKey(BulkLoader.FIELD);
  }

  private static Write createUpdate() {
    return Write.update(Map.of("sampled", "true")).withTimeout(Duration.ofSeconds(5));
  }
}

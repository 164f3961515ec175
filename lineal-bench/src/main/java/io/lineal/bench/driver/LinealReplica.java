package io.lineal.bench.driver;

import io.lineal.client.Admin;
import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One storage node's replica of one partition. */
record LinealReplica(Admin site, int node, int partition) implements ReplicaScanner {
  private static final int PAGE_RECORD_COUNT = 1000;
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final long RETRY_DELAY_MILLIS = 500;

  @Override
  public String getName() {
    return site.getNodeName(node);
  }

  /** Requests each page before it consumes the previous one. */
  @Override
  public void scanRecords(Consumer<VersionedRecord> consumer) {
    int firstSlot = Slots.getFirstSlot(partition, site.getPartitionCount());
    CompletableFuture<RecordPage> nextPage = fetchPage(ScanPosition.atSlot(firstSlot), 1);
    while (nextPage != null) {
      RecordPage page = nextPage.join();
      ScanPosition position = page.next();
      nextPage = position == null ? null : fetchPage(position, 1);
      page.records().forEach(consumer);
    }
  }

  private CompletableFuture<RecordPage> fetchPage(ScanPosition position, int attempt) {
    CompletableFuture<RecordPage> page = site.scanNodeAsync(node, position, PAGE_RECORD_COUNT);
    return attempt == MAX_ATTEMPT_COUNT
        ? page
        : page.exceptionallyComposeAsync(
            failure -> fetchPage(position, attempt + 1),
            CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS));
  }
}

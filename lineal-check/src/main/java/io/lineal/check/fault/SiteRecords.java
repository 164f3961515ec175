package io.lineal.check.fault;

import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/** Reads all records and tombstones of an idle site, without the change feed. */
final class SiteRecords {
  private static final int PAGE_RECORD_COUNT = 1000;

  private SiteRecords() {}

  static Map<Key, VersionedRecord> scanSite(LinealClient client)
      throws IOException, InterruptedException {
    Map<Key, VersionedRecord> records = new HashMap<>();
    scanSite(client, record -> records.put(record.getKey(), record));
    return records;
  }

  static void scanSite(LinealClient client, Consumer<VersionedRecord> onRecord)
      throws IOException, InterruptedException {
    Admin admin = client.getAdmin();
    for (int partition = 0; partition < admin.getPartitionCount(); partition++) {
      int node = admin.getReplicas(partition).getFirst();
      ScanPosition position =
          ScanPosition.atSlot(Slots.getFirstSlot(partition, admin.getPartitionCount()));
      while (position != null) {
        try {
          RecordPage page = admin.scanNodeAsync(node, position, PAGE_RECORD_COUNT).get();
          page.records().forEach(onRecord);
          position = page.next();
        } catch (ExecutionException e) {
          throw new IOException(
              String.format(Locale.ROOT, "cannot scan partition %d: %s", partition, e), e);
        }
      }
    }
  }
}

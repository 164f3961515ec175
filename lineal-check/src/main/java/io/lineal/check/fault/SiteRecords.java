package io.lineal.check.fault;

import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import io.lineal.verify.NodeReplica;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Reads all records and tombstones of an idle site, without the change feed. */
final class SiteRecords {
  private SiteRecords() {}

  static Map<Key, VersionedRecord> scanSite(LinealClient client) throws IOException {
    Map<Key, VersionedRecord> records = new HashMap<>();
    scanSite(client, record -> records.put(record.getKey(), record));
    return records;
  }

  static void scanSite(LinealClient client, Consumer<VersionedRecord> onRecord) throws IOException {
    Admin admin = client.getAdmin();
    for (int partition = 0; partition < admin.getPartitionCount(); partition++) {
      try {
        NodeReplica.listReplicas(List.of(admin), partition).getFirst().scanRecords(onRecord);
      } catch (CompletionException e) {
        throw new IOException("cannot scan partition " + partition + ": " + e.getCause(), e);
      }
    }
  }
}

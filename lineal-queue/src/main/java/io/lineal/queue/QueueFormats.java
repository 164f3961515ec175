package io.lineal.queue;

import io.lineal.queue.journal.LedgerStore;
import io.lineal.queue.ledger.LedgerMessageCodec;
import java.util.Map;

/** The formats that queue nodes store and send. */
public final class QueueFormats {
  private QueueFormats() {}

  public static Map<String, Integer> getVersions() {
    return Map.of(
        "queue_segment",
        LedgerStore.FORMAT_VERSION,
        "queue_entry",
        LedgerEntryCodec.HIGHEST_FORMAT,
        "queue_ledger_chain",
        LedgerChain.VERSION,
        "queue_identity",
        QueueNodeIdentity.VERSION,
        "queue_disk_registry",
        DiskRegistry.VERSION,
        "queue_start_registry",
        StartRegistry.VERSION,
        "queue_membership",
        QueueMembership.FORMAT.version(),
        "queue_site_record",
        SiteRecord.VERSION,
        "queue_ledger_protocol",
        LedgerMessageCodec.VERSION,
        "queue_repair_protocol",
        RepairServer.VERSION);
  }
}

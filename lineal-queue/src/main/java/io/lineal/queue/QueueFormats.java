package io.lineal.queue;

import io.lineal.protocol.FormatLevel;
import io.lineal.queue.journal.LedgerStore;
import io.lineal.queue.ledger.LedgerMessageCodec;
import java.util.Map;
import java.util.TreeMap;

/** The formats that queue nodes store and send. */
public final class QueueFormats {
  private QueueFormats() {}

  public static Map<String, Integer> getVersions(FormatLevel level) {
    Map<String, Integer> versions = new TreeMap<>();
    versions.put("queue_segment", LedgerStore.FORMAT_VERSION);
    versions.put("queue_entry", LedgerEntryCodec.getHighestFormat(level));
    versions.put(
        "queue_ledger_chain", level.select(LedgerChain.VERSION, LedgerChain.ENCRYPTED_VERSION));
    versions.put("queue_identity", QueueIdentityFile.getVersion(level));
    versions.put("queue_disk_registry", DiskRegistry.VERSION);
    versions.put("queue_start_registry", StartRegistry.VERSION);
    versions.put("queue_membership", QueueMembership.getVersion(level));
    versions.put("queue_ledger_protocol", LedgerMessageCodec.getVersion(level));
    versions.put("queue_site_record", SiteRecord.getVersion(level));
    versions.put("queue_repair_protocol", RepairServer.VERSION);
    return versions;
  }
}

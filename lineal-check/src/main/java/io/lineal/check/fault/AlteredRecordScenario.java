package io.lineal.check.fault;

import io.lineal.client.VersionedRecord;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Fault;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Slots;
import io.lineal.verify.Difference;
import io.lineal.verify.PartitionReport;
import io.lineal.verify.Repairer;
import io.lineal.verify.Throttle;
import io.lineal.verify.Verifier;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** P19: under load, the verifier reports one altered record and nothing else, and repairs it. */
final class AlteredRecordScenario {
  private static final int RECORD_COUNT = 1_000_000;
  private static final int KEYS_PER_SECOND = 100_000;

  private final CheckContext context;
  private final Verifier verifier;

  private AlteredRecordScenario(CheckContext context) {
    this.context = context;
    this.verifier =
        new Verifier(
            context.config.sites().stream()
                .map(site -> context.endpoints.getClient(site.id()).getAdmin())
                .toList(),
            new Throttle(KEYS_PER_SECOND));
  }

  static void runRound(CheckContext context) throws IOException, InterruptedException {
    new AlteredRecordScenario(context).alterAndRepair();
  }

  /**
   * Fails unless {@code reports} cover every replica and the records, and name exactly {@code
   * expectedSuspects}, by key.
   */
  static void checkReports(
      List<PartitionReport> reports, Map<String, List<String>> expectedSuspects)
      throws IOException {
    Map<String, List<String>> suspects = new HashMap<>();
    for (PartitionReport report : reports) {
      if (!report.unavailable().isEmpty()) {
        throw new IOException("P19: verify did not compare " + report.unavailable());
      }
      for (Difference difference : report.differences()) {
        suspects.put(difference.key(), difference.suspects());
      }
    }
    long keyCount = reports.stream().mapToLong(PartitionReport::keyCount).sum();
    if (keyCount < RECORD_COUNT || !suspects.equals(expectedSuspects)) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "P19: verify reported %s among %d keys; expected %s among at least %d",
              suspects,
              keyCount,
              expectedSuspects,
              RECORD_COUNT));
    }
  }

  private void alterAndRepair() throws IOException, InterruptedException {
    int partition = context.random.nextInt(context.config.partitionCount());
    VersionedRecord record = loadRecords().get(partition).drawRecord(context.random);
    verifyCluster(Map.of());

    StorageNodeConfig node = (StorageNodeConfig) context.findLeader(context.drawSite(), partition);
    alterRecord(node, record);
    List<PartitionReport> reports =
        verifyCluster(Map.of(record.getKey().toString(), List.of(node.name())));

    Repairer repairer = new Repairer(verifier, context.log::printProgress);
    context.log.recordFault(
        Fault.Kind.REBUILD_REPLICA, node, () -> repairer.repairPartition(reports.get(partition)));
    verifyCluster(Map.of());
  }

  private List<BulkLoader> loadRecords() throws IOException, InterruptedException {
    int partitionCount = context.config.partitionCount();
    List<BulkLoader> loaders =
        IntStream.range(0, partitionCount).mapToObj(this::createLoader).toList();
    Concurrently.runSteps(
        loaders.stream()
            .<Concurrently.Step>map(
                loader -> () -> loader.loadUntil(Math.ceilDiv(RECORD_COUNT, partitionCount)))
            .toList());
    return loaders;
  }

  private BulkLoader createLoader(int partition) {
    int site = Slots.getDefaultInsertSite(partition, context.config.sites().size());
    return new BulkLoader(context.endpoints.getClient(site), partition);
  }

  /** Flips the last bit of the last field's value, and keeps the version. */
  private void alterRecord(StorageNodeConfig node, VersionedRecord record)
      throws IOException, InterruptedException {
    byte[] altered = record.getEncoding().clone();
    altered[altered.length - 1] ^= 1;
    context.log.recordFault(
        Fault.Kind.ALTER_RECORD,
        record.getKey() + " on " + node.name(),
        node.site(),
        () -> {
          context.cluster.stopNode(node.name());
          StoreEditor.putRecord(context.config, node, record.getKey(), altered);
          context.nodes.startNodes(List.of(node));
        });
  }

  private List<PartitionReport> verifyCluster(Map<String, List<String>> expectedSuspects)
      throws IOException, InterruptedException {
    context.waitUntilReady();
    long startNanos = System.nanoTime();
    List<PartitionReport> reports = verifier.verifyAll(_ -> {});
    context.log.printProgress(
        String.format(
            Locale.ROOT,
            "Verified %,d keys in %.1f s: %d differ, %d lag",
            reports.stream().mapToLong(PartitionReport::keyCount).sum(),
            (System.nanoTime() - startNanos) / 1e9,
            reports.stream().mapToLong(PartitionReport::differingKeyCount).sum(),
            reports.stream().mapToLong(PartitionReport::laggingKeyCount).sum()));
    checkReports(reports, expectedSuspects);
    return reports;
  }
}

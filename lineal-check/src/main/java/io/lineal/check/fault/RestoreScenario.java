package io.lineal.check.fault;

import io.lineal.admin.ClientCredentials;
import io.lineal.backup.Backup;
import io.lineal.backup.Restore;
import io.lineal.backup.RestorePoint;
import io.lineal.check.load.Recorder;
import io.lineal.check.load.RestoreCalls;
import io.lineal.check.verify.RestoreCheck;
import io.lineal.client.LinealClient;
import io.lineal.client.VersionedRecord;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.config.Settings;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes a full backup through a failover, deletes many records, takes an incremental backup at
 * another site, and restores to the moment before the deletes.
 */
final class RestoreScenario {
  /** The sites share one clock here, so only its rounding to milliseconds needs a margin. */
  private static final long MARGIN_NANOS = Duration.ofMillis(2).toNanos();

  private final CheckContext context;
  private final Recorder recorder;
  private final RestoreCalls calls;
  private final Path backupDirectory;

  private RestoreScenario(CheckContext context) {
    this.context = context;
    this.recorder = context.recorder;
    this.calls = new RestoreCalls(context.endpoints, recorder);
    this.backupDirectory = context.cluster.getDirectory().resolve("backup");
  }

  static void runRound(CheckContext context) throws IOException, InterruptedException {
    new RestoreScenario(context).backUpAndDelete();
  }

  private void backUpAndDelete() throws IOException, InterruptedException {
    calls.insertRecords();
    int site = context.drawSite();
    Concurrently.runSteps(
        List.<Concurrently.Step>of(
            () -> takeBackup(site), () -> NodeScenarios.killLeader(context, site)));
    long earliestNanos = recorder.getElapsedNanos() - MARGIN_NANOS;
    Instant time = Instant.now();
    long latestNanos = recorder.getElapsedNanos() + MARGIN_NANOS;
    Thread.sleep(Duration.ofNanos(MARGIN_NANOS));
    context.log.printProgress("Deleting records after " + time);
    calls.deleteRecords();
    int nextSite = (site + 1) % context.config.sites().size();
    NodeScenarios.killLeader(context, nextSite);
    takeBackup(nextSite);
    context.addFinalCheck(() -> checkRestore(time, earliestNanos, latestNanos));
  }

  private void takeBackup(int site) throws IOException, InterruptedException {
    Backup.Result result =
        new Backup(context.endpoints.getClient(site), backupDirectory, _ -> {}).writeIncrement();
    context.addCount(
        result.isFull() ? "full_backup_events" : "incremental_backup_events",
        result.increment().manifest().eventCount());
  }

  private void checkRestore(Instant time, long earliestNanos, long latestNanos)
      throws IOException, InterruptedException {
    RestoreCheck check = new RestoreCheck(recorder.getCalls(), earliestNanos, latestNanos);
    context.log.printProgress("Restoring into a new cluster");
    RestorePoint point = RestorePoint.select(backupDirectory, time);
    Map<Key, VersionedRecord> restored = restoreIntoNewCluster(point);
    Map<Key, VersionedRecord> selected = new HashMap<>();
    point.readRecords(backupDirectory, record -> selected.put(record.getKey(), record));
    selected.values().forEach(calls::addRead);
    calls.addHashReads(restored, earliestNanos, latestNanos);
    context.addViolations(check.findViolations(selected, restored));
    context.addCount("restored_records", restored.size());
  }

  private Map<Key, VersionedRecord> restoreIntoNewCluster(RestorePoint point)
      throws IOException, InterruptedException {
    ClusterOptions options =
        context
            .createSecondClusterOptions()
            .withSiteCount(1)
            .withStorageNodeCount(1)
            .withQueueNodeCount(1)
            .withSetting(Settings.GENERATION, "1");
    try (LocalCluster cluster = LocalCluster.start(options);
        LinealClient client =
            ClientCredentials.createBuilder(
                    cluster.getConfig(), cluster.getConfig().sites().getFirst())
                .timeout(Limits.MAX_TIMEOUT)
                .connect()) {
      new Restore(client, point, _ -> {})
          .restoreRecords(backupDirectory, /* resume= */ false, /* keepClosed= */ false);
      return SiteRecords.scanSite(client);
    }
  }
}

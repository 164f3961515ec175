package io.lineal.check.fault;

import io.lineal.backup.Backup;
import io.lineal.backup.RestorePoint;
import io.lineal.check.verify.FeedCheck;
import io.lineal.check.verify.RecordComparison;
import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Fault;
import io.lineal.cluster.fault.NodeFaults;
import io.lineal.config.NodeConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * W5: one consumer and a backup receive writes that are then lost with their site, and another
 * consumer does not. After a rebuild or a takeover, all three must end with exactly the store's
 * records.
 */
final class FeedLossScenario {
  private static final int LOST_SITE = 0;
  private static final int SURVIVING_SITE = 1;

  /** Its slot is 0, so site 0 inserts it. */
  private static final Key LOST_KEY = Key.of("{3560}lost-insert");

  private final CheckContext context;
  private final Path backupDirectory;
  private final FeedConsumer affectedConsumer;
  private final FeedConsumer unaffectedConsumer;

  private FeedLossScenario(CheckContext context) {
    this.context = context;
    this.backupDirectory = context.cluster.getDirectory().resolve("backup");
    this.affectedConsumer = new FeedConsumer(context.endpoints.getClient(LOST_SITE));
    this.unaffectedConsumer = new FeedConsumer(context.endpoints.getClient(SURVIVING_SITE));
  }

  static void rebuildSite(CheckContext context) throws IOException, InterruptedException {
    List<NodeConfig> nodes = context.nodes.listNodes(LOST_SITE);
    new FeedLossScenario(context)
        .loseSite(() -> context.nodes.wipeNodes(Fault.Kind.DESTROY_SITE, LOST_SITE, nodes));
    SiteScenarios.rebuild(context, context.config.getSite(LOST_SITE), nodes);
  }

  static void takeOverSite(CheckContext context) throws IOException, InterruptedException {
    SiteTakeover takeover = new SiteTakeover(context, context.config.getSite(LOST_SITE));
    Instant lossTime = Instant.now();
    FeedLossScenario scenario = new FeedLossScenario(context);
    scenario.loseSite(takeover::killSite);
    scenario.affectedConsumer.client = context.endpoints.getClient(SURVIVING_SITE);
    Thread.sleep(TakeoverScenarios.SILENCE_DURATION);
    takeover.takeOverSite(lossTime);
    Thread.sleep(TakeoverScenarios.TRAFFIC_DURATION);
    takeover.abandonSite();
  }

  private void loseSite(Concurrently.Step killSite) throws IOException, InterruptedException {
    takeBackup(SURVIVING_SITE);
    affectedConsumer.consumeUntilCurrent();
    unaffectedConsumer.consumeUntilCurrent();
    context.wan.cutOneWay(
        LOST_SITE,
        context.wan.listOtherSites(LOST_SITE),
        () -> {
          context
              .endpoints
              .getClient(LOST_SITE)
              .update(LOST_KEY.toString(), Map.of("name", "lost"));
          affectedConsumer.consumeUntil(
              (_, batch) ->
                  batch.getEvents().stream().anyMatch(event -> event.getKey().equals(LOST_KEY)));
          takeBackup(LOST_SITE);
          killSite.run();
          context.nodes.restartProxy();
        });
    context.addFinalCheck(this::compareWithStore);
  }

  private void compareWithStore() throws IOException, InterruptedException {
    Map<Key, VersionedRecord> stored =
        SiteRecords.scanSite(context.endpoints.getClient(SURVIVING_SITE));
    if (stored.containsKey(LOST_KEY)) {
      throw new IOException("the store has " + LOST_KEY + "; expected it to be lost with its site");
    }
    // This consumer saw no lost write, so a refusal of its position fails the run.
    unaffectedConsumer.consumeUntilCurrent();
    context.addViolations(unaffectedConsumer.check.findViolations(stored));
    context.addViolations(resumeOrRestart(affectedConsumer).check.findViolations(stored));

    takeBackup(SURVIVING_SITE);
    Map<Key, VersionedRecord> backedUp = new HashMap<>();
    RestorePoint.select(backupDirectory, null)
        .readRecords(backupDirectory, record -> backedUp.put(record.getKey(), record));
    context.addViolations(
        RecordComparison.findDifferencesFromStore("P18", stored, "the backup", backedUp));
    context.addCount("compared_records", stored.size());
  }

  private FeedConsumer resumeOrRestart(FeedConsumer consumer)
      throws IOException, InterruptedException {
    try {
      consumer.consumeUntilCurrent();
      return consumer;
    } catch (RefusedException e) {
      if (e.getStatus() != Status.VERSION_NOT_FOUND) {
        throw e;
      }
      context.addCount("refused_consumers", 1);
      FeedConsumer restarted = new FeedConsumer(consumer.client);
      restarted.consumeUntilCurrent();
      return restarted;
    }
  }

  private void takeBackup(int site) throws IOException, InterruptedException {
    new Backup(context.endpoints.getClient(site), backupDirectory, _ -> {}).writeIncrement();
  }

  /** Starts with a snapshot, and holds only its position between two calls. */
  private static final class FeedConsumer {
    private final FeedCheck check = new FeedCheck();
    private LinealClient client;
    private FeedPosition position;

    FeedConsumer(LinealClient client) {
      this.client = client;
      this.position = FeedPosition.createEmpty(client);
    }

    void consumeUntilCurrent() throws IOException, InterruptedException {
      Instant now = Instant.now();
      consumeUntil((feed, _) -> feed.getWatermark().isAfter(now));
    }

    void consumeUntil(BiPredicate<ChangeFeed, ChangeBatch> isFinished)
        throws IOException, InterruptedException {
      ChangeFeed feed = ChangeFeed.open(client, position);
      long deadlineNanos = System.nanoTime() + NodeFaults.RECOVERY_TIMEOUT.toNanos();
      ChangeBatch batch;
      do {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("the feed's watermark stayed at " + feed.getWatermark());
        }
        batch = feed.nextBatch();
        check.applyBatch(batch);
      } while (!isFinished.test(feed, batch));
      position = feed.getPosition();
    }
  }
}

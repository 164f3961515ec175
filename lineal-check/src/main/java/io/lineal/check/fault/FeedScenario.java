package io.lineal.check.fault;

import io.lineal.check.verify.FeedCheck;
import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.NodeFaults;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * A consumer that commits its records with its position. A kill loses the feed and all batches
 * after the last commit; it then resumes at another site from the position's text.
 */
final class FeedScenario {
  private static final int BATCHES_PER_COMMIT = 20;
  private static final Duration DOWNTIME = Duration.ofSeconds(3);

  private final CheckContext context;
  private final FeedCheck check = new FeedCheck();
  private String committedPosition;
  private int site;
  private long killCount;

  private FeedScenario(CheckContext context) {
    this.context = context;
    this.committedPosition = FeedPosition.createEmpty(context.endpoints.getClient(0)).encode();
  }

  static void runRound(CheckContext context) throws IOException, InterruptedException {
    FeedScenario scenario = new FeedScenario(context);
    context.addFinalCheck(scenario::compareWithStore);
    for (int site = 0; site < context.config.sites().size(); site++) {
      scenario.consumeThroughFailover();
      Thread.sleep(DOWNTIME);
    }
    scenario.waitUntilTrimmed();
    scenario.consumeThroughFailover();
  }

  private void consumeThroughFailover() throws IOException, InterruptedException {
    AtomicBoolean recovered = new AtomicBoolean();
    Concurrently.runSteps(
        List.<Concurrently.Step>of(
            () -> consumeUntil(_ -> recovered.get(), BATCHES_PER_COMMIT),
            () -> {
              try {
                NodeScenarios.killLeader(context, site);
                context.waitUntilReady();
              } finally {
                recovered.set(true);
              }
            }));
    killCount++;
    site = (site + 1) % context.config.sites().size();
  }

  private void consumeUntil(Predicate<ChangeFeed> isFinished, int batchesPerCommit)
      throws IOException, InterruptedException {
    ChangeFeed feed = openFeed();
    List<ChangeBatch> uncommitted = new ArrayList<>();
    long deadlineNanos = System.nanoTime() + NodeFaults.RECOVERY_TIMEOUT.toNanos();
    while (!isFinished.test(feed)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("the feed's watermark stayed at " + feed.getWatermark());
      }
      uncommitted.add(feed.nextBatch());
      if (uncommitted.size() == batchesPerCommit) {
        uncommitted.forEach(check::applyBatch);
        uncommitted.clear();
        committedPosition = feed.getPosition().encode();
      }
    }
  }

  /** Leaves the consumer down until a feed from its position has to skip. */
  private void waitUntilTrimmed() throws IOException, InterruptedException {
    context.log.printProgress("Waiting until the logs are trimmed past the consumer");
    long deadlineNanos = System.nanoTime() + NodeFaults.RECOVERY_TIMEOUT.toNanos();
    while (!openFeed().nextBatch().hasSkipped()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("the logs were not trimmed past the consumer; raise --rate");
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private void compareWithStore() throws IOException, InterruptedException {
    Instant now = Instant.now();
    consumeUntil(feed -> feed.getWatermark().isAfter(now), 1);
    context.addViolations(check.findViolations(SiteRecords.scanSite(getClient())));
    context.addCount("feed_events", check.getEventCount());
    context.addCount("streamed_feed_events", check.getStreamedEventCount());
    context.addCount("feed_skips", check.getSkipCount());
    context.addCount("consumer_kills", killCount);
    if (check.getStreamedEventCount() == 0 || check.getSkipCount() == 0) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "the feed had %d events outside snapshots and %d skips; expected some of each",
              check.getStreamedEventCount(),
              check.getSkipCount()));
    }
  }

  private ChangeFeed openFeed() {
    return ChangeFeed.open(getClient(), FeedPosition.parse(committedPosition));
  }

  private LinealClient getClient() {
    return context.endpoints.getClient(site);
  }
}

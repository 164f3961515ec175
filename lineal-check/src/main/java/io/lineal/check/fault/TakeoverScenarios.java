package io.lineal.check.fault;

import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Fault;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.admin.ReplicaCommand.DrainSite;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The scenarios of {@code site takeover} (P26). The lost site masters all loaded records. */
final class TakeoverScenarios {
  /**
   * A takeover is refused while a survivor has recently received a message from the site. This
   * exceeds that time.
   */
  static final Duration SILENCE_DURATION = Duration.ofSeconds(5);

  static final Duration TRAFFIC_DURATION = Duration.ofSeconds(8);
  private static final int SAMPLE_RECORD_COUNT = 2000;
  private static final int LAG_SAMPLE_COUNT = 100;

  private final CheckContext context;
  private final SiteConfig site;
  private final SiteTakeover takeover;
  private final List<Integer> survivors;
  private final BulkRecords records;
  private final Instant lossTime;

  /** Draws a site that orders the inserts of a partition. */
  private TakeoverScenarios(CheckContext context) throws IOException {
    this.context = context;
    List<SiteConfig> sites = context.config.sites();
    site = sites.get(context.random.nextInt(context.config.partitionCount()) % sites.size());
    takeover = new SiteTakeover(context, site);
    survivors = context.wan.listOtherSites(site.id());
    records = BulkRecords.load(context, site.id());
    context.addFinalCheck(() -> records.checkAllPresent(drawSurvivorClient()));
    lossTime = Instant.now();
  }

  static void takeOverDeadSite(CheckContext context) throws IOException, InterruptedException {
    TakeoverScenarios scenario = new TakeoverScenarios(context);
    scenario.killSite();
    scenario.takeOverWithoutRejoin();
  }

  static void takeOverCutOffSite(CheckContext context) throws IOException, InterruptedException {
    new TakeoverScenarios(context).cutOffAndReturn();
  }

  static void interruptTakeover(CheckContext context) throws IOException, InterruptedException {
    TakeoverScenarios scenario = new TakeoverScenarios(context);
    scenario.killSite();
    scenario.takeOverDuringKills();
    scenario.restartAndRejoin();
  }

  static void takeOverDuringMoves(CheckContext context) throws IOException, InterruptedException {
    new TakeoverScenarios(context).loseSiteDuringDrain();
  }

  static void takeOverWithLaggingSite(CheckContext context)
      throws IOException, InterruptedException {
    new TakeoverScenarios(context).loseSiteDuringCut();
  }

  private void cutOffAndReturn() throws IOException, InterruptedException {
    int hearingSite = context.drawElement(survivors);
    context.wan.cutOneWay(
        site.id(),
        survivors.stream().filter(survivor -> survivor != hearingSite).toList(),
        () -> {
          Thread.sleep(SILENCE_DURATION);
          takeover.expectRefusal(List.of(site.name()), "hear");
        });
    context.waitUntilReady();
    Instant cutTime = Instant.now();
    context.wan.cutSite(
        site.id(),
        () -> {
          Thread.sleep(SILENCE_DURATION);
          takeover.expectRefusal(
              survivors.stream().map(id -> context.config.getSite(id).name()).toList(), "majority");
          takeover.takeOverSite(cutTime);
          writeSample();
          Thread.sleep(TRAFFIC_DURATION);
        });
    takeover.expectRetirement();
    takeover.rejoinEmpty();
  }

  /**
   * Kills one partition's leader at every surviving site, because any of them may be the successor.
   */
  private void takeOverDuringKills() throws IOException, InterruptedException {
    int partition = context.random.nextInt(context.config.partitionCount());
    List<Concurrently.Step> steps = new ArrayList<>();
    steps.add(() -> takeover.takeOverSite(lossTime));
    for (int survivor : survivors) {
      Duration delay = context.drawDuration(0, context.random.nextBoolean() ? 1500 : 13_000);
      NodeConfig leader = context.findLeader(survivor, partition);
      steps.add(
          () -> {
            Thread.sleep(delay);
            context.nodes.killNode(leader, context.getFailoverDuration());
          });
    }
    Concurrently.runSteps(steps);
    writeSample();
    Thread.sleep(TRAFFIC_DURATION);
  }

  /**
   * Kills the site while its drain moves records, so that each survivor has received a different
   * part of the moves.
   */
  private void loseSiteDuringDrain() throws IOException, InterruptedException {
    Admin admin = context.endpoints.getClient(site.id()).getAdmin();
    context.log.recordFault(
        Fault.Kind.DRAIN_SITE,
        site,
        () -> {
          for (int node : admin.getNodeIds()) {
            var _ = admin.runCommandAsync(node, new DrainSite()).join();
          }
          killSite();
        });
    takeOverWithoutRejoin();
  }

  /** The next site is the successor, and it lacks writes that the other survivors have. */
  private void loseSiteDuringCut() throws IOException, InterruptedException {
    int laggingSite = (site.id() + 1) % context.config.sites().size();
    context.wan.cutSite(
        laggingSite,
        () -> {
          for (int round = 0; round < LAG_SAMPLE_COUNT; round++) {
            records.writeSample(context.endpoints.getClient(site.id()), SAMPLE_RECORD_COUNT);
          }
          takeover.killSite();
          Thread.sleep(SILENCE_DURATION);
          context.nodes.restartProxy();
        });
    takeOverWithoutRejoin();
  }

  private void killSite() throws IOException, InterruptedException {
    WanScenarios.cutSiteInStages(context, site.id(), takeover::killSite);
    Thread.sleep(SILENCE_DURATION);
  }

  private void takeOverWithoutRejoin() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    takeover.takeOverSite(lossTime);
    writeSample();
    context.addCount(
        "millis_until_sampled_records_were_written",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    takeover.abandonSite();
    context.addCount(
        "millis_until_all_records_were_rewritten",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    Thread.sleep(TRAFFIC_DURATION);
  }

  private void writeSample() throws IOException {
    records.writeSample(drawSurvivorClient(), SAMPLE_RECORD_COUNT);
  }

  private void restartAndRejoin() throws IOException, InterruptedException {
    for (NodeConfig node : takeover.listNodes()) {
      context.cluster.startNode(node.name());
    }
    takeover.expectRetirement();
    takeover.rejoinEmpty();
  }

  private LinealClient drawSurvivorClient() {
    return context.endpoints.getClient(context.drawElement(survivors));
  }
}

package io.lineal.check.fault;

import io.lineal.admin.SiteAdmin;
import io.lineal.admin.SiteReport;
import io.lineal.admin.TakeoverAdmin;
import io.lineal.admin.TakeoverReport;
import io.lineal.check.history.LostRange;
import io.lineal.check.load.Recorder;
import io.lineal.cluster.fault.Fault;
import io.lineal.cluster.fault.NodeFaults;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.core.TakeoverCondition;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The operator's steps around the takeover of {@code site}. */
record SiteTakeover(CheckContext context, SiteConfig site) {
  /**
   * The reported range of lost writes may start this long before the loss. An earlier start would
   * exempt too many calls from the checks.
   */
  private static final Duration MAX_RANGE_LEAD = Duration.ofSeconds(5);

  private static final Duration RETIRED_DURATION = Duration.ofSeconds(3);
  private static final int MIN_REWRITES_PER_SECOND = 5000;

  List<NodeConfig> listNodes() {
    return context.nodes.listNodes(site.id());
  }

  void killSite() throws IOException, InterruptedException {
    context.log.recordFault(Fault.Kind.LOSE_SITE, site, () -> context.nodes.sendKill(listNodes()));
  }

  /** {@code lossTime} is no later than the first cut of the site's links. */
  void takeOverSite(Instant lossTime) throws IOException, InterruptedException {
    context.log.recordFault(
        Fault.Kind.TAKE_OVER_SITE,
        site,
        () -> {
          for (TakeoverReport report : runCommand(List.of(site.name()))) {
            recordLostRange(report, lossTime);
          }
        });
  }

  /** Fails the run unless a takeover of {@code names} is refused with {@code expectedReason}. */
  void expectRefusal(List<String> names, String expectedReason)
      throws IOException, InterruptedException {
    context.log.recordFault(
        Fault.Kind.REFUSED_TAKEOVER,
        String.join(", ", names),
        Fault.ALL_SITES,
        () -> {
          try {
            var _ = runCommand(names);
          } catch (IOException refusal) {
            if (String.valueOf(refusal.getMessage()).contains(expectedReason)) {
              return;
            }
            throw refusal;
          }
          throw new IOException(
              "the takeover of %s succeeded; expected a refusal with '%s'"
                  .formatted(names, expectedReason));
        });
  }

  /** Ends the site's traffic, and waits until its successors have rewritten all its records. */
  void abandonSite() throws IOException {
    context.endpoints.removeSite(site.id());
    SiteAdmin admin =
        new SiteAdmin(context.endpoints.getClient(context.endpoints.listSiteIds().getFirst()));
    context.waitForEvent(
        "the end of the takeover of " + site.name(),
        NodeFaults.RECOVERY_TIMEOUT.plusSeconds(context.recordCount / MIN_REWRITES_PER_SECOND),
        () ->
            admin.fetchReport().partitions().stream()
                    .flatMap(partition -> partition.takeovers().stream())
                    .filter(report -> report.step() == TakeoverCondition.Step.FINISHED)
                    .count()
                == context.config.partitionCount());
  }

  /** The site's old nodes must run, and reach the other sites. */
  void expectRetirement() throws IOException, InterruptedException {
    SiteAdmin admin = new SiteAdmin(context.endpoints.getClient(site.id()));
    context.waitForEvent(
        site.name() + " to retire",
        () ->
            admin.fetchReport().partitions().stream()
                .allMatch(partition -> partition.state() == SiteReport.State.RETIRED));
    Thread.sleep(Duration.ofSeconds(1)); // The report does not cover the standbys.
    context.log.recordFault(Fault.Kind.RETIRED_SITE, site, () -> Thread.sleep(RETIRED_DURATION));
  }

  void rejoinEmpty() throws IOException, InterruptedException {
    context.nodes.wipeNodes(Fault.Kind.WIPE, site.id(), listNodes());
    SiteScenarios.rebuild(context, site, listNodes());
    context.waitUntilReady();
  }

  private List<TakeoverReport> runCommand(List<String> names) throws IOException {
    return new TakeoverAdmin(
            context.config, context.endpoints::connectSite, NodeFaults.RECOVERY_TIMEOUT, _ -> {})
        .takeOver(
            names,
            /* areSitesStopped= */ listNodes().stream()
                .map(NodeConfig::name)
                .noneMatch(context.cluster::isRunning));
  }

  private void recordLostRange(TakeoverReport report, Instant lossTime) throws IOException {
    Recorder recorder = context.recorder;
    Instant afterTime = Instant.ofEpochMilli(report.lastCommitMillis());
    long afterNanos =
        recorder.getElapsedNanos() - Duration.between(afterTime, Instant.now()).toNanos();
    recorder.addLostRange(
        new LostRange(site.id(), report.partition(), context.config.partitionCount(), afterNanos));
    if (afterTime.isBefore(lossTime.minus(MAX_RANGE_LEAD))) {
      throw new IOException(
          "the takeover reports %s, but the site shipped its writes until %s"
              .formatted(report, lossTime));
    }
  }
}

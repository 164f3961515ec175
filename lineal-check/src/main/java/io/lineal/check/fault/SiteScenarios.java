package io.lineal.check.fault;

import io.lineal.admin.SiteAdmin;
import io.lineal.admin.SiteReport;
import io.lineal.cluster.fault.Fault;
import io.lineal.cluster.fault.NodeFaults;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** One round of each scenario of the {@code site} commands. */
final class SiteScenarios {
  /** Several times as long as it takes the other sites to refuse requests for an absent one. */
  private static final Duration SWITCH_OFF_DURATION = Duration.ofSeconds(10);

  private SiteScenarios() {}

  /** Site 0 is the insert site of partition 0, so every drain of it moves an insert record. */
  static void drainSite(CheckContext context) throws IOException, InterruptedException {
    SiteConfig site = context.config.sites().getFirst();
    SiteAdmin admin = createAdmin(context, site);
    List<NodeConfig> nodes = context.nodes.listNodes(site.id());
    context.log.recordFault(Fault.Kind.DRAIN_SITE, site, admin::drainSite);
    context.log.recordFault(
        Fault.Kind.SWITCH_OFF_SITE,
        site,
        () -> {
          context.nodes.sendKill(nodes);
          Thread.sleep(SWITCH_OFF_DURATION);
        });
    context.nodes.startNodes(nodes);
    admin.undrainSite();
  }

  static void rebuildSite(CheckContext context) throws IOException, InterruptedException {
    SiteConfig site = context.config.sites().getFirst();
    WanScenarios.destroySite(context, site.id());
    rebuild(context, site, context.nodes.listNodes(site.id()));
  }

  static void rebuildStorage(CheckContext context) throws IOException, InterruptedException {
    SiteConfig site = context.config.sites().getFirst();
    Thread.sleep(WanScenarios.TRIM_DURATION);
    // The cut ensures that some acknowledged writes exist only in this site's queue.
    context.wan.cutOneWay(
        site.id(),
        context.wan.listOtherSites(site.id()),
        () -> {
          Thread.sleep(context.drawDuration(500, 1400));
          context.nodes.wipeNodes(Fault.Kind.WIPE, site.id(), site.storageNodes());
          context.nodes.restartProxy();
        });
    rebuild(context, site, site.storageNodes());
  }

  static void rebuild(CheckContext context, SiteConfig site, List<? extends NodeConfig> emptyNodes)
      throws IOException, InterruptedException {
    SiteAdmin admin = createAdmin(context, site);
    for (NodeConfig node : emptyNodes) {
      context.cluster.startNode(node.name());
    }
    context.waitForEvent(
        site.name() + " to report its loss",
        () -> admin.fetchReport().hasPartitionIn(SiteReport.State.LOST));
    context.log.recordFault(Fault.Kind.REBUILD_SITE, site, admin::rebuildSite);
  }

  private static SiteAdmin createAdmin(CheckContext context, SiteConfig site) {
    return new SiteAdmin(
        context.endpoints.getClient(site.id()), NodeFaults.RECOVERY_TIMEOUT, _ -> {});
  }
}

package io.lineal.check.fault;

import io.lineal.admin.PrefixAdmin;
import io.lineal.check.history.KeyClass;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Fault;
import io.lineal.cluster.fault.NodeFaults;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * P28: each site inserts under a prefix of its own during outages, and all sites race for the keys
 * of a prefix whose site keeps changing.
 */
final class PrefixScenario {
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(6);

  private final CheckContext context;
  private final PrefixAdmin admin;
  private final String sharedPrefix;

  private PrefixScenario(CheckContext context) {
    this.context = context;
    admin =
        new PrefixAdmin(
            context.endpoints.getClient(context.drawSite()), NodeFaults.RECOVERY_TIMEOUT);
    sharedPrefix = KeyClass.INSERT.createKey(context.runId, "");
  }

  static void runRound(CheckContext context) throws IOException, InterruptedException {
    PrefixScenario scenario = new PrefixScenario(context);
    for (SiteConfig site : context.config.sites()) {
      scenario.setPrefix(context.workload.getTokenPrefix(site.id()), site);
    }
    context.workload.startPrefixInserts();
    scenario.moveSharedPrefix();
    Thread.sleep(
        Limits.DEFAULT_TIMEOUT); // The cut must not fail a call that the change has delayed.
    // The inserts of a site that is cut off show that they need no WAN round trip.
    context.wan.cutSite(context.drawSite(), () -> Thread.sleep(OUTAGE_DURATION));
    context.waitUntilReady();
    // Without a prefix, site 0 would order all inserts of partition 0.
    context.nodes.killSite(0, OUTAGE_DURATION);
    context.waitUntilReady();
    scenario.killLeadersDuringChange();
  }

  private void moveSharedPrefix() throws IOException, InterruptedException {
    for (SiteConfig site : context.config.sites().reversed()) {
      setPrefix(sharedPrefix, site);
    }
    context.log.recordFault(
        Fault.Kind.CHANGE_PREFIX,
        sharedPrefix,
        Fault.ALL_SITES,
        () -> admin.removePrefix(sharedPrefix));
  }

  private void killLeadersDuringChange() throws IOException, InterruptedException {
    SiteConfig oldSite = context.drawElement(context.config.sites());
    SiteConfig newSite =
        context.config.getSite(context.drawElement(context.wan.listOtherSites(oldSite.id())));
    setPrefix(sharedPrefix, oldSite);
    Concurrently.runSteps(
        List.<Concurrently.Step>of(
            () -> setPrefix(sharedPrefix, newSite), planKill(oldSite), planKill(newSite)));
  }

  private Concurrently.Step planKill(SiteConfig site) throws IOException {
    NodeConfig leader = context.drawLeader(site.id());
    Duration delay = context.drawDuration(0, 400);
    return () -> {
      Thread.sleep(delay);
      context.nodes.killNode(leader, context.getFailoverDuration());
    };
  }

  private void setPrefix(String prefix, SiteConfig site) throws IOException, InterruptedException {
    context.log.recordFault(
        Fault.Kind.CHANGE_PREFIX,
        prefix + " to " + site.name(),
        Fault.ALL_SITES,
        () -> admin.setPrefix(prefix, site.name()));
  }
}

package io.lineal.check.fault;

import io.lineal.admin.SiteMembershipAdmin;
import io.lineal.cluster.fault.Fault;
import io.lineal.cluster.fault.NodeFaults;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.time.Duration;

/**
 * The scenarios of {@code site add} and {@code site remove}, during which no request may fail
 * (P27).
 */
final class SiteSetScenarios {
  private static final String NEW_SITE_NAME = "sa-east";
  private static final Duration TRAFFIC_DURATION = Duration.ofSeconds(15);

  private SiteSetScenarios() {}

  static void addAndRemoveSite(CheckContext context) throws IOException, InterruptedException {
    removeSite(context, addSite(context));
  }

  /**
   * Site 0 has named the cluster, orders the inserts of partition 0, and masters the loaded
   * records.
   */
  static void replaceFirstSite(CheckContext context) throws IOException, InterruptedException {
    var _ = addSite(context);
    removeSite(context, context.config.sites().getFirst());
  }

  private static SiteConfig addSite(CheckContext context) throws IOException, InterruptedException {
    BulkRecords records = BulkRecords.load(context, context.config.sites().getFirst().id());
    context.addFinalCheck(
        () ->
            records.checkAllPresent(
                context.endpoints.getClient(context.endpoints.listSiteIds().getLast())));
    SiteConfig site = context.cluster.createSite(NEW_SITE_NAME);
    context.monitor.addSite(site);
    context.log.recordFault(
        Fault.Kind.ADD_SITE,
        site.name(),
        Fault.ALL_SITES,
        () -> createAdmin(context).addSite(site.name()));
    context.workload.addSite(site);
    Thread.sleep(TRAFFIC_DURATION);
    return site;
  }

  private static void removeSite(CheckContext context, SiteConfig site)
      throws IOException, InterruptedException {
    context.endpoints.removeSite(site.id());
    context.log.recordFault(
        Fault.Kind.REMOVE_SITE, site, () -> createAdmin(context).removeSite(site.name()));
    context.cluster.deleteSite(site.name());
    context.waitUntilReady();
  }

  private static SiteMembershipAdmin createAdmin(CheckContext context) {
    return new SiteMembershipAdmin(
        context.cluster.getConfig(),
        context.endpoints::connectSite,
        NodeFaults.RECOVERY_TIMEOUT,
        _ -> {});
  }
}

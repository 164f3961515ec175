package io.lineal.simulator;

import io.lineal.core.format.LogEntry;

/** Decides whether the cluster must survive the loss of a site, or of its storage disks. */
final class SiteLossRules {
  private final Cluster cluster;

  SiteLossRules(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Only one site at a time can be rebuilt, and none before the cluster has formed. */
  boolean canLoseSite(int site) {
    int lostSite = cluster.operator.getLostSite();
    if (!cluster.getActiveSites().contains(site)
        || !cluster.takeoverOperator.isFinalized()
        || !cluster.takeoverOperator.isDurable()) {
      return false;
    }
    return lostSite == site
        || (lostSite == Operator.NO_SITE
            && cluster.timelines.getOwnMember(site).isAdmitted()
            && cluster.siteChanger.hasRemainingSiteBesides(site)
            && cluster.getActiveSites().stream()
                .allMatch(
                    each ->
                        each >= cluster.configuration.getSiteCount()
                            || !cluster.timelines.getOwnMember(each).isNew()));
  }

  /** Returns true if some other site can replay the log, whichever of its replicas leads. */
  boolean isLogExportable(int site) {
    long firstSequence =
        LogEntry.parse(cluster.getLog(site).getRetainedEntries().getFirst()).required().get(site);
    long sequence =
        Math.max(
            firstSequence, cluster.timelines.getMembership(site).getMember(site).getBaseSequence());
    return cluster.getActiveSites().stream()
        .filter(other -> other != site && cluster.siteChanger.isRemaining(other))
        .anyMatch(
            other ->
                cluster.getNodes(other).stream()
                    .allMatch(node -> node.getCheckpoint().cursor().covers(site, sequence)));
  }
}

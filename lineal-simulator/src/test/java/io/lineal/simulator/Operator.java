package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.Violation.require;

import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition.State;
import io.lineal.core.format.Member;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;

/** Repeats its orders to the sites, as the {@code site} commands do, and checks their reports. */
final class Operator {
  static final int NO_SITE = -1;

  private static final long INTERVAL = 300 * MILLISECOND;

  private final Cluster cluster;
  private final Environment environment;
  private final int[] drainOrderCounts;
  private int lostSite = NO_SITE;
  private boolean started;

  Operator(Cluster cluster) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.drainOrderCounts = new int[Limits.MAX_SITE_COUNT];
  }

  /** Drains {@code site} until the returned action runs. */
  Runnable drain(int site) {
    drainOrderCounts[site]++;
    startOperation();
    return () -> drainOrderCounts[site]--;
  }

  /** Rebuilds {@code site}, if it needs that in order to serve again. */
  void rebuild(int site) {
    lostSite = site;
    startOperation();
  }

  /** Returns the site that has lost its data and does not serve yet, or {@link #NO_SITE}. */
  int getLostSite() {
    return lostSite;
  }

  boolean isDrained(int site) {
    return cluster.getNodes(site).stream()
        .anyMatch(node -> isCurrentLeader(node) && getState(node) == State.DRAINED);
  }

  /** Returns true if every site serves, and knows that no site is drained. */
  boolean isIdle() {
    return lostSite == NO_SITE
        && cluster.siteChanger.isIdle()
        && cluster.takeoverOperator.isIdle()
        && cluster.getActiveSites().stream()
            .boxed()
            .flatMap(site -> cluster.timelines.getMembership(site).members().stream())
            .filter(Member::isActive)
            .allMatch(member -> member.isServing() && !member.isDrainOrdered());
  }

  private void startOperation() {
    if (!started) {
      started = true;
      environment.loop.schedule(0, this::sendOrders);
    }
  }

  private void sendOrders() {
    environment.loop.schedule(INTERVAL, this::sendOrders);
    if (lostSite != NO_SITE
        && (hasRecovered(lostSite) || !cluster.getActiveSites().contains(lostSite))) {
      lostSite = NO_SITE;
    }
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      checkDrain(site);
      SiteCommand drain =
          drainOrderCounts[site] > 0 ? new SiteCommand.Drain() : new SiteCommand.Undrain();
      SiteCommand command = site == lostSite ? new SiteCommand.Rebuild() : drain;
      cluster.getNodes(site).forEach(node -> node.run(replica -> replica.handleCommand(command)));
    }
  }

  private boolean hasRecovered(int site) {
    Member member = cluster.timelines.getMembership(site).getMember(site);
    return member.isServing()
        && cluster.getNodes(site).stream()
            .anyMatch(node -> isCurrentLeader(node) && node.getStatus().readable());
  }

  /** M6: a site that reports the end of its drain masters nothing. */
  private void checkDrain(int site) {
    if (!isDrained(site) || cluster.takeoverOperator.getLostSites().contains(site)) {
      return;
    }
    environment.count(Coverage.DRAINED);
    for (Key key : cluster.timelines.getKeys()) {
      Version latest = cluster.timelines.getLatest(key);
      require(
          cluster.timelines.isAbsent(key)
              || cluster
                      .timelines
                      .getMembership(site)
                      .getSuccession()
                      .resolveMaster(latest.masterSite())
                  != site,
          "drained site masters a key",
          "%s is at %s",
          key,
          latest);
    }
  }

  private boolean isCurrentLeader(Node node) {
    ReplicaStatus status = node.getStatus();
    return node.isLeader() && status.position() == cluster.getLog(node.site).getLastPosition();
  }

  private static State getState(Node node) {
    return node.getStatus().siteCondition().state();
  }
}

package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;

import io.lineal.core.SiteCommand;
import io.lineal.core.format.Member;
import io.lineal.core.format.SiteSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Adds and removes sites, with repeated orders as {@code site add} and {@code site remove} send.
 */
final class SiteChanger {
  private static final long INTERVAL = 300 * MILLISECOND;

  private final Cluster cluster;
  private final Environment environment;
  private SiteSet joiningSites = SiteSet.EMPTY;
  private SiteSet leavingSites = SiteSet.EMPTY;

  SiteChanger(Cluster cluster) {
    this.cluster = cluster;
    this.environment = cluster.environment;
  }

  boolean isIdle() {
    return joiningSites.isEmpty() && leavingSites.isEmpty();
  }

  /** Returns true if {@code site} serves, and is neither lost nor to be removed. */
  boolean isRemaining(int site) {
    return !leavingSites.contains(site)
        && cluster.operator.getLostSite() != site
        && cluster.timelines.getOwnMember(site).isServing();
  }

  boolean isLeaving(int site) {
    return leavingSites.contains(site);
  }

  boolean hasRemainingSiteBesides(int site) {
    return cluster.getActiveSites().without(site).stream().anyMatch(this::isRemaining);
  }

  /** Changes may overlap, and a configuration may still list former sites, or a future one. */
  void startRandomChange() {
    int site = cluster.drawSite();
    if (environment.random.nextBoolean()
        && cluster.takeoverOperator.isFinalized()
        && hasRemainingSiteBesides(site)) {
      removeSite(site);
    } else if (isRemaining(site)) {
      cluster.setSurplusSites(
          SiteSet.ofFirst(
              environment.drawElement(
                  List.of(0, cluster.getSiteCount(), cluster.getSiteCount() + 2))));
      var _ = addSite(environment.drawElement(List.of(1, 2, 2, 3)));
    }
  }

  /** Starts a new site, and returns its ID. */
  int addSite(int replicaCount) {
    SiteSet otherSites = cluster.getActiveSites();
    int site = cluster.addSite(replicaCount);
    environment.trace("site %d is added", site);
    cluster.timelines.membershipChecker.recordAddition(site, otherSites);
    joiningSites = joiningSites.with(site);
    orderAddition(site);
    return site;
  }

  void removeSite(int site) {
    if (!leavingSites.contains(site)) {
      environment.trace("site %d is to be removed", site);
      leavingSites = leavingSites.with(site);
      var _ = cluster.operator.drain(site);
      orderRemoval(site);
    }
  }

  private void orderAddition(int site) {
    if (isLoggedEverywhere(site, member -> !member.isNew())) {
      environment.count(
          cluster.timelines.getOwnMember(site).isActive()
              ? Coverage.SITE_ADDED
              : Coverage.ADDITION_ABORTED);
      joiningSites = joiningSites.without(site);
    } else {
      cluster
          .selectLeader(cluster.drawSite())
          .run(replica -> replica.handleCommand(new SiteCommand.Add(site)));
      environment.loop.schedule(INTERVAL, () -> orderAddition(site));
    }
  }

  /** A removed site is usually switched off at once, and otherwise keeps running. */
  private void orderRemoval(int site) {
    if (isLoggedEverywhere(site, member -> member.phase() == Member.Phase.REMOVED)) {
      environment.trace("site %d is removed", site);
      environment.count(site == 0 ? Coverage.SITE_ZERO_REMOVED : Coverage.SITE_REMOVED);
      leavingSites = leavingSites.without(site);
      cluster.setActive(site, false);
      if (!environment.drawFault(0.2)) {
        var _ = cluster.network.isolateSite(site);
      }
    } else {
      cluster.selectLeader(site).run(replica -> replica.handleCommand(new SiteCommand.Remove()));
      environment.loop.schedule(INTERVAL, () -> orderRemoval(site));
    }
  }

  private boolean isLoggedEverywhere(int site, Predicate<Member> condition) {
    return cluster.getActiveSites().stream()
        .allMatch(other -> condition.test(cluster.timelines.getMembership(other).getMember(site)));
  }
}

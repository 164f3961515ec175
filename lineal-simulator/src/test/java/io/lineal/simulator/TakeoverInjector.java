package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.core.format.SiteSet;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Loses sites, has them taken over, and aims operations and faults at the steps of that. */
final class TakeoverInjector {
  private static final long POLL_INTERVAL = 20 * MILLISECOND;
  private static final long MAX_STEP_WAIT = 40 * SECOND;

  private final Cluster cluster;
  private final Environment environment;
  private final TakeoverOperator operator;
  private final FaultInjector faults;
  private final Workload workload;

  /** The lost sites that never return. */
  private SiteSet absentSites = SiteSet.EMPTY;

  TakeoverInjector(Cluster cluster, FaultInjector faults, Workload workload) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.operator = cluster.takeoverOperator;
    this.faults = faults;
    this.workload = workload;
  }

  /** Does nothing while an earlier takeover has not finished. */
  void startRandomLoss() {
    int rebuildingSite = cluster.operator.getLostSite();
    int site = rebuildingSite == Operator.NO_SITE ? cluster.drawSite() : rebuildingSite;
    if (!operator.isIdle()
        || cluster.getActiveSites().size() < 2
        || cluster.siteChanger.isLeaving(site)) {
      return;
    }
    int proposer = drawOtherSite(SiteSet.EMPTY.with(site));
    startUnevenLag(site);
    faults.scheduleFault(
        environment.drawDuration(100 * MILLISECOND, 2 * SECOND),
        () -> {
          if (operator.isIdle() && !cluster.siteChanger.isLeaving(site)) {
            loseSite(site, proposer);
          }
        });
  }

  /**
   * The survivors get different parts of the stream, and record copies that are ahead of it (S6).
   */
  private void startUnevenLag(int site) {
    workload.moveKeysTo(site);
    workload.scheduleOperations(environment.drawElement(List.of(5, 80)), 2 * SECOND);
    workload.scheduleOperationsAt(site, 40, 2 * SECOND);
    workload.scheduleInserts(3, 2 * SECOND);
    double probability = environment.drawElement(List.of(0.0, 0.6, 1.0));
    long delayNanos = environment.drawDuration(MILLISECOND, SECOND);
    for (int other : cluster.getActiveSites().without(site).toList()) {
      if (environment.drawBoolean(probability)) {
        environment.loop.schedule(
            delayNanos, () -> cluster.network.stallStreams(site, other, 3 * SECOND));
      }
    }
  }

  private void loseSite(int site, int proposer) {
    SiteSet lostSites = SiteSet.EMPTY.with(site);
    boolean mayLoseMore =
        cluster.siteChanger.isIdle()
            && cluster.getActiveSites().size() > 2
            && cluster.getActiveSites().stream().allMatch(cluster.siteChanger::isRemaining);
    int variant = mayLoseMore ? environment.random.nextInt(5) : 0;
    switch (variant) {
      case 0 -> cutOffAndTakeOver(lostSites, proposer);
      case 1 -> destroyAndTakeOver(site);
      case 2 ->
          cutOffAndTakeOver(lostSites.with(drawOtherSite(lostSites.with(proposer))), proposer);
      case 3 -> swapSides(site, proposer);
      default -> loseSecondSite(site, proposer);
    }
    faults.crashRandomNodes(environment.drawElement(List.of(2 * SECOND, 5 * SECOND, 16 * SECOND)));
    runWhen(() -> cluster.timelines.takeoverChecker.isTakenOver(site), () -> handleTakeover(site));
  }

  /** Both sides of the cut are ordered to take the other one over, and both have clients. */
  private void cutOffAndTakeOver(SiteSet sites, int proposer) {
    long durationNanos = environment.random.nextLong(3 * SECOND, 60 * SECOND);
    int site = environment.drawElement(sites.toList());
    SiteSet otherSites = cluster.getActiveSites().filter(other -> !sites.contains(other));
    faults.scheduleHeal(durationNanos, cutOff(sites));
    faults.scheduleHeal(durationNanos, operator.orderTakeover(proposer, sites));
    if (sites.size() <= otherSites.size() && cluster.siteChanger.isIdle()) {
      faults.scheduleHeal(durationNanos, operator.orderTakeover(site, otherSites));
    }
    workload.scheduleOperationsAt(site, 60, durationNanos);
    faults.scheduleFault(
        durationNanos - SECOND, () -> workload.scheduleOperationsAt(site, 30, 2 * SECOND));
  }

  private void destroyAndTakeOver(int site) {
    SiteSet sites = SiteSet.EMPTY.with(site);
    faults.wipeSite(site);
    Runnable withdraw = operator.orderTakeover(drawOtherSite(sites), sites);
    pollUntil(() -> operator.getLostSites().contains(site), Long.MAX_VALUE, withdraw);
  }

  /** K1: the proposer is cut off about when it fences, and the other site returns to propose. */
  private void swapSides(int site, int proposer) {
    Runnable heal = cutOff(SiteSet.EMPTY.with(site));
    faults.scheduleHeal(10 * SECOND, heal);
    faults.scheduleHeal(10 * SECOND, operator.orderTakeover(proposer, SiteSet.EMPTY.with(site)));
    pollUntil(
        () -> !cluster.timelines.getOwnMember(proposer).takeover().proposedSites().isEmpty(),
        environment.loop.getNanos() + 9 * SECOND,
        () ->
            faults.scheduleFault(
                environment.random.nextLong(400 * MILLISECOND),
                () -> {
                  heal.run();
                  cutOffAndTakeOver(SiteSet.EMPTY.with(proposer), site);
                }));
  }

  /** The second site is usually the one that finalizes the takeover, and becomes the successor. */
  private void loseSecondSite(int site, int proposer) {
    SiteSet first = SiteSet.EMPTY.with(site);
    int second =
        environment.drawBoolean(0.7)
            ? cluster.getActiveSites().without(site).toList().getFirst()
            : drawOtherSite(first);
    int nextProposer = drawOtherSite(first.with(second));
    faults.scheduleHeal(MAX_STEP_WAIT + 2 * SECOND, operator.orderTakeover(proposer, first));
    cutOffAndTakeOver(first, proposer);
    runWhen(
        environment.random.nextBoolean()
            ? () -> operator.getLostSites().contains(site)
            : () -> cluster.timelines.takeoverChecker.isTakenOver(site),
        () ->
            faults.scheduleFault(
                environment.drawDuration(MILLISECOND, SECOND),
                () -> {
                  cutOffAndTakeOver(SiteSet.EMPTY.with(second), nextProposer);
                  faults.scheduleHeal(
                      10 * SECOND, operator.orderTakeover(nextProposer, first.with(second)));
                }));
  }

  private void handleTakeover(int site) {
    if (environment.drawBoolean(0.3)) {
      workload.readHighestVersions();
    }
    workload.scheduleOperations(20, 100 * MILLISECOND);
    workload.scheduleOperations(60, SECOND);
    workload.scheduleInserts(3, SECOND);
    for (int faultCount = environment.random.nextInt(3); faultCount > 0; faultCount--) {
      faults.scheduleFault(environment.drawDuration(MILLISECOND, SECOND), faults::injectFault);
    }
    if (environment.random.nextBoolean()) {
      runWhen(() -> mayRejoin(site), () -> rejoinSite(site));
    } else if (operator.getLostSites().contains(site) && environment.random.nextBoolean()) {
      absentSites = absentSites.with(site);
      var _ = cluster.network.isolateSite(site);
    }
  }

  /** Lets the sites that are still lost rejoin, or not, once the faults have ended. */
  void rejoinSomeSites(LivenessChecker liveness) {
    for (int site : operator.getLostSites().toList()) {
      if (!absentSites.contains(site)) {
        liveness.checkRetired(site);
        if (environment.random.nextBoolean()) {
          rejoinSite(site);
          liveness.checkSitesServing();
        }
      }
    }
  }

  private boolean mayRejoin(int site) {
    return operator.getLostSites().contains(site)
        && cluster.operator.getLostSite() == Operator.NO_SITE
        && !absentSites.contains(site)
        && operator.isFinalized()
        && operator.isDurable();
  }

  private void rejoinSite(int site) {
    faults.wipeSite(site);
    operator.rejoinSite(site);
    workload.scheduleOperations(40, 15 * SECOND);
  }

  private Runnable cutOff(SiteSet sites) {
    return cluster.network.cutLinks(
        (source, target) -> sites.contains(source.site) != sites.contains(target.site),
        /* buffersMessages= */ environment.drawBoolean(0.3));
  }

  private int drawOtherSite(SiteSet excludedSites) {
    return environment.drawElement(
        cluster.getActiveSites().filter(site -> !excludedSites.contains(site)).toList());
  }

  private void runWhen(BooleanSupplier condition, Runnable fault) {
    pollUntil(
        () -> !faults.hasEnded() && condition.getAsBoolean(),
        environment.loop.getNanos() + MAX_STEP_WAIT,
        fault);
  }

  private void pollUntil(BooleanSupplier condition, long deadlineNanos, Runnable action) {
    if (condition.getAsBoolean()) {
      action.run();
    } else if (environment.loop.getNanos() < deadlineNanos) {
      environment.loop.schedule(POLL_INTERVAL, () -> pollUntil(condition, deadlineNanos, action));
    }
  }
}

package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.core.SiteCommand;
import io.lineal.protocol.FormatLevel;
import java.util.List;
import java.util.Map;

/** One seed's run: operations under faults, then recovery. */
final class Simulation {
  private static final double SITE_LOSS_PROBABILITY =
      Double.parseDouble(System.getProperty("simulator.siteLossProbability", "0.25"));

  private static final double SITE_CHANGE_PROBABILITY =
      Double.parseDouble(System.getProperty("simulator.siteChangeProbability", "0.25"));

  private static final double PREFIX_PROBABILITY =
      Double.parseDouble(System.getProperty("simulator.prefixProbability", "0.25"));

  private static final double EXPIRY_PROBABILITY =
      Double.parseDouble(System.getProperty("simulator.expiryProbability", "0.3"));
  private static final double TAKEOVER_PROBABILITY =
      Double.parseDouble(System.getProperty("simulator.takeoverProbability", "0.25"));

  private static final double PURGE_PROBABILITY =
      Double.parseDouble(System.getProperty("simulator.purgeProbability", "0.15"));

  /** B11: imports are by reference, and a site is destroyed as the others return to old disks. */
  private static final boolean LOSES_IMPORTS = Boolean.getBoolean("simulator.losesImports");

  /** One in this many seeds starts at the previous format level, and half of those raise it. */
  private static final int PREVIOUS_LEVEL_SEED_PERIOD =
      Integer.getInteger("simulator.previousLevelSeedPeriod", 5);

  /** In one in this many seeds, all other sites read each written key at once. */
  private static final int REMOTE_READ_SEED_PERIOD =
      Integer.getInteger("simulator.remoteReadSeedPeriod", 3);

  /** H6: two seeds in this many have steady replicas. It is coprime to the other periods. */
  private static final int STEADY_SEED_PERIOD = 7;

  /** T7: three seeds in this many have idempotency keys. */
  private static final int KEYED_SEED_PERIOD = Integer.getInteger("simulator.keyedSeedPeriod", 11);

  private final Environment environment;
  private final boolean usesKeys;
  private final boolean purgesTombstones;
  private final boolean raisesFormatLevel;
  private final Cluster cluster;
  private final Workload workload;
  private final FaultInjector faults;
  private final TakeoverInjector takeovers;
  private final LivenessChecker liveness;
  private final FeedConsumer feedConsumer;
  private int targetedFaultBudget;

  Simulation(long seed) {
    environment = new Environment(seed);
    Configuration configuration = Configuration.draw(environment);
    if (LOSES_IMPORTS) {
      configuration = configuration.withImportsByReference();
    }
    purgesTombstones = environment.drawBoolean(LOSES_IMPORTS ? 0.5 : PURGE_PROBABILITY);
    if (purgesTombstones) {
      configuration = configuration.withTombstoneRetention(Configuration.SHORT_TOMBSTONE_RETENTION);
    }
    if (Math.floorMod(seed, PREVIOUS_LEVEL_SEED_PERIOD) == 0) {
      configuration = configuration.withInitialFormatLevel(FormatLevel.PREVIOUS);
    }
    environment.allowsSteadyReplicas |= Math.floorMod(seed, STEADY_SEED_PERIOD) < 2;
    environment.trace("seed %d: %s", seed, configuration);
    cluster = new Cluster(environment, configuration);
    cluster.formatLevelChecker.setRequiresPreviousLevel(
        configuration.initialFormatLevel() == FormatLevel.PREVIOUS);
    raisesFormatLevel = Math.floorMod(seed, 2 * PREVIOUS_LEVEL_SEED_PERIOD) == 0;
    Client client = new Client(cluster);
    if (Math.floorMod(seed, REMOTE_READ_SEED_PERIOD) == 1 % REMOTE_READ_SEED_PERIOD) {
      client.enableProbesOfOtherSites();
    }
    usesKeys = Math.floorMod(seed, KEYED_SEED_PERIOD) < 3;
    workload = new Workload(cluster, client);
    faults = new FaultInjector(cluster);
    takeovers = new TakeoverInjector(cluster, faults, workload);
    liveness = new LivenessChecker(cluster, client);
    feedConsumer = new FeedConsumer(cluster);
  }

  /** Throws a {@link Violation}, or the core's exception, if a property is broken. */
  void run() {
    boolean takesSitesOver =
        cluster.getSiteCount() > 1 && environment.drawBoolean(TAKEOVER_PROBABILITY);
    boolean isLongRun = LOSES_IMPORTS || environment.drawBoolean(0.4);
    long durationNanos =
        environment.drawDuration(3 * SECOND, 8 * SECOND) * (isLongRun ? 8 : 1)
            + (takesSitesOver ? 40 * SECOND : 0)
            + (purgesTombstones ? 90 * SECOND : 0);
    boolean losesSites = environment.drawBoolean(SITE_LOSS_PROBABILITY);
    if (losesSites) {
      scheduleSiteLosses(durationNanos);
    }
    if (LOSES_IMPORTS) {
      scheduleImportLoss(durationNanos);
    }
    if (environment.drawBoolean(0.1)) {
      environment.loop.schedule(
          environment.random.nextLong(durationNanos - 2 * SECOND), this::raceInsertsWithDrain);
    }
    boolean changesSites = environment.drawBoolean(SITE_CHANGE_PROBABILITY);
    if (changesSites) {
      scheduleSiteChanges(durationNanos);
    }
    if (environment.drawBoolean(PREFIX_PROBABILITY)) {
      schedulePrefixChanges(durationNanos);
    }
    if (takesSitesOver) {
      scheduleTakeovers(durationNanos);
    }
    if (environment.drawBoolean(EXPIRY_PROBABILITY)) {
      workload.expiries.enableExpiry(durationNanos);
    }
    if (purgesTombstones) {
      schedulePurgeRaces(durationNanos, losesSites, takesSitesOver);
    }
    if (raisesFormatLevel) {
      environment.loop.schedule(environment.random.nextLong(durationNanos), this::raiseFormatLevel);
    }
    if (usesKeys) {
      workload.keyedWrites.enableKeys(durationNanos);
    }
    runFaultPhase(durationNanos);
    if (!losesSites
        && !LOSES_IMPORTS
        && !takesSitesOver
        && cluster.siteChanger.isIdle()
        && haveSitesJoined()
        && cluster.getActiveSites().size() > 1
        && environment.drawBoolean(0.5)) {
      int site = cluster.drawSite();
      environment.trace("faults end, except that site %d is cut off", site);
      Runnable heal = cluster.network.isolateSite(site);
      faults.repairAll();
      liveness.checkConvergenceWithout(site);
      liveness.checkMasteredKeysAvailable(site);
      heal.run();
    }
    environment.trace("all faults end");
    faults.repairAll();
    liveness.checkSitesServing();
    if (takesSitesOver) {
      liveness.checkConvergence();
      takeovers.rejoinSomeSites(liveness);
    }
    liveness.checkConvergence();
    if (purgesTombstones) {
      feedConsumer.checkContents();
    }
    liveness.checkExpiredRecordsDeleted();
    liveness.checkPrefixesAtHome();
    liveness.checkPrefixesServeAlone();
    if (cluster.getActiveSites().size() > 1 && environment.drawBoolean(0.1)) {
      liveness.checkDrain(cluster.drawSite());
    }
    checkKeysWritable();
    liveness.checkConvergence();
    liveness.checkReplicasHealthy();
    liveness.checkConvergence(); // A client can still write during that wait.
    feedConsumer.checkContents();
    if (environment.drawBoolean(0.1)) {
      liveness.checkPreferredLeaders();
      liveness.checkLogsTrimmed();
    }
    if (purgesTombstones && environment.drawBoolean(0.05)) {
      workload.deleteAllKeys();
      environment.loop.runFor(10 * SECOND);
      liveness.checkTombstonesRemoved();
      liveness.checkConvergence();
      feedConsumer.checkContents();
    }
    if (raisesFormatLevel) {
      checkFormatLevelSpreads();
    }
    cluster.replyChecker.checkAllAnswered();
    environment.count(
        Coverage.UNACKNOWLEDGED_WRITE_COMMITTED, cluster.timelines.countUnacknowledgedCommits());
  }

  Map<Coverage, Long> getCoverage() {
    return environment.getCoverage();
  }

  long getEventCount() {
    return environment.loop.getEventCount();
  }

  /** U3: one site gets the command, during faults. The others must learn the level from it. */
  private void raiseFormatLevel() {
    cluster.formatLevelChecker.setRequiresPreviousLevel(false);
    cluster
        .selectLeader(cluster.drawSite())
        .run(replica -> replica.handleCommand(new SiteCommand.RaiseFormatLevel()));
  }

  /** Repeats the command, as the operator does, if a fault has lost it. */
  private void checkFormatLevelSpreads() {
    if (countRaisedSites() == 0) {
      raiseFormatLevel();
    }
    Violation.require(
        environment.loop.runUntil(
            () -> countRaisedSites() == cluster.getActiveSites().size(), 30 * SECOND),
        "format level does not spread",
        "%d sites have it",
        countRaisedSites());
  }

  private long countRaisedSites() {
    return cluster.getActiveSites().stream()
        .filter(site -> cluster.timelines.getMembership(site).formatLevel() == FormatLevel.CURRENT)
        .count();
  }

  /** F8: a site that has not heard from all others yet serves nothing while one is cut off. */
  private boolean haveSitesJoined() {
    return cluster.getActiveSites().stream()
        .allMatch(site -> cluster.timelines.getMembership(site).getMember(site).isServing());
  }

  /** M4: moves the insert record away from its default site and back, during inserts. */
  private void raceInsertsWithDrain() {
    environment.loop.schedule(
        environment.drawDuration(100 * MILLISECOND, SECOND), cluster.operator.drain(0));
    workload.scheduleInserts(12, 400 * MILLISECOND);
    workload.scheduleInserts(12, 1500 * MILLISECOND);
  }

  /** M9: each change races with inserts under its prefix, and under another that may be nested. */
  private void schedulePrefixChanges(long durationNanos) {
    for (int changeCount = environment.random.nextInt(2, 16); changeCount > 0; changeCount--) {
      String prefix = environment.drawElement(PrefixOperator.PREFIXES);
      long startNanos = environment.random.nextLong(durationNanos - SECOND);
      environment.loop.schedule(
          startNanos,
          () -> {
            workload.scheduleInserts(prefix, 4, 400 * MILLISECOND);
            workload.scheduleInserts(
                environment.drawElement(PrefixOperator.PREFIXES), 1, 400 * MILLISECOND);
          });
      environment.loop.schedule(
          startNanos + 100 * MILLISECOND, () -> cluster.prefixOperator.setRandomHomeSite(prefix));
    }
  }

  /**
   * G3, G6, G8: operations, faults and losses of sites meet the releases, which take little time.
   */
  private void schedulePurgeRaces(long durationNanos, boolean losesSites, boolean takesSitesOver) {
    workload.scheduleShortLives(durationNanos);
    for (int count = environment.random.nextInt(4); count > 0; count--) {
      faults.scheduleFault(
          environment.random.nextLong(SECOND, durationNanos / 2),
          () -> faults.startLongAbsence(environment.random.nextLong(30 * SECOND, 80 * SECOND)));
    }
    cluster.timelines.purgeChecker.setPreparationListener(
        () -> {
          workload.scheduleOperationsOnTombstones(400 * MILLISECOND);
          long delayNanos = environment.random.nextLong(300 * MILLISECOND);
          if (environment.drawFault(0.15)) {
            faults.scheduleFault(delayNanos, faults::injectFault);
          } else if (losesSites && environment.drawFault(0.1)) {
            faults.scheduleFault(delayNanos, () -> faults.destroySite(cluster.drawSite()));
          } else if (takesSitesOver && environment.drawFault(0.1)) {
            faults.scheduleFault(delayNanos, takeovers::startRandomLoss);
          }
        });
  }

  /** B11: the disk images are from before the removal of a site, and before most purges. */
  private void scheduleImportLoss(long durationNanos) {
    long imageNanos = environment.random.nextLong(SECOND, durationNanos / 8);
    long lossNanos = environment.random.nextLong(durationNanos / 2, durationNanos - SECOND);
    faults.scheduleFault(imageNanos, () -> faults.scheduleImportLoss(lossNanos - imageNanos));
    cluster.nodes.forEach(
        node -> faults.scheduleHeal(lossNanos, cluster.getLog(node.site).suspendTrimming()));
    for (int changeCount = environment.random.nextInt(4); changeCount > 0; changeCount--) {
      environment.loop.schedule(
          environment.random.nextLong(imageNanos, durationNanos / 4),
          cluster.siteChanger::startRandomChange);
    }
  }

  private void scheduleTakeovers(long durationNanos) {
    for (int lossCount = environment.random.nextInt(1, 6); lossCount > 0; lossCount--) {
      environment.loop.schedule(
          environment.random.nextLong(SECOND, durationNanos - 10 * SECOND),
          takeovers::startRandomLoss);
    }
  }

  private void scheduleSiteChanges(long durationNanos) {
    for (int changeCount = environment.random.nextInt(1, 6); changeCount > 0; changeCount--) {
      environment.loop.schedule(
          environment.random.nextLong(SECOND, durationNanos - SECOND),
          () -> {
            cluster.siteChanger.startRandomChange();
            workload.scheduleOperations(40, SECOND);
            workload.scheduleInserts(2, SECOND);
          });
    }
  }

  /** Each loss follows a burst of operations, so that it has writes to lose. */
  private void scheduleSiteLosses(long durationNanos) {
    int firstSite = cluster.drawSite();
    for (int lossCount = environment.random.nextInt(1, 6); lossCount > 0; lossCount--) {
      int site = environment.random.nextBoolean() ? firstSite : cluster.drawSite();
      long startNanos = environment.random.nextLong(SECOND, durationNanos - SECOND);
      environment.loop.schedule(
          startNanos - 300 * MILLISECOND, () -> workload.scheduleOperations(60, SECOND));
      environment.loop.schedule(
          startNanos,
          environment.drawBoolean(0.6)
              ? () -> faults.destroySite(site)
              : () -> faults.destroyStorage(site));
    }
  }

  /** In some runs a leader stays disabled, so that its standby has to take the writes. */
  private void checkKeysWritable() {
    int site = cluster.drawSite();
    boolean disablesLeader = cluster.getNodes(site).size() > 1 && environment.drawBoolean(0.3);
    Runnable restore = disablesLeader ? faults.disableNode(cluster.selectLeader(site)) : () -> {};
    liveness.checkKeysWritable();
    restore.run();
  }

  /** Operations and faults come in bursts, because the races are in the first second of a fault. */
  private void runFaultPhase(long durationNanos) {
    environment.setFaultsEnabled(true);
    targetedFaultBudget = environment.drawElement(List.of(0, 5, 20));
    environment.loop.schedule(
        environment.random.nextLong(durationNanos), feedConsumer::schedulePull);
    cluster.setTransitionListener(this::handleTransition);
    workload.scheduleOperations((int) (durationNanos / (200 * MILLISECOND)), durationNanos);
    for (int burstCount = environment.random.nextInt(3, 12); burstCount > 0; burstCount--) {
      environment.loop.schedule(
          environment.random.nextLong(durationNanos - SECOND), this::startBurst);
    }
    environment.loop.runFor(durationNanos);
    environment.setFaultsEnabled(false);
  }

  /** Chains faults: a failover or a copy that one fault caused is often hit by the next. */
  private void handleTransition(Node node) {
    if (targetedFaultBudget > 0 && environment.drawFault(0.25)) {
      targetedFaultBudget--;
      environment.loop.schedule(
          environment.drawDuration(MILLISECOND, 300 * MILLISECOND),
          () -> faults.injectFaultAt(node));
      workload.scheduleOperations(15, 700 * MILLISECOND);
    }
  }

  private void startBurst() {
    long durationNanos = environment.drawDuration(100 * MILLISECOND, SECOND);
    workload.scheduleOperations(environment.drawElement(List.of(10, 40, 100)), durationNanos);
    for (int faultCount = environment.random.nextInt(1, 4); faultCount > 0; faultCount--) {
      environment.loop.schedule(environment.random.nextLong(durationNanos), faults::injectFault);
    }
  }
}

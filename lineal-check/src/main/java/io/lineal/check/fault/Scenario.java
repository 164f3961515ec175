package io.lineal.check.fault;

import io.lineal.check.sandbox.Sandbox.Feature;
import io.lineal.check.verify.HistoryChecker;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A named schedule of faults. A scenario repeats its round until the run's duration has passed. */
public enum Scenario {
  STORAGE_NODE_DEATH("Kills a storage node that leads partitions", NodeScenarios::killLeader),
  CRASH_BEFORE_PUBLICATION(
      "Kills a site's storage nodes while they hold commits that no other site has",
      NodeScenarios::crashBeforePublication),
  SITE_CUT_OFF(
      "Cuts a site off until the logs are trimmed, so that it takes a checkpoint copy",
      WanScenarios::cutSiteUntilTrimmed),
  SHORT_CUT("Cuts a site off for a few seconds", WanScenarios::cutSiteBriefly),
  FROZEN_LEADER(
      "Freezes a leader until it is replaced, then resumes it", NodeScenarios::freezeLeader),
  CLUSTER_KILL("Kills every node of every site at once", NodeScenarios::killCluster),
  EMPTY_DISK(
      "Wipes a queue node, then another; then both storage nodes in turn",
      NodeScenarios::wipeDisks),
  OLD_DISK(
      "Rolls a queue node back, then wipes another; then the same for storage nodes",
      NodeScenarios::rollBackDisks),
  KEY_ROTATION(
      "Kills, freezes, wipes and rolls back nodes while master keys rotate; implies --secure",
      KeyRotationScenario::runRound),
  LINK_DOWN("Cuts one link, and expects replication to go around it", WanScenarios::cutLink),
  INTERRUPTED_COPY(
      "Kills the source of a checkpoint copy, kills its receiver, and cuts its link",
      WanScenarios::interruptCopies),
  ROLLING_RESTART(
      "Restarts every node in turn with SIGTERM; no request may fail",
      NodeScenarios::restartAllNodes),
  UPGRADE(
      "Upgrades from --previous-release, rolls back, upgrades and finalizes; no request may fail (one round)",
      UpgradeScenarios::upgradeCluster),
  INTERRUPTED_UPGRADE(
      "Freezes, kills and wipes nodes and cuts a site, with mixed builds and while finalizing (one round)",
      UpgradeScenarios::interruptUpgrade),
  ALTERED_RECORD(
      "Alters one of a million records on disk; verify must find and repair it (one round)",
      AlteredRecordScenario::runRound),
  EXPIRY(
      "Lets records expire during failovers, a cut and a restart of all nodes (one round)",
      ExpiryScenario::runRound),
  ALIASES(
      "Claims, moves and reads aliases during failovers, a cut and a restart of all nodes (one round)",
      AliasScenario::failNodes),
  ALIAS_TAKEOVER(
      "Takes a site over during claims of aliases; verify must repair the lost ones (one round)",
      AliasScenario::takeOverSite),
  IDEMPOTENCY(
      "Repeats keyed writes at all sites through moves, failovers, a cut and a restart of all nodes (one round)",
      IdempotencyScenario::failNodes),
  IDEMPOTENCY_TAKEOVER(
      "Repeats keyed writes at all sites through the takeover of one (one round)",
      IdempotencyScenario::takeOverSite),
  PURGE_RECREATE(
      "Creates keys again during their purge, through failovers and restarts (one round)",
      PurgeScenario::failNodes),
  PURGE_CUT_OFF(
      "Cuts a site off, and stops a node, for longer than the tombstone retention (one round)",
      PurgeScenario::cutSiteOff),
  PURGE_CLOCK_STEPS(
      "Steps one node's clock, then all, while keys expire and are purged (root; one round)",
      PurgeScenario::stepClocks),
  RESIZE(
      "Adds three storage nodes, removes them, and replaces a queue node",
      MembershipScenarios::resizeSite),
  INTERRUPTED_RESIZE(
      "Kills the target, the source and the coordinator of moves; replaces dead nodes",
      MembershipScenarios::interruptMoves),
  SITE_DESTROYED(
      "Destroys a site and its disks; SITES 2 writes must survive (one round)",
      WanScenarios::destroySite),
  SITE_DRAIN(
      "Drains a site and switches it off; no write elsewhere may fail", SiteScenarios::drainSite),
  SITE_REBUILD(
      "Destroys a site and rebuilds it; SITES 2 writes must survive (one round)",
      SiteScenarios::rebuildSite),
  STORAGE_REBUILD(
      "Wipes all storage nodes of a site and rebuilds it; no write may be lost (one round)",
      SiteScenarios::rebuildStorage),
  SITE_TAKEOVER(
      "Kills a site and takes it over; all keys must be writable within 30 s (one round)",
      TakeoverScenarios::takeOverDeadSite),
  CUT_OFF_TAKEOVER(
      "Takes over a site that is cut off; it returns, retires and rejoins empty (one round)",
      TakeoverScenarios::takeOverCutOffSite),
  INTERRUPTED_TAKEOVER(
      "Kills a leader at each surviving site during a takeover (one round)",
      TakeoverScenarios::interruptTakeover),
  DRAINING_TAKEOVER(
      "Kills a site while it moves its records away, and takes it over (one round)",
      TakeoverScenarios::takeOverDuringMoves),
  LAGGING_TAKEOVER(
      "Takes a site over while a surviving site is far behind (one round)",
      TakeoverScenarios::takeOverWithLaggingSite),
  PREFIX_INSERTS(
      "Inserts under prefixes during outages of sites and changes of a prefix's site (one round)",
      PrefixScenario::runRound),
  SITE_ADD_REMOVE(
      "Adds a site and removes it again; no request may fail (one round)",
      SiteSetScenarios::addAndRemoveSite),
  SITE_REPLACE(
      "Adds a site and removes the first one; no request may fail (one round)",
      SiteSetScenarios::replaceFirstSite),
  FAILOVER_SCALING(
      "Compares failovers with 200,000 and 2 million records (one round)",
      NodeScenarios::sampleFailovers),
  FEED_RESUME(
      "Kills and resumes a feed's consumer through failovers, moves and a skip (one round)",
      FeedScenario::runRound),
  FEED_REBUILD(
      "Destroys a site whose last writes only a feed and a backup have, and rebuilds it (one round)",
      FeedLossScenario::rebuildSite),
  FEED_TAKEOVER(
      "As feed-rebuild, but takes the site over and leaves it dead (one round)",
      FeedLossScenario::takeOverSite),
  BACKUP_RESTORE(
      "Restores a backup to the moment before a mass delete, on 500 more ports (one round)",
      RestoreScenario::runRound),
  FULL_DISK("Fills a leader's disk (root)", PartialScenarios::fillDisk),
  SLOW_DISK("Limits a leader's disk to 20 IOPS (root)", PartialScenarios::limitDisk),
  HUNG_DISK("Lets no read or write of a leader's disk complete (root)", PartialScenarios::hangDisk),
  CUT_FROM_QUEUE(
      "Cuts a leader from a majority of its queue nodes (root)", PartialScenarios::cutFromQueue),
  CUT_FROM_SITES(
      "Cuts a leader, but not its standby, from the other sites (root)",
      PartialScenarios::cutFromSites),
  CUT_FROM_STANDBY("Cuts a leader from its standby (root)", PartialScenarios::cutFromStandby),
  SLOW_QUEUE_NODE(
      "Kills a queue node while another is far behind and limited to 20 IOPS (root)",
      PartialScenarios::requireSlowQueueNode),
  REUSED_ADDRESS(
      "Lets a queue node answer at a dead one's address too, and kills the third (root)",
      AddressScenarios::reuseAddress),
  NEW_ADDRESS(
      "Moves nodes to new addresses while their old connections stay silent (root)",
      AddressScenarios::moveNodes),
  SUSPENDED_LEADER(
      "Freezes a leader and its monotonic clock until it is replaced (root)",
      Suspensions::suspendLeader),
  SUSPENDED_CLIENT(
      "Freezes a client and its monotonic clock after its replies are lost (root)",
      Suspensions::suspendClient),
  RANDOM(
      "Overlapping random faults of nodes, disks, links, clocks and sites",
      RandomScenario::runRound);

  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration MAX_OVERRUN = Duration.ofMinutes(5);

  /**
   * The delay before a scenario in which no call may fail, because the first calls can stall on JIT
   * compilation.
   */
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(20);

  private interface Round {
    void runRound(CheckContext context) throws IOException, InterruptedException;
  }

  private final String description;

  @SuppressWarnings("ImmutableEnumChecker") // Each is a reference to a static method.
  private final Round round;

  Scenario(String description, Round round) {
    this.description = description;
    this.round = round;
  }

  public static Scenario parse(String name) {
    return Stream.of(values())
        .filter(scenario -> scenario.getName().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "unknown scenario '%s'; expected one of %s"
                        .formatted(name, Stream.of(values()).map(Scenario::getName).toList())));
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public String getDescription() {
    return description;
  }

  /** Returns what the faults need of a sandbox. Without any feature, a run needs no root. */
  public Set<Feature> getSandboxFeatures() {
    return switch (this) {
      case FULL_DISK, SLOW_DISK, HUNG_DISK, SLOW_QUEUE_NODE -> Set.of(Feature.DISKS);
      case CUT_FROM_QUEUE, CUT_FROM_SITES, CUT_FROM_STANDBY, REUSED_ADDRESS ->
          Set.of(Feature.FIREWALL);
      case NEW_ADDRESS -> Set.of(Feature.FIREWALL, Feature.HOST_NAMES);
      case SUSPENDED_LEADER, PURGE_CLOCK_STEPS -> Set.of(Feature.SUSPENSIONS);
      case SUSPENDED_CLIENT -> Set.of(Feature.FIREWALL, Feature.SUSPENSIONS);
      case RANDOM -> Set.of(Feature.DISKS, Feature.FIREWALL, Feature.SUSPENSIONS);
      default -> Set.of();
    };
  }

  /**
   * Returns true if the run checks that no write gap exceeds 2 s (P22), with more probes and with
   * data beyond the cache.
   */
  public boolean hasBoundedOutage() {
    return switch (this) {
      case FULL_DISK,
          SLOW_DISK,
          HUNG_DISK,
          CUT_FROM_QUEUE,
          CUT_FROM_SITES,
          CUT_FROM_STANDBY,
          SLOW_QUEUE_NODE,
          NEW_ADDRESS ->
          true;
      default -> false;
    };
  }

  /**
   * Returns true if the scenario sends and checks its own traffic. The check of a history needs
   * each key's versions to count from 1, which a purge ends.
   */
  public boolean purgesKeys() {
    return this == PURGE_RECREATE || this == PURGE_CUT_OFF || this == PURGE_CLOCK_STEPS;
  }

  /** Small logs and histories make checkpoints, trimming and copies happen within a short run. */
  public Map<String, String> getSettings() {
    if (this == BACKUP_RESTORE) {
      // The incremental backup must read from the logs, so the in-memory history is small and the
      // logs are not trimmed.
      return Map.of("replication.history_size", "4MiB", "storage.cache_size", "256MiB");
    }
    if (purgesKeys()) {
      return PurgeScenario.SETTINGS;
    }
    return loadsRecords()
        ? Map.of()
        : Map.of(
            "queue.retention_size",
            "8MiB",
            "replication.history_size",
            "4MiB",
            "storage.cache_size",
            hasBoundedOutage() || startsOnPreviousRelease() ? "8MiB" : "256MiB");
  }

  /** Runs at least one round, and returns when the cluster has recovered from the last one. */
  public void injectFaults(CheckContext context, Duration duration)
      throws IOException, InterruptedException {
    if (purgesKeys()) {
      round.runRound(context);
      return;
    }
    if (runsOnceAfterDuration()) {
      Thread.sleep(duration);
      round.runRound(context);
      return;
    }
    if (this == ROLLING_RESTART || this == SITE_DRAIN || hasBoundedOutage()) {
      Thread.sleep(WARM_UP_DURATION);
    }
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    if (this == FEED_RESUME || this == BACKUP_RESTORE) {
      round.runRound(context);
      context.waitUntilReady();
      return;
    }
    do {
      Thread.sleep(PAUSE);
      round.runRound(context);
      context.waitUntilReady();
    } while (!loadsRecords() && needsAnotherRound(context, deadlineNanos));
  }

  /** A slow machine sends too few calls within the duration, so it gets more rounds. */
  private static boolean needsAnotherRound(CheckContext context, long deadlineNanos) {
    long overrunNanos = System.nanoTime() - deadlineNanos;
    return overrunNanos < 0
        || (overrunNanos < MAX_OVERRUN.toNanos()
            && !HistoryChecker.hasEnoughWrites(context.recorder.getCalls()));
  }

  private boolean runsOnceAfterDuration() {
    return switch (this) {
      case SITE_DESTROYED,
          SITE_REBUILD,
          STORAGE_REBUILD,
          FEED_REBUILD,
          SITE_ADD_REMOVE,
          SITE_REPLACE,
          EXPIRY,
          ALIASES,
          IDEMPOTENCY,
          UPGRADE,
          INTERRUPTED_UPGRADE,
          PREFIX_INSERTS ->
          true;
      default -> takesSiteOver();
    };
  }

  /** Returns true if the scenario needs three sites, so that the survivors are a majority. */
  public boolean takesSiteOver() {
    return switch (this) {
      case SITE_TAKEOVER,
          CUT_OFF_TAKEOVER,
          INTERRUPTED_TAKEOVER,
          DRAINING_TAKEOVER,
          LAGGING_TAKEOVER,
          ALIAS_TAKEOVER,
          IDEMPOTENCY_TAKEOVER,
          FEED_TAKEOVER ->
          true;
      default -> false;
    };
  }

  public boolean startsOnPreviousRelease() {
    return this == UPGRADE || this == INTERRUPTED_UPGRADE;
  }

  private boolean loadsRecords() {
    return this == FAILOVER_SCALING || this == ALTERED_RECORD;
  }
}

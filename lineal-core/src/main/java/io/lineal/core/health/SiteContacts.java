package io.lineal.core.health;

import io.lineal.core.format.SiteSet;
import io.lineal.core.message.ClockReading;
import io.lineal.core.message.Message;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.protocol.Limits;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The other sites whose leaders this replica reaches in both directions. Leaders and standbys
 * measure it alike, so that they can compare. A set of sites is a mask with one bit per site.
 */
public final class SiteContacts {
  private static final long PING_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long TIMEOUT_NANOS = Duration.ofMillis(650).toNanos();

  // How long an answer makes a site stable. It ends before TIMEOUT_NANOS does at a replica that
  // lost the same site up to one ping earlier, so a cut of the whole site impairs neither.
  private static final long FRESH_NANOS = Duration.ofMillis(400).toNanos();

  // A starting replica needs a status of each site, which comes twice a second, and a connection.
  private static final long CONNECT_NANOS = Duration.ofSeconds(2).toNanos();

  // After a heal, the replicas of a site reconnect at different times.
  private static final long STABLE_NANOS = Duration.ofSeconds(3).toNanos();

  private final ReplicaRuntime runtime;
  private final RunClock clock;
  private final Map<Integer, Integer> leadersBySite = new TreeMap<>();
  private final long[] pongNanos;

  /**
   * On the monotonic clock, not the run clock: a starved replica must not report a site as stable
   * for longer than others do.
   */
  private final long[] freshUntilNanos;

  private final long[] contactStartNanos;
  private SiteSet inactiveSites = SiteSet.EMPTY;
  private long pingNanos;

  /** Each site counts as reached until its first timeout, but not as stable. */
  SiteContacts(ReplicaRuntime runtime, RunClock clock) {
    this.runtime = runtime;
    this.clock = clock;
    this.pongNanos = new long[Limits.MAX_SITE_COUNT];
    this.freshUntilNanos = new long[Limits.MAX_SITE_COUNT];
    this.contactStartNanos = new long[Limits.MAX_SITE_COUNT];
    Arrays.fill(pongNanos, -TIMEOUT_NANOS);
    runtime.settings().configuredSites().stream().forEach(site -> pongNanos[site] = CONNECT_NANOS);
    Arrays.fill(freshUntilNanos, runtime.getNanos());
  }

  void tick() {
    confirmExpiryClock();
    if (clock.getNanosSince(pingNanos) >= PING_INTERVAL_NANOS) {
      pingNanos = clock.getNanos();
      Message ping = new Message.Ping(toggleStartId(runtime.getNanos()));
      leadersBySite.values().forEach(node -> runtime.send(node, ping));
      // E4: a median needs three clocks, so the site's own replicas stand in for other sites.
      if (Integer.bitCount(getStableSites()) < 2) {
        runtime.broadcast(runtime.getSite(), ping);
      }
    }
  }

  /** Stops pinging {@code sites}, so that reaching one of them is no reason to change leaders. */
  public void forgetSites(SiteSet sites) {
    leadersBySite.keySet().removeIf(sites::contains);
    inactiveSites = sites;
  }

  private void confirmExpiryClock() {
    List<Integer> localNodes = runtime.getLocalNodes();
    int otherSiteCount = Integer.bitCount(selectSites(this::isActiveSite));
    runtime.expiryClock().setHasOtherSites(otherSiteCount > 0);
    if (!runtime.expiryClock().isConfirmed() && localNodes.contains(runtime.settings().node())) {
      runtime.expiryClock().confirmByMajority(otherSiteCount, localNodes.size() - 1);
    }
  }

  private boolean isActiveSite(int site) {
    return !inactiveSites.contains(site)
        && (runtime.settings().configuredSites().contains(site)
            || !runtime.transport().getReplicaNodes(site).isEmpty());
  }

  /** A status names the leader of its site, and reaches standbys too. */
  public void handleMessage(int node, Message message) {
    if (message instanceof Message.SiteStatus status) {
      leadersBySite.put(status.site(), node);
    } else if (message instanceof Message.Ping(long token)) {
      runtime.send(
          node, new Message.Pong(runtime.getSite(), token, runtime.expiryClock().createReading()));
    } else if (message instanceof Message.Pong(int site, long token, ClockReading clocks)) {
      boolean isLocal = site == runtime.getSite();
      runtime
          .expiryClock()
          .addReading(isLocal, isLocal ? node : site, clocks, toggleStartId(token));
      if (!isReached(site)) {
        contactStartNanos[site] = clock.getNanos();
      }
      pongNanos[site] = clock.getNanos();
      freshUntilNanos[site] = runtime.getNanos() + FRESH_NANOS;
    }
  }

  public int getReachedSites() {
    return selectSites(this::isReached);
  }

  /** Returns the sites that have just answered, as they have for some seconds. */
  public int getStableSites() {
    return selectSites(
        site ->
            !runtime.hasReached(freshUntilNanos[site])
                && clock.getNanosSince(contactStartNanos[site]) >= STABLE_NANOS);
  }

  /** Returns true if other sites exist, and none of them is stable. */
  public boolean isCutFromAllSites() {
    return getStableSites() == 0 && selectSites(this::isActiveSite) != 0;
  }

  /** Returns true if {@code otherSites} has every site that this replica reaches, and more. */
  public boolean isExceededBy(int otherSites) {
    int reachedSites = getReachedSites();
    return otherSites != reachedSites && (reachedSites & ~otherSites) == 0;
  }

  /**
   * Converts a send time to a ping's token, and back. After a reboot, the monotonic clock can
   * repeat a send time of the previous process, whose delayed pong would pass for a current clock
   * reading.
   */
  private long toggleStartId(long value) {
    return value ^ runtime.settings().startId();
  }

  private int selectSites(IntPredicate filter) {
    int sites = 0;
    for (int site = 0; site < pongNanos.length; site++) {
      if (site != runtime.getSite() && filter.test(site)) {
        sites |= 1 << site;
      }
    }
    return sites;
  }

  private boolean isReached(int site) {
    return clock.getNanosSince(pongNanos[site]) < TIMEOUT_NANOS;
  }
}

package io.lineal.core.health;

import io.lineal.core.format.SiteSet;
import io.lineal.core.message.ClockReading;
import io.lineal.core.message.Message;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.protocol.Limits;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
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

  // A lost packet can hold up the connection of the pings for seconds, but rarely a stream's too.
  // The handover follows 300 ms later, and must end within the 2 s of P22.
  private static final long STREAMING_TIMEOUT_NANOS = Duration.ofMillis(1300).toNanos();

  private static final long MAX_SEARCH_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int NO_NODE = -1;

  private final ReplicaRuntime runtime;
  private final RunClock clock;

  /** By site, the node of its leader, or {@link #NO_NODE}. */
  private final int[] leaderNodes = new int[Limits.MAX_SITE_COUNT];

  /** By site, the monotonic time of the last pong, which shard heartbeats repeat (H6). */
  private final long[] messageNanos = new long[Limits.MAX_SITE_COUNT];

  private final long[] pongNanos;
  private final long[] streamNanos = new long[Limits.MAX_SITE_COUNT];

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
    Arrays.fill(streamNanos, -TIMEOUT_NANOS);
    runtime.settings().configuredSites().stream().forEach(site -> pongNanos[site] = CONNECT_NANOS);
    Arrays.fill(freshUntilNanos, runtime.getNanos());
    Arrays.fill(messageNanos, runtime.getNanos() - MAX_SEARCH_NANOS);
    Arrays.fill(leaderNodes, NO_NODE);
  }

  void tick() {
    updateClockTrust();
    if (clock.getNanosSince(pingNanos) >= PING_INTERVAL_NANOS) {
      pingNanos = clock.getNanos();
      Message ping = new Message.Ping(toggleStartId(runtime.getNanos()));
      for (int node : leaderNodes) {
        if (node != NO_NODE) {
          runtime.send(node, ping);
        }
      }
      // E4: a median needs three clocks, so the site's own replicas stand in for other sites.
      if (Integer.bitCount(getStableSites()) < 2) {
        runtime.broadcast(runtime.getSite(), ping);
      }
    }
  }

  /** H6: counts a heartbeat of a leader's shard as a pong, if that shard's node hears this one. */
  void renewContacts() {
    for (int site = 0; site < leaderNodes.length; site++) {
      if (leaderNodes[site] == NO_NODE) {
        continue;
      }
      long heardNanos = freshUntilNanos[site] - FRESH_NANOS;
      long latestNanos =
          runtime.ticks().renewTwoWayContact(leaderNodes[site], messageNanos[site], heardNanos);
      if (latestNanos != heardNanos && isReached(site)) {
        pongNanos[site] = Math.max(pongNanos[site], clock.getNanos() - RunClock.TICK_NANOS);
        freshUntilNanos[site] = latestNanos + FRESH_NANOS;
      }
    }
  }

  /** H6: returns true if a ping is due for a site whose heartbeats have recently ended. */
  boolean needsTick() {
    for (int site = 0; site < leaderNodes.length; site++) {
      long silenceNanos = clock.getNanosSince(pongNanos[site]);
      if (leaderNodes[site] != NO_NODE
          && silenceNanos >= PING_INTERVAL_NANOS
          && silenceNanos < MAX_SEARCH_NANOS) {
        return silenceNanos >= FRESH_NANOS - RunClock.TICK_NANOS
            || clock.getNanosSince(pingNanos) >= PING_INTERVAL_NANOS;
      }
    }
    return false;
  }

  /** Stops pinging {@code sites}, so that reaching one of them is no reason to change leaders. */
  public void forgetSites(SiteSet sites) {
    for (int site = 0; site < leaderNodes.length; site++) {
      if (sites.contains(site)) {
        leaderNodes[site] = NO_NODE;
      }
    }
    inactiveSites = sites;
  }

  private void updateClockTrust() {
    List<Integer> localNodes = runtime.getLocalNodes();
    int otherSiteCount = Integer.bitCount(selectSites(this::isActiveSite));
    runtime.expiryClock().setHasOtherSites(otherSiteCount > 0);
    if (!runtime.expiryClock().isTrusted() && localNodes.contains(runtime.settings().node())) {
      runtime.expiryClock().trustMajorityTime(otherSiteCount, localNodes.size() - 1);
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
      if (leaderNodes[status.site()] != node || !isReached(status.site())) {
        runtime.ticks().requestTick();
      }
      leaderNodes[status.site()] = node;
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
      messageNanos[site] = runtime.getNanos();
      freshUntilNanos[site] = runtime.getNanos() + FRESH_NANOS;
    }
  }

  public void recordStreamBatch(int origin) {
    streamNanos[origin] = clock.getNanos();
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
    int reachedSites = getReachedSites() | (selectSites(this::isStreaming) & otherSites);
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

  private boolean isStreaming(int site) {
    return clock.getNanosSince(streamNanos[site]) < FRESH_NANOS
        && clock.getNanosSince(pongNanos[site]) < STREAMING_TIMEOUT_NANOS;
  }

  private boolean isReached(int site) {
    return clock.getNanosSince(pongNanos[site]) < TIMEOUT_NANOS;
  }
}

package io.lineal.core.health;

import io.lineal.core.message.Message;
import io.lineal.core.partition.Host;
import java.time.Duration;
import java.util.Arrays;

/**
 * The other sites whose leaders this replica reaches in both directions. Leaders and standbys
 * measure it alike, so that they can compare. A set of sites is a mask with one bit per site.
 */
public final class SiteContacts {
  private static final long PING_INTERVAL_NANOS = Duration.ofMillis(400).toNanos();
  private static final long TIMEOUT_NANOS = Duration.ofMillis(1200).toNanos();

  // After a heal, the replicas of a site reconnect at different times.
  private static final long STABLE_NANOS = Duration.ofSeconds(3).toNanos();

  private final Host host;
  private final RunClock clock;
  private final long[] pingNanos;
  private final long[] pongNanos;
  private final long[] contactStartNanos;

  /** Each site counts as reached until its first timeout, but not as stable. */
  SiteContacts(Host host, RunClock clock) {
    this.host = host;
    this.clock = clock;
    this.pingNanos = new long[host.settings().siteCount()];
    this.pongNanos = new long[host.settings().siteCount()];
    this.contactStartNanos = new long[host.settings().siteCount()];
    Arrays.fill(pingNanos, -PING_INTERVAL_NANOS);
  }

  /** A status names the leader of its site, and reaches standbys too. */
  public void handleMessage(int node, Message message) {
    if (message instanceof Message.SiteStatus status
        && clock.getNanosSince(pingNanos[status.site()]) >= PING_INTERVAL_NANOS) {
      pingNanos[status.site()] = clock.getNanos();
      host.send(node, new Message.Ping());
    } else if (message instanceof Message.Ping) {
      host.send(node, new Message.Pong(host.getSite()));
    } else if (message instanceof Message.Pong(int site)) {
      if (!isReached(site)) {
        contactStartNanos[site] = clock.getNanos();
      }
      pongNanos[site] = clock.getNanos();
    }
  }

  public int getReachedSites() {
    return selectSites(0);
  }

  /** Returns the sites that have been reached without a break for some seconds. */
  public int getStableSites() {
    return selectSites(STABLE_NANOS);
  }

  /** Returns true if {@code otherSites} has every site that this replica reaches, and more. */
  public boolean isExceededBy(int otherSites) {
    int reachedSites = getReachedSites();
    return otherSites != reachedSites && containsAll(otherSites, reachedSites);
  }

  public static boolean containsAll(int sites, int requiredSites) {
    return (requiredSites & ~sites) == 0;
  }

  private int selectSites(long minContactNanos) {
    int sites = 0;
    for (int site = 0; site < pongNanos.length; site++) {
      if (site != host.getSite()
          && isReached(site)
          && clock.getNanosSince(contactStartNanos[site]) >= minContactNanos) {
        sites |= 1 << site;
      }
    }
    return sites;
  }

  private boolean isReached(int site) {
    return clock.getNanosSince(pongNanos[site]) < TIMEOUT_NANOS;
  }
}

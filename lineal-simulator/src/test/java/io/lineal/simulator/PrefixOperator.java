package io.lineal.simulator;

import static io.lineal.core.format.InsertRecord.NO_HOME_SITE;
import static io.lineal.simulator.EventLoop.MILLISECOND;

import io.lineal.core.ReplicaStatus.PrefixStatus;
import io.lineal.core.SiteCommand;
import io.lineal.core.format.KeyPrefix;
import io.lineal.core.format.Member;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** M9: repeats the last order for each prefix, each time at a random site. */
final class PrefixOperator {
  /** Nested and adjacent prefixes. */
  static final List<String> PREFIXES = List.of("a", "ab", "abc", "ac", "b");

  private static final long INTERVAL = 200 * MILLISECOND;

  private final Cluster cluster;
  private final Environment environment;
  private final SortedMap<String, Integer> homeSites = new TreeMap<>();

  PrefixOperator(Cluster cluster) {
    this.cluster = cluster;
    this.environment = cluster.environment;
  }

  /** Sets {@code prefix}, or removes it if {@code homeSite} is {@code NO_HOME_SITE}. */
  void setHomeSite(String prefix, int homeSite) {
    environment.trace("prefix %s is ordered to site %d", prefix, homeSite);
    if (homeSites.isEmpty()) {
      environment.loop.schedule(INTERVAL, this::repeatOrders);
    }
    homeSites.put(prefix, homeSite);
    sendOrder(cluster.drawSite(), prefix, homeSite);
  }

  void setRandomHomeSite(String prefix) {
    setHomeSite(prefix, environment.drawBoolean(0.4) ? NO_HOME_SITE : cluster.drawSite());
  }

  /** Sends one attempt of an order to {@code site}. */
  void sendOrder(int site, String prefix, int homeSite) {
    SiteCommand command = new SiteCommand.SetPrefix(KeyPrefix.of(prefix), homeSite);
    cluster.getNodes(site).forEach(node -> node.run(replica -> replica.handleCommand(command)));
  }

  /** Returns what every leader must report in the end, if no site is drained. */
  List<PrefixStatus> listExpectedPrefixes() {
    return homeSites.entrySet().stream()
        .filter(
            order ->
                order.getValue() != NO_HOME_SITE
                    && cluster.getActiveSites().contains(order.getValue()))
        .map(
            order ->
                new PrefixStatus(
                    order.getKey(), order.getValue(), order.getValue(), /* moving= */ false))
        .toList();
  }

  /** Returns true if a leader that reports {@code prefixes} has carried out every order. */
  boolean areOrdersDone(List<PrefixStatus> prefixes) {
    return prefixes.stream()
        .filter(status -> !mayRemain(status))
        .toList()
        .equals(listExpectedPrefixes());
  }

  /** An order that names a former site may have been refused, which keeps the earlier home site. */
  private boolean mayRemain(PrefixStatus status) {
    int orderedSite = homeSites.getOrDefault(status.prefix(), NO_HOME_SITE);
    return orderedSite != NO_HOME_SITE
        && !cluster.getActiveSites().contains(orderedSite)
        && !status.moving()
        && cluster.timelines.getOwnMember(status.homeSite()).phase() != Member.Phase.REMOVED;
  }

  private void repeatOrders() {
    environment.loop.schedule(INTERVAL, this::repeatOrders);
    homeSites.forEach((prefix, homeSite) -> sendOrder(cluster.drawSite(), prefix, homeSite));
  }
}

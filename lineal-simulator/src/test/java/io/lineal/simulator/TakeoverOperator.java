package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;

import io.lineal.core.SiteCommand;
import io.lineal.core.format.Member;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.Succession;
import io.lineal.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Repeats orders as {@code site takeover} does, and excludes the fenced sites from the cluster. */
final class TakeoverOperator {
  private static final long INTERVAL = 100 * MILLISECOND;

  private final Cluster cluster;
  private final Environment environment;
  private final List<Order> orders = new ArrayList<>();

  /** For each site, the last fence from which it was told to rejoin. */
  private final int[] rejoinedIncarnations = new int[Limits.MAX_SITE_COUNT];

  private SiteSet lostSites = SiteSet.EMPTY;
  private boolean started;

  private record Order(int site, SiteSet lostSites) {}

  TakeoverOperator(Cluster cluster) {
    this.cluster = cluster;
    this.environment = cluster.environment;
  }

  /** Orders {@code site} to take {@code sites} over until the returned action runs. */
  Runnable orderTakeover(int site, SiteSet sites) {
    environment.trace("site %d is to take over the sites %s", site, sites);
    Order order = new Order(site, sites);
    orders.add(order);
    if (!started) {
      started = true;
      environment.loop.schedule(0, this::sendOrders);
    }
    return () -> orders.remove(order);
  }

  /** Rebuilds {@code site}, whose disks the caller has emptied. */
  void rejoinSite(int site) {
    environment.trace("site %d is to rejoin", site);
    environment.count(Coverage.REJOIN);
    rejoinedIncarnations[site] = findLatestMember(site).incarnation();
    updateLostSites();
    cluster.operator.rebuild(site);
  }

  SiteSet getLostSites() {
    return lostSites;
  }

  /** Returns true if no order is left, and every survivor knows that the lost sites may rejoin. */
  boolean isIdle() {
    return isFinalized()
        && streamSuccessions()
            .allMatch(succession -> lostSites.stream().allMatch(succession::canRejoin));
  }

  /** Returns true if no order is left, and every survivor knows the lost sites' successors. */
  boolean isFinalized() {
    updateLostSites();
    return orders.isEmpty()
        && streamSuccessions()
            .allMatch(
                succession ->
                    !succession.isTakeoverPending() && succession.getLostSites().equals(lostSites));
  }

  /** Returns true if no restart could take a replica back to before the last takeover. */
  boolean isDurable() {
    return lostSites.stream()
        .allMatch(
            site ->
                cluster.nodes.stream()
                    .allMatch(
                        node ->
                            getDurableCursor(node)
                                .covers(site, findLatestMember(site).getBaseSequence())));
  }

  private SequenceVector getDurableCursor(Node node) {
    return cluster.configuration.importsByValue()
        ? cluster.timelines.membershipChecker.getLogged(node.site)
        : node.getCheckpoint().cursor();
  }

  private Stream<Succession> streamSuccessions() {
    return cluster.getActiveSites().stream()
        .mapToObj(site -> cluster.timelines.getMembership(site).getSuccession());
  }

  private void sendOrders() {
    environment.loop.schedule(INTERVAL, this::sendOrders);
    updateLostSites();
    orders.forEach(this::sendOrder);
    if (!lostSites.isEmpty() && environment.drawBoolean(0.02)) {
      // An operator repeats the command if replicas wait for imports that all of them have lost.
      sendOrder(new Order(cluster.drawSite(), lostSites));
    }
  }

  private void sendOrder(Order order) {
    Node leader = cluster.selectLeader(order.site());
    if (leader.isRunning()) {
      leader.run(replica -> replica.handleCommand(new SiteCommand.Takeover(order.lostSites())));
    }
  }

  private void updateLostSites() {
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      Member member = findLatestMember(site);
      boolean isLost = member.isDeclaredLost() && member.incarnation() > rejoinedIncarnations[site];
      if (isLost != lostSites.contains(site)) {
        lostSites = isLost ? lostSites.with(site) : lostSites.without(site);
        cluster.setActive(site, !isLost);
      }
    }
  }

  private Member findLatestMember(int site) {
    Member latest = cluster.timelines.getOwnMember(site);
    for (int other = 0; other < cluster.getSiteCount(); other++) {
      Member member = cluster.timelines.getMembership(other).getMember(site);
      latest = member.supersedes(latest) ? member : latest;
    }
    return latest;
  }
}

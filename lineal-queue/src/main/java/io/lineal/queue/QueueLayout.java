package io.lineal.queue;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The hosts of a site's queue nodes. If one of three or more hosts has most of five or more nodes,
 * no placement of the copies survives both the loss of that host and the loss of any minority of
 * the nodes. A site that has such a layout keeps running, but none can be created or grown into.
 *
 * @param hosts one element for each node that is not draining
 */
public record QueueLayout(List<String> hosts) {
  static void checkNewSite(List<QueueNodeAddress> nodes) throws QueueMismatchException {
    QueueLayout layout = new QueueLayout(nodes.stream().map(QueueNodeAddress::host).toList());
    if (layout.isUnbalanced()) {
      throw new QueueMismatchException(
          layout.describeImbalance()
              + "; spread them evenly in the configuration, and start them with empty data"
              + " directories");
    }
  }

  /**
   * Returns {@code next}, unless it has an unbalanced layout that {@code current} did not have, or
   * a worse one.
   *
   * @throws IllegalArgumentException if the change is refused
   */
  static QueueMembership checkChange(QueueMembership current, QueueMembership next) {
    QueueLayout before = new QueueLayout(current.listStayingHosts());
    QueueLayout after = new QueueLayout(next.listStayingHosts());
    if (after.isUnbalanced()
        && !(before.isUnbalanced() && after.computeSurplus() <= before.computeSurplus())) {
      throw new IllegalArgumentException(
          after.describeImbalance()
              + "; first add a node on another host, or remove one from that host");
    }
    return next;
  }

  /** Returns the copies of each log, and the voters, that these nodes get once all are ready. */
  public int computeCopyCount() {
    return Quorums.computeSpreadCopyCount(hosts);
  }

  private boolean isUnbalanced() {
    return computeCopyCount() < Quorums.computeCopyCount(hosts.size());
  }

  private String describeImbalance() {
    Map.Entry<String, Long> largest = findLargestHost();
    return String.format(
        Locale.ROOT,
        "host %s would have %d of the site's %d queue nodes, so the site could not survive both"
            + " the loss of that host and the loss of any %d nodes",
        largest.getKey(),
        largest.getValue(),
        hosts.size(),
        (hosts.size() - 1) / 2);
  }

  /** Returns how many more nodes the largest host has than all other hosts together. */
  private long computeSurplus() {
    return 2 * findLargestHost().getValue() - hosts.size();
  }

  private Map.Entry<String, Long> findLargestHost() {
    return hosts.stream()
        .collect(Collectors.groupingBy(host -> host, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .max(Comparator.comparingLong(Map.Entry::getValue))
        .orElseThrow();
  }
}

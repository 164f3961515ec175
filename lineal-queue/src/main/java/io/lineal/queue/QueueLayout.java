package io.lineal.queue;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The hosts of one group of queue nodes. If one of three or more hosts has most of five or more
 * nodes, no placement of the copies survives both the loss of that host and the loss of any
 * minority of the nodes. A site that has such a layout keeps running, but none can be created or
 * grown into.
 *
 * @param hosts one element for each node that is not draining
 * @param owner names the nodes in messages
 */
record QueueLayout(List<String> hosts, String owner) {
  private static QueueLayout describeGroup(QueueMembership membership, int group) {
    return new QueueLayout(
        membership.getGroups().listHosts(group),
        membership.hasSeveralGroups() ? "group " + group : "the site");
  }

  static void checkNewSite(ConfiguredNodes nodes) throws QueueMismatchException {
    QueueMembership initial = QueueMembership.createUnstored(nodes);
    for (int group : initial.getGroups().listCompleteGroups()) {
      QueueLayout layout = describeGroup(initial, group);
      if (layout.isUnbalanced()) {
        throw new QueueMismatchException(
            layout.describeImbalance()
                + "; spread them evenly in the configuration, and start them with empty data"
                + " directories");
      }
    }
  }

  /**
   * Returns {@code next}, unless it has an unbalanced layout that {@code current} did not have, or
   * a worse one.
   *
   * @throws IllegalArgumentException if the change is refused
   */
  static QueueMembership checkChange(QueueMembership current, QueueMembership next) {
    for (int group : next.getGroups().listCompleteGroups()) {
      QueueLayout before = describeGroup(current, group);
      QueueLayout after = describeGroup(next, group);
      if (after.isUnbalanced()
          && !(before.isUnbalanced() && after.computeSurplus() <= before.computeSurplus())) {
        throw new IllegalArgumentException(
            after.describeImbalance()
                + "; first add a node on another host, or remove one from that host");
      }
    }
    return next;
  }

  private boolean isUnbalanced() {
    return Quorums.computeSpreadCopyCount(hosts) < Quorums.computeCopyCount(hosts.size());
  }

  private String describeImbalance() {
    Map.Entry<String, Long> largest = findLargestHost();
    return String.format(
        Locale.ROOT,
        "host %s would have %d of %s's %d queue nodes, so %s could not survive both"
            + " the loss of that host and the loss of any %d nodes",
        largest.getKey(),
        largest.getValue(),
        owner,
        hosts.size(),
        owner,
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

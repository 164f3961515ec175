package io.lineal.admin;

import io.lineal.queue.QueueGroups;
import io.lineal.status.MembershipReport;
import io.lineal.status.MembershipReport.QueueMember;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Follows a site's queue until it has the copies and votes that its nodes allow. The planner counts
 * a growth that a failed node has stalled as stable, so that this node can be removed.
 */
final class QueueGrowth {
  /** Outlasts the restart of ZooKeeper at each change of the voters. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

  private final LongSupplier nanoClock;
  private long lastProgressNanos;

  QueueGrowth(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.lastProgressNanos = nanoClock.getAsLong();
  }

  /**
   * Returns true once the votes have grown, which they do after the logs.
   *
   * @throws IOException if a node that is not ready has stalled the growth for {@link
   *     #STALL_TIMEOUT}
   */
  boolean isFinished(MembershipReport report) throws IOException {
    List<QueueMember> members =
        report.queueNodes().stream().filter(node -> !node.draining()).toList();
    int targetCount =
        new QueueGroups(
                members.stream()
                    .collect(
                        Collectors.groupingBy(
                            QueueMember::group,
                            Collectors.mapping(QueueGrowth::getHost, Collectors.toList()))))
            .computeVoterCount();
    long voterCount = members.stream().filter(QueueMember::voter).count();
    if (voterCount >= targetCount) {
      return true;
    }
    List<String> failedNodes =
        members.stream().filter(node -> !node.ready()).map(QueueMember::address).toList();
    if (failedNodes.isEmpty() || !report.queueStable()) {
      lastProgressNanos = nanoClock.getAsLong();
    } else if (nanoClock.getAsLong() - lastProgressNanos >= STALL_TIMEOUT.toNanos()) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "the nodes are members, but the site has only %d of %d votes, and tolerates no more"
                  + " failures than before; start or remove the queue nodes that are not ready: %s;"
                  + " %s",
              voterCount,
              targetCount,
              String.join(", ", failedNodes),
              report.formatSummary()));
    }
    return false;
  }

  private static String getHost(QueueMember node) {
    return node.address().substring(0, node.address().lastIndexOf(':'));
  }
}

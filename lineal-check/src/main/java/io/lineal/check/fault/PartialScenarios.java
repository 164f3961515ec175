package io.lineal.check.fault;

import io.lineal.cluster.fault.Fault;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One round of each scenario in which a node loses its disk or some links, and runs on (P22). */
final class PartialScenarios {
  /** Long enough for several checkpoints. */
  private static final Duration FAULT_DURATION = Duration.ofSeconds(20);

  private interface LeaderFault {
    void injectFault(StorageNodeConfig leader, Duration duration)
        throws IOException, InterruptedException;
  }

  private PartialScenarios() {}

  static void fillDisk(CheckContext context) throws IOException, InterruptedException {
    failLeader(context, context.getPartialFaults()::fillDisk);
  }

  static void limitDisk(CheckContext context) throws IOException, InterruptedException {
    failLeader(context, context.getPartialFaults()::limitDisk);
  }

  static void hangDisk(CheckContext context) throws IOException, InterruptedException {
    failLeader(context, context.getPartialFaults()::hangDisk);
  }

  static void cutFromQueue(CheckContext context) throws IOException, InterruptedException {
    failLeader(
        context,
        (leader, duration) -> {
          List<QueueNodeConfig> queueNodes = context.config.getSite(leader.site()).queueNodes();
          context
              .getPartialFaults()
              .cutFromQueue(leader, context.drawElement(queueNodes), duration);
        });
  }

  static void cutFromSites(CheckContext context) throws IOException, InterruptedException {
    failLeader(context, context.getPartialFaults()::cutFromSites);
  }

  static void cutFromStandby(CheckContext context) throws IOException, InterruptedException {
    failLeader(context, context.getPartialFaults()::cutFromReplicas);
  }

  static void requireSlowQueueNode(CheckContext context) throws IOException, InterruptedException {
    List<QueueNodeConfig> nodes = context.drawQueueNodes(context.drawSite());
    context
        .getPartialFaults()
        .requireSlowQueueNode(nodes.get(0), nodes.get(1), FAULT_DURATION.dividedBy(2));
    waitForRejoin(context, nodes.getFirst());
  }

  private static void failLeader(CheckContext context, LeaderFault fault)
      throws IOException, InterruptedException {
    StorageNodeConfig leader = (StorageNodeConfig) context.drawLeader(context.drawSite());
    fault.injectFault(leader, FAULT_DURATION);
    waitForRejoin(context, leader);
  }

  /** The return of a node, and of leadership to it, must not interrupt the writes either. */
  static void waitForRejoin(CheckContext context, NodeConfig node)
      throws IOException, InterruptedException {
    context.log.recordFault(
        Fault.Kind.REJOIN,
        node,
        () -> {
          context.waitUntilReady();
          if (node instanceof StorageNodeConfig) {
            context.waitForEvent(node.name() + " to lead again", () -> isLeader(context, node));
          }
          Thread.sleep(context.getFailoverDuration());
        });
  }

  private static boolean isLeader(CheckContext context, NodeConfig node) {
    return IntStream.range(0, context.config.partitionCount())
        .mapToObj(partition -> context.cluster.findLeader(node.site(), partition))
        .anyMatch(Optional.of(node.name())::equals);
  }
}

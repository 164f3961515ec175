package io.lineal.check.fault;

import io.lineal.check.sandbox.HostNames;
import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.cluster.fault.Fault.Kind;
import io.lineal.cluster.fault.NodeFaults;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** One round of each scenario in which a node's address changes, or another node takes it. */
final class AddressScenarios {
  /** Longer than the 30 s for which a JVM caches a name's address. */
  private static final Duration MOVE_DURATION = Duration.ofSeconds(32);

  /** Lets the storage nodes connect to the reused address. */
  private static final Duration RECONNECT_DURATION = Duration.ofSeconds(10);

  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(5);

  private AddressScenarios() {}

  static void reuseAddress(CheckContext context) throws IOException, InterruptedException {
    reuseAddress(context, context.drawQueueNodes(context.drawSite()));
  }

  /**
   * P1: the first of three queue nodes dies, and the second answers at its addresses too. When the
   * third dies, the second alone is no majority.
   */
  static void reuseAddress(CheckContext context, List<QueueNodeConfig> nodes)
      throws IOException, InterruptedException {
    QueueNodeConfig dead = nodes.get(0);
    QueueNodeConfig survivor = nodes.get(1);
    Step killThirdNode =
        () -> {
          Thread.sleep(RECONNECT_DURATION);
          context.nodes.sendKill(List.of(nodes.get(2)));
          context.log.recordFault(
              Kind.NO_QUEUE_MAJORITY,
              "only " + survivor.name(),
              survivor.site(),
              () -> Thread.sleep(OUTAGE_DURATION));
        };
    context.log.recordFault(
        Kind.REUSE_ADDRESS,
        "of %s by %s".formatted(dead.name(), survivor.name()),
        dead.site(),
        () -> {
          context.nodes.sendKill(List.of(dead));
          context.getSandbox().getFirewall().redirectNode(dead, survivor, killThirdNode);
          context.nodes.startNodes(List.of(dead, nodes.get(2)));
        });
  }

  /** P22: once a moved node is ready, its site must tolerate the loss of another node. */
  static void moveNodes(CheckContext context) throws IOException, InterruptedException {
    for (NodeConfig node : HostNames.listNamedNodes(context.config)) {
      context.log.recordFault(Kind.NEW_ADDRESS, node, () -> moveNode(context, node));
      PartialScenarios.waitForRejoin(context, node);
      SiteConfig site = context.config.getSite(node.site());
      NodeConfig other =
          node instanceof StorageNodeConfig
              ? site.storageNodes().getLast()
              : site.queueNodes().getLast();
      context.cluster.waitUntilRestartable(other.name(), NodeFaults.RECOVERY_TIMEOUT);
      context.log.recordFault(
          Kind.KILL_AFTER_MOVE,
          other,
          () -> context.nodes.crashAndRecover(List.of(other), OUTAGE_DURATION));
      PartialScenarios.waitForRejoin(context, other);
    }
  }

  private static void moveNode(CheckContext context, NodeConfig node)
      throws IOException, InterruptedException {
    HostNames names = context.getSandbox().getHostNames();
    context.getSandbox().getFirewall().removeHost(node, names.getAddress(node));
    names.assignAddress(node);
    context.nodes.crashAndRecover(List.of(node), MOVE_DURATION);
  }
}

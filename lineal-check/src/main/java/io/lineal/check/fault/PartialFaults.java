package io.lineal.check.fault;

import io.lineal.check.sandbox.Sandbox;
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

/**
 * Faults after which a node runs on, without its disk or some of its links. Each method returns
 * when the node is ready again, which it must achieve without a restart.
 */
record PartialFaults(Sandbox sandbox, NodeFaults nodes) {
  private static final int SLOW_DISK_IOPS = 20;

  void fillDisk(NodeConfig node, Duration duration) throws IOException, InterruptedException {
    recordFault(Kind.FULL_DISK, node, () -> sandbox.getDisks().fillDisk(node, duration));
  }

  void limitDisk(NodeConfig node, Duration duration) throws IOException, InterruptedException {
    recordFault(
        Kind.SLOW_DISK,
        node,
        () -> sandbox.getDisks().limitDisk(node, SLOW_DISK_IOPS, () -> Thread.sleep(duration)));
  }

  void hangDisk(NodeConfig node, Duration duration) throws IOException, InterruptedException {
    recordFault(
        Kind.HUNG_DISK,
        node,
        () -> sandbox.getDisks().hangDisk(node, () -> Thread.sleep(duration)));
  }

  /** Cuts {@code node} from all queue nodes of its site except {@code reachable}. */
  void cutFromQueue(StorageNodeConfig node, QueueNodeConfig reachable, Duration duration)
      throws IOException, InterruptedException {
    cutNodes(
        Kind.CUT_FROM_QUEUE, node, listOthers(getSite(node).queueNodes(), reachable), duration);
  }

  void cutFromReplicas(StorageNodeConfig node, Duration duration)
      throws IOException, InterruptedException {
    cutNodes(
        Kind.CUT_FROM_REPLICAS, node, listOthers(getSite(node).storageNodes(), node), duration);
  }

  void cutFromSites(StorageNodeConfig node, Duration duration)
      throws IOException, InterruptedException {
    recordFault(
        Kind.CUT_FROM_SITES,
        node,
        () -> sandbox.getFirewall().cutFromWan(node, () -> Thread.sleep(duration)));
  }

  /**
   * Hangs the disk of {@code slowNode} for {@code duration}, so that it falls behind. For another
   * {@code duration} its disk is slow and {@code killedNode} is down, so every majority needs
   * {@code slowNode}.
   */
  void requireSlowQueueNode(QueueNodeConfig slowNode, QueueNodeConfig killedNode, Duration duration)
      throws IOException, InterruptedException {
    Step killOtherNode =
        () -> {
          sandbox.getDisks().hangDisk(slowNode, () -> Thread.sleep(duration));
          nodes.sendKill(List.of(killedNode));
          Thread.sleep(duration);
        };
    recordFault(
        Kind.SLOW_QUEUE_NODE,
        slowNode,
        () -> {
          sandbox.getDisks().limitDisk(slowNode, SLOW_DISK_IOPS, killOtherNode);
          nodes.startNodes(List.of(killedNode));
        });
  }

  private void cutNodes(
      Kind kind, NodeConfig node, List<? extends NodeConfig> others, Duration duration)
      throws IOException, InterruptedException {
    recordFault(
        kind,
        node,
        () -> sandbox.getFirewall().cutNodes(node, others, () -> Thread.sleep(duration)));
  }

  private void recordFault(Kind kind, NodeConfig node, Step fault)
      throws IOException, InterruptedException {
    nodes
        .log()
        .recordFault(
            kind,
            node,
            () -> {
              fault.run();
              nodes.waitUntilReady(node.name());
            });
  }

  private SiteConfig getSite(NodeConfig node) {
    return nodes.cluster().getConfig().getSite(node.site());
  }

  private static <T> List<T> listOthers(List<T> nodes, T excluded) {
    return nodes.stream().filter(node -> !node.equals(excluded)).toList();
  }
}

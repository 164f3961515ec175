package io.lineal.admin;

import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.ReplicaStatus;
import io.lineal.server.FormatVersions;
import io.lineal.status.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides whether {@code node} can be restarted on this build without failing a request. It asks
 * the nodes of that site, with the certificate of {@code node} if the cluster is secured.
 */
public record Preflight(ClusterConfig config, NodeConfig node) {
  private static final int MIN_REDUNDANT_COUNT = 2;

  /**
   * Returns what must end before the restart.
   *
   * @throws IllegalStateException if a running node has other formats than this build
   */
  public List<String> findProblems() {
    SiteConfig site = config.getSite(node.site());
    List<String> problems = new ArrayList<>();
    List<NodeStatus> reports = new ArrayList<>();
    for (QueueNodeConfig queueNode : site.queueNodes()) {
      if (!NodeProbe.isReady(config, queueNode, node)) {
        problems.add(queueNode.name() + " is not ready");
      }
    }
    for (StorageNodeConfig storageNode : site.storageNodes()) {
      Optional<NodeStatus> report = NodeProbe.fetchStatus(config, storageNode, node);
      report.ifPresent(reports::add);
      if (!report.map(NodeStatus::ready).orElse(false)) {
        problems.add(storageNode.name() + " is not ready");
      }
    }
    reports.forEach(report -> FormatVersions.checkCompatible(report.node(), report.formats()));
    for (NodeStatus report : reports) {
      report.queueNodes().stream()
          .filter(link -> !link.connected())
          .forEach(link -> problems.add(report.node() + " is not connected to " + link.node()));
    }
    IntStream.range(0, config.partitionCount())
        .forEach(partition -> findProblem(partition, reports).ifPresent(problems::add));
    return problems;
  }

  /** A pending handover would need the queue, and the node that it goes to, during the restart. */
  private Optional<String> findProblem(int partition, List<NodeStatus> reports) {
    Optional<ReplicaStatus> leader =
        reports.stream()
            .filter(report -> report.preferredPartitions().contains(partition))
            .flatMap(NodeStatus::streamReplicas)
            .filter(replica -> replica.partition() == partition && replica.leader())
            .findFirst();
    if (leader.isEmpty()) {
      return Optional.of("the preferred node does not lead partition " + partition);
    }
    // A raised replica count takes effect only after the restarts, so it cannot be their condition.
    long runningCount =
        reports.stream()
            .flatMap(NodeStatus::streamReplicas)
            .filter(replica -> replica.partition() == partition)
            .count();
    long requiredCount =
        Math.min(config.replicaCount(), Math.max(runningCount, MIN_REDUNDANT_COUNT));
    return leader.get().synchronizedStandbyCount() < requiredCount - 1
        ? Optional.of(
            String.format(Locale.ROOT, "partition %d has a standby that is not current", partition))
        : Optional.empty();
  }
}

package io.lineal.cluster.fault;

import io.lineal.admin.NodeAdmin;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessRole;
import io.lineal.cluster.fault.Fault.Kind;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Adds and removes nodes at the site of {@code admin}. Each change may take {@code timeout}. */
public record MembershipFaults(
    LocalCluster cluster, FaultLog log, NodeAdmin admin, Duration timeout) {
  public interface Interruption {
    void injectFault(NodeConfig addedNode) throws IOException, InterruptedException;
  }

  /** Adds {@code count} nodes, runs {@code interruption}, and waits until their data has moved. */
  public List<NodeConfig> addNodes(ProcessRole role, int count, Interruption interruption)
      throws IOException, InterruptedException {
    int site = admin.client().getSite();
    List<NodeConfig> nodes = new ArrayList<>();
    log.recordFault(
        Kind.ADD_NODES,
        String.format(
            Locale.ROOT, "%d %s at %s", count, role, cluster.getConfig().getSite(site).name()),
        site,
        () -> {
          while (nodes.size() < count) {
            nodes.add(cluster.addNode(admin, role));
          }
          interruption.injectFault(nodes.getFirst());
          log.printProgress("Added: " + admin.waitUntilSettled(nodes, timeout).formatSummary());
        });
    return nodes;
  }

  public void removeNodes(List<? extends NodeConfig> nodes)
      throws IOException, InterruptedException {
    log.recordFault(
        Kind.REMOVE_NODES,
        nodes.stream().map(NodeConfig::name).collect(Collectors.joining(", ")),
        admin.client().getSite(),
        () -> {
          log.printProgress("Removed: " + admin.removeNodes(nodes, timeout).formatSummary());
          for (NodeConfig node : nodes) {
            cluster.deleteNodes(List.of(node));
          }
        });
  }
}

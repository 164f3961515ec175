package io.lineal.cli;

import io.lineal.admin.NodeAdmin;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.config.Checks;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.status.MembershipReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "node",
    description = "Adds, drains and removes storage and queue nodes, under load.")
final class NodeCommand {
  private static final int MAX_NEW_NODE_COUNT = 100;

  static final class Wait {
    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        defaultValue = "24h",
        description =
            "How long to wait for the moves, which go on regardless; 0 returns at once. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;
  }

  static final class NewNodes {
    @Option(
        names = "--storage-nodes",
        paramLabel = "N",
        description = "With --directory: creates and starts this many storage nodes at --site.")
    private int storageCount;

    @Option(
        names = "--queue-nodes",
        paramLabel = "N",
        description = "With --directory: creates and starts this many queue nodes at --site.")
    private int queueCount;

    @Option(
        names = "--queue-group",
        paramLabel = "GROUP",
        description =
            "The group of the --queue-nodes; a new one needs 3. Default: ${DEFAULT-VALUE}.")
    private int queueGroup = QueueNodeConfig.DEFAULT_GROUP;
  }

  private interface Change {
    MembershipReport apply(NodeAdmin admin) throws IOException;
  }

  private interface NodeStep {
    void apply(NodeAdmin admin, List<NodeConfig> nodes) throws IOException;
  }

  @Spec private CommandSpec spec;

  @Command(
      name = "list",
      description = "Lists the members of a site, with their replicas and logs.")
  void listNodes(@Mixin ClusterSelector cluster, @Mixin MembershipPrinter printer)
      throws IOException {
    var _ = cluster.readSeeds();
    runChange(cluster, /* site= */ null, printer, NodeAdmin::listNodes);
  }

  @Command(
      name = "add",
      description =
          "Makes nodes members of their site, or ends their drain, and waits until they have their share.")
  void addNodes(
      @Mixin ClusterSelector cluster,
      @Mixin NewNodes newNodes,
      @Mixin Wait wait,
      @Mixin MembershipPrinter printer,
      @Parameters(
              paramLabel = "NODE",
              description = "Nodes of one site that the configuration lists.")
          @Nullable List<String> names)
      throws IOException {
    if ((names == null) == (newNodes.storageCount == 0 && newNodes.queueCount == 0)) {
      throw new ParameterException(
          spec.commandLine(), "Specify either NODE, or --storage-nodes or --queue-nodes");
    }
    List<NodeConfig> nodes =
        names == null ? createNodes(cluster, newNodes) : findNodes(cluster, names);
    runChange(
        cluster, findSite(cluster, nodes), printer, combineSteps(nodes, NodeAdmin::addNodes, wait));
  }

  @Command(
      name = "drain",
      description = "Moves all replicas or logs off nodes, which stay members.")
  void drainNodes(
      @Mixin ClusterSelector cluster,
      @Mixin Wait wait,
      @Mixin MembershipPrinter printer,
      @Parameters(paramLabel = "NODE", arity = "1..*", description = "Nodes of one site.")
          List<String> names)
      throws IOException {
    List<NodeConfig> nodes = findNodes(cluster, names);
    runChange(
        cluster,
        findSite(cluster, nodes),
        printer,
        combineSteps(nodes, NodeAdmin::drainNodes, wait));
  }

  @Command(
      name = "remove",
      description =
          "Drains nodes, running or not, removes them and revokes their certificates. With --directory, also stops them and deletes their data.")
  void removeNodes(
      @Mixin ClusterSelector cluster,
      @Mixin Wait wait,
      @Mixin MembershipPrinter printer,
      @Parameters(paramLabel = "NODE", arity = "1..*", description = "Nodes of one site.")
          List<String> names)
      throws IOException {
    List<NodeConfig> nodes = findNodes(cluster, names);
    ClusterConfig config = cluster.readConfig().orElseThrow();
    Optional<LocalClusterEditor> local = cluster.attachLocalCluster();
    if (local.isPresent()) {
      checkRemainingGroups(findSite(cluster, nodes), nodes);
    }
    runChange(
        cluster,
        findSite(cluster, nodes),
        printer,
        admin -> admin.removeNodes(nodes, wait.timeout));
    try {
      if (local.isPresent()) {
        local.get().deleteNodes(nodes);
      }
    } finally {
      RemovedNodeRevoker.revokeCertificates(config, nodes, spec.commandLine().getErr());
    }
  }

  /** The configuration of a local cluster is rewritten, and cannot list a part of a group. */
  private static void checkRemainingGroups(SiteConfig site, List<NodeConfig> removed) {
    if (site.countQueueGroups() > 1) {
      var _ = site.withoutNodes(removed);
    }
  }

  private List<NodeConfig> createNodes(ClusterSelector cluster, NewNodes newNodes)
      throws IOException {
    Checks.checkRange("--storage-nodes", newNodes.storageCount, 0, MAX_NEW_NODE_COUNT);
    Checks.checkRange("--queue-nodes", newNodes.queueCount, 0, MAX_NEW_NODE_COUNT);
    Checks.checkRange("--queue-group", newNodes.queueGroup, 1, QueueNodeConfig.MAX_GROUP);
    LocalClusterEditor local =
        cluster
            .attachLocalCluster()
            .orElseThrow(
                () ->
                    new ParameterException(
                        spec.commandLine(),
                        "--storage-nodes and --queue-nodes require --directory"));
    List<NodeConfig> nodes = new ArrayList<>();
    try (LinealClient client = cluster.connectToSelectedSite()) {
      NodeAdmin admin = new NodeAdmin(client, _ -> {});
      for (int index = 0; index < newNodes.storageCount; index++) {
        nodes.add(local.addStorageNode(admin));
      }
      if (newNodes.queueCount > 0) {
        nodes.addAll(local.addQueueNodes(admin, newNodes.queueCount, newNodes.queueGroup));
      }
    } catch (LinealException e) {
      throw new IOException(e.getMessage(), e);
    }
    return nodes;
  }

  private List<NodeConfig> findNodes(ClusterSelector cluster, List<String> names)
      throws IOException {
    var _ = cluster.readSeeds();
    ClusterConfig config =
        cluster
            .readConfig()
            .orElseThrow(
                () ->
                    new ParameterException(spec.commandLine(), "Specify --directory or --config"));
    List<NodeConfig> nodes = names.stream().map(config::getNode).distinct().toList();
    if (nodes.stream().map(NodeConfig::site).distinct().count() > 1) {
      throw new ParameterException(
          spec.commandLine(), "The nodes " + names + " are not of one site");
    }
    return nodes;
  }

  private static SiteConfig findSite(ClusterSelector cluster, List<NodeConfig> nodes)
      throws IOException {
    return cluster.readConfig().orElseThrow().getSite(nodes.getFirst().site());
  }

  /** Returns a change that applies {@code step} to {@code nodes}, and then waits for the moves. */
  private static Change combineSteps(List<NodeConfig> nodes, NodeStep step, Wait wait) {
    return admin -> {
      step.apply(admin, nodes);
      return wait.timeout.isZero()
          ? admin.listNodes()
          : admin.waitUntilSettled(nodes, wait.timeout);
    };
  }

  /**
   * Runs {@code change} at {@code site}, or if that is null at the site that the options select.
   */
  private void runChange(
      ClusterSelector cluster, @Nullable SiteConfig site, MembershipPrinter printer, Change change)
      throws IOException {
    List<QueueNodeConfig> queueNodes =
        cluster.readConfig().map(ClusterConfig::getQueueNodes).orElse(List.of());
    try (LinealClient client =
        site == null ? cluster.connectToSelectedSite() : cluster.connectToSite(site)) {
      NodeAdmin admin = new NodeAdmin(client, this::printProgress);
      printer.printReport(spec.commandLine().getOut(), change.apply(admin), queueNodes);
    } catch (LinealException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }
}

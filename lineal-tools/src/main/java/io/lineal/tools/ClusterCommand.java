package io.lineal.tools;

import io.lineal.cluster.LocalCluster;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "cluster",
    description = "Runs all sites on this machine, with a simulated WAN between them.",
    subcommands = {ClusterStartCommand.class, ClusterStatusCommand.class, ClusterLinkCommand.class})
final class ClusterCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "start-node",
      description =
          "Starts a node that is down, with whatever its data directory holds, and waits until it listens.")
  void startNode(
      @Mixin ClusterDirectoryOption directory,
      @Option(names = "--wait", description = "Also waits until the node has caught up.")
          boolean waitUntilReady,
      @Parameters(paramLabel = "NODE", description = "A node's name, or wan-proxy.") String name)
      throws IOException {
    LocalCluster cluster = directory.attachCluster();
    cluster.startNode(name);
    cluster.waitUntilNodeListens(name, LocalCluster.START_TIMEOUT);
    if (waitUntilReady) {
      cluster.waitUntilNodeReady(name, LocalCluster.START_TIMEOUT);
    }
    printProgress("Started " + name);
  }

  @Command(
      name = "restart",
      description =
          "Restarts nodes one at a time without failing requests, on the build of this command.")
  void restartNodes(
      @Mixin ClusterDirectoryOption directory,
      @Option(
              names = "--set",
              paramLabel = "KEY=VALUE",
              description = "Changes a setting in the cluster's file first.")
          @Nullable Map<String, String> settings,
      @Parameters(paramLabel = "NODE", arity = "0..*", description = "Default: every node.")
          @Nullable List<String> names)
      throws IOException {
    LocalCluster attached = directory.attachCluster();
    ClusterConfig config = attached.getConfig();
    List<NodeConfig> nodes =
        names == null ? config.getNodes() : names.stream().map(config::getNode).toList();
    LocalCluster cluster = settings == null ? attached : attached.changeSettings(settings);
    for (NodeConfig node : nodes) {
      cluster.waitUntilRestartable(node.name(), LocalCluster.START_TIMEOUT);
      cluster.restartNode(node.name());
      cluster.waitUntilRestartable(node.name(), LocalCluster.START_TIMEOUT);
      printProgress("Restarted " + node.name());
    }
  }

  @Command(name = "stop", description = "Stops every process and keeps the data.")
  void stopCluster(@Mixin ClusterDirectoryOption directory) throws IOException {
    directory.attachCluster().stop();
    printProgress("Stopped the cluster in " + directory.getPath());
  }

  @Command(name = "cut", description = "Silently cuts all WAN links of a site, or one link.")
  void cutLinks(
      @Mixin ClusterDirectoryOption directory,
      @Parameters(index = "0", paramLabel = "SITE", description = "The site to cut off.")
          String site,
      @Parameters(
              index = "1",
              arity = "0..1",
              paramLabel = "OTHER_SITE",
              description = "Cuts only the link to this site.")
          @Nullable String otherSite)
      throws IOException {
    LocalCluster cluster = directory.attachCluster();
    ClusterConfig config = cluster.getConfig();
    if (otherSite == null) {
      cluster.getWan().cutSite(config.getSite(site).id());
      printProgress("Cut every link of " + site);
    } else {
      cluster.getWan().cutLink(config.getSite(site).id(), config.getSite(otherSite).id());
      printProgress("Cut the link between %s and %s".formatted(site, otherSite));
    }
  }

  @Command(name = "heal", description = "Ends every cut. Delays and bandwidth caps stay.")
  void healLinks(@Mixin ClusterDirectoryOption directory) throws IOException {
    directory.attachCluster().getWan().heal();
    printProgress("Restored every link");
  }

  private void printProgress(String message) {
    spec.commandLine().getErr().println(message);
  }
}

package io.lineal.check.fault;

import io.lineal.admin.ClientCredentials;
import io.lineal.admin.UpgradeAdmin;
import io.lineal.admin.UpgradeReport;
import io.lineal.admin.UpgradeReport.State;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Fault;
import io.lineal.cluster.fault.NodeFaults;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.FormatLevel;
import io.lineal.security.SecurityDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The scenarios that start on the previous release. Each has one round. */
final class UpgradeScenarios {
  private static final Duration INTERRUPTED_STEP_TIMEOUT = Duration.ofSeconds(5);

  /** A node repairs a file that it cannot read from its peers, which no client would notice. */
  private static final Pattern REPAIR_MESSAGE =
      Pattern.compile(
          "replica of partition \\d+ has stopped|is copied from a peer|will be copied from other|is damaged");

  private final CheckContext context;
  private final NodeBuilds builds;

  private UpgradeScenarios(CheckContext context) {
    this.context = context;
    this.builds = context.getBuilds();
  }

  static void upgradeCluster(CheckContext context) throws IOException, InterruptedException {
    UpgradeScenarios round = new UpgradeScenarios(context);
    List<NodeConfig> nodes = context.config.getNodes();
    round.upgradeNodes(round.shuffleNodes());
    for (NodeConfig node : round.shuffleNodes()) {
      round.restartNode(node, /* isUpgraded= */ false, () -> {});
    }
    round.upgradeNodes(nodes);
    round.finalizeUpgrade();
    context.addFinalCheck(round::checkNothingRepaired);
    SiteConfig site = context.config.getSite(context.drawSite());
    for (NodeConfig node : List.of(site.queueNodes().getFirst(), site.storageNodes().getFirst())) {
      round.restartNode(node, /* isUpgraded= */ true, () -> round.checkDirectoryRefused(node));
    }
  }

  static void interruptUpgrade(CheckContext context) throws IOException, InterruptedException {
    UpgradeScenarios round = new UpgradeScenarios(context);
    for (SiteConfig site : context.config.sites()) {
      round.upgradeNodes(
          List.of(
              context.drawElement(site.queueNodes()), context.drawElement(site.storageNodes())));
    }
    round.failMixedCluster();
    round.upgradeNodes(
        round.shuffleNodes().stream()
            .filter(node -> !round.builds.isUpgraded(node.name()))
            .toList());
    round.finalizeDuringNewRequests();
  }

  /**
   * Idempotency keys, aliases and a secured cluster's master key need the current level, which the
   * nodes reach at different times.
   */
  private void finalizeDuringNewRequests() throws IOException, InterruptedException {
    AliasTraffic aliasTraffic = new AliasTraffic(context, "upgrade");
    IdempotencyScenario keyedTraffic = new IdempotencyScenario(context, /* siteCount= */ 1);
    Concurrently.Step faults =
        () -> {
          if (keyedTraffic.hasAnyResult()
              || aliasTraffic.counts.containsKey("alias_races_won")
              || context.monitor.countEncryptingNodes() > 0) {
            throw new IOException(
                "an idempotency key, an alias or a master key was used at the previous level");
          }
          interruptFinalize();
          context.waitUntilReady();
          NodeScenarios.killCluster(context);
          context.waitUntilReady();
        };
    aliasTraffic.runDuring(() -> keyedTraffic.runTrafficDuring(faults));
    new AliasScenario(context).checkEnd(aliasTraffic);
    if (SecurityDirectory.find(context.config).isPresent()) {
      context.waitForEvent(
          "every storage node to encrypt",
          () -> context.monitor.countEncryptingNodes() == context.config.getStorageNodes().size());
    }
  }

  /** Every failover, catch-up and copy here has a node of each build at one of its ends. */
  private void failMixedCluster() throws IOException, InterruptedException {
    SiteConfig site = context.config.getSite(context.drawSite());
    for (NodeConfig node : site.storageNodes()) {
      context.cluster.waitUntilRestartable(node.name(), NodeFaults.RECOVERY_TIMEOUT);
      context.expectIncrement(
          "failovers",
          site.id(),
          () -> context.nodes.freezeNode(node, context.getFailoverDuration()));
    }
    for (NodeConfig node : site.listNodes()) {
      context.nodes.killNode(node, context.getFailoverDuration());
      context.waitUntilReady();
    }
    for (NodeConfig node : site.listNodes()) {
      context.nodes.wipeNode(node);
      context.waitUntilReady();
    }
    WanScenarios.cutSiteUntilTrimmed(context);
    context.waitUntilReady();
    NodeScenarios.killCluster(context);
    context.waitUntilReady();
  }

  /** Kills a node before the command, one while it marks, and one before it raises the level. */
  private void interruptFinalize() throws IOException, InterruptedException {
    SiteConfig site = context.config.getSite(context.drawSite());
    NodeConfig queueNode = context.drawElement(site.queueNodes());
    NodeConfig storageNode = context.drawElement(site.storageNodes());
    context.nodes.failNodes(
        Fault.Kind.KILL,
        queueNode.name(),
        site.id(),
        List.of(queueNode),
        () -> checkFinalizeRefused(queueNode.name() + " is unreachable"));
    context.waitUntilReady();
    context.wan.cutSite(
        site.id(),
        () -> {
          killDuringFinalize(queueNode, "marking the directories");
          killDuringFinalize(storageNode, "marking the directories: done");
          finalizeUpgrade();
        });
  }

  /** Kills {@code node} when the command reports {@code progress}. It cannot succeed afterwards. */
  private void killDuringFinalize(NodeConfig node, String progress)
      throws IOException, InterruptedException {
    Consumer<String> killer =
        line -> {
          try {
            if (line.startsWith(progress)) {
              context.cluster.killNode(node.name());
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    context.log.recordFault(
        Fault.Kind.KILL,
        node,
        () -> {
          expectFinalizeFailure("not finished", killer);
          context.nodes.startNodes(List.of(node));
        });
  }

  private List<NodeConfig> shuffleNodes() {
    List<NodeConfig> nodes = new ArrayList<>(context.config.getNodes());
    Collections.shuffle(nodes, context.random);
    return nodes;
  }

  private void upgradeNodes(List<NodeConfig> nodes) throws IOException, InterruptedException {
    for (NodeConfig node : nodes) {
      if (node.equals(nodes.getLast())) {
        checkFinalizeRefused(node.name() + " runs an earlier release");
      }
      restartNode(node, /* isUpgraded= */ true, () -> {});
    }
  }

  private void restartNode(NodeConfig node, boolean isUpgraded, Concurrently.Step whileStopped)
      throws IOException, InterruptedException {
    context.cluster.waitUntilRestartable(node.name(), NodeFaults.RECOVERY_TIMEOUT);
    context.log.recordFault(
        Fault.Kind.ROLLING_RESTART,
        node,
        () -> {
          context.cluster.stopNode(node.name());
          whileStopped.run();
          builds.setUpgraded(node.name(), isUpgraded);
          context.nodes.startNodes(List.of(node));
        });
    context.cluster.waitUntilRestartable(node.name(), NodeFaults.RECOVERY_TIMEOUT);
  }

  private void checkFinalizeRefused(String cause) throws IOException {
    expectFinalizeFailure(cause, _ -> {});
    try (UpgradeAdmin admin = createAdmin()) {
      UpgradeReport report = admin.fetchReport();
      if (report.level() != FormatLevel.PREVIOUS
          || report.nodes().stream().anyMatch(node -> node.state().compareTo(State.MARKED) >= 0)) {
        throw new IOException("a refused finalization has changed the cluster: " + report);
      }
    }
  }

  private void expectFinalizeFailure(String cause, Consumer<String> onProgress) throws IOException {
    try (UpgradeAdmin admin = createAdmin()) {
      var _ = admin.finalizeUpgrade(INTERRUPTED_STEP_TIMEOUT, onProgress);
    } catch (IOException e) {
      if (String.valueOf(e.getMessage()).contains(cause)) {
        return;
      }
      throw e;
    }
    throw new IOException("the upgrade was finalized; expected the failure '" + cause + "'");
  }

  private void finalizeUpgrade() throws IOException {
    try (UpgradeAdmin admin = createAdmin()) {
      var _ = admin.finalizeUpgrade(NodeFaults.RECOVERY_TIMEOUT, context.log::printProgress);
    }
  }

  private UpgradeAdmin createAdmin() {
    return new UpgradeAdmin(
        context.config, site -> ClientCredentials.createBuilder(context.config, site).connect());
  }

  private void checkNothingRepaired() throws IOException {
    for (NodeConfig node : context.config.getNodes()) {
      try (Stream<String> lines = Files.lines(context.cluster.getLogFile(node.name()))) {
        Optional<String> line = lines.filter(REPAIR_MESSAGE.asPredicate()).findFirst();
        if (line.isPresent()) {
          throw new IOException(node.name() + " could not read its data: " + line.get());
        }
      }
    }
    long damagedCount = context.monitor.sumCounter("damaged_records", Fault.ALL_SITES);
    if (damagedCount > 0) {
      throw new IOException("the replicas found " + damagedCount + " damaged records; expected 0");
    }
  }

  /** Starts the previous release on the directory of a stopped node. */
  private void checkDirectoryRefused(NodeConfig node) throws IOException {
    Map<Path, FileTime> expected = readModificationTimes(node.dataDirectory());
    int logLength = Files.readString(context.cluster.getLogFile(node.name())).length();
    builds.setUpgraded(node.name(), false);
    context.cluster.startNode(node.name());
    context.waitForEvent(
        "the previous release to exit", () -> !context.cluster.isRunning(node.name()));
    String output = Files.readString(context.cluster.getLogFile(node.name())).substring(logLength);
    if (!output.contains("format")
        || !readModificationTimes(node.dataDirectory()).equals(expected)) {
      throw new IOException(
          "expected the previous release to refuse the format of %s, and to change no file; its output: %s"
              .formatted(node.name(), output));
    }
  }

  private static Map<Path, FileTime> readModificationTimes(Path directory) throws IOException {
    Map<Path, FileTime> times = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        times.put(path, Files.getLastModifiedTime(path));
      }
    }
    return times;
  }
}

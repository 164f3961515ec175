package io.lineal.check.fault;

import io.lineal.check.history.Fault;
import io.lineal.check.history.Fault.Kind;
import io.lineal.cluster.FileTrees;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import io.lineal.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Faults of processes and disks. Each method returns when its nodes are ready again. */
record NodeFaults(LocalCluster cluster, FaultLog log) {
  static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  void killNodes(String target, int site, List<? extends NodeConfig> nodes, Duration downtime)
      throws IOException, InterruptedException {
    log.recordFault(Kind.KILL, target, site, () -> crashAndRecover(nodes, downtime));
  }

  void killNode(NodeConfig node, Duration downtime) throws IOException, InterruptedException {
    killNodes(node.name(), node.site(), List.of(node), downtime);
  }

  void killSite(int site, Duration downtime) throws IOException, InterruptedException {
    killNodes("all nodes of " + getSiteName(site), site, listNodes(site), downtime);
  }

  void killCluster(Duration downtime) throws IOException, InterruptedException {
    killNodes("all nodes", Fault.ALL_SITES, cluster.getConfig().getNodes(), downtime);
  }

  /** Kills {@code node} again {@code uptime} after its restart. */
  void killDuringRecovery(NodeConfig node, Duration uptime)
      throws IOException, InterruptedException {
    log.recordFault(
        Kind.KILL_DURING_RECOVERY,
        node.name(),
        node.site(),
        () -> {
          sendKill(List.of(node));
          cluster.startNode(node.name());
          Thread.sleep(uptime);
          crashAndRecover(List.of(node), Duration.ZERO);
        });
  }

  void freezeNode(NodeConfig node, Duration duration) throws IOException, InterruptedException {
    log.recordFault(
        Kind.FREEZE,
        node.name(),
        node.site(),
        () -> {
          cluster.freezeNode(node.name());
          Thread.sleep(duration);
          cluster.resumeNode(node.name());
          cluster.waitUntilNodeReady(node.name(), RECOVERY_TIMEOUT);
        });
  }

  void restartNode(NodeConfig node) throws IOException, InterruptedException {
    log.recordFault(
        Kind.RESTART,
        node.name(),
        node.site(),
        () -> {
          checkRunning(node);
          cluster.restartNode(node.name());
        });
  }

  void wipeNode(NodeConfig node) throws IOException, InterruptedException {
    log.recordFault(
        Kind.WIPE,
        node.name(),
        node.site(),
        () -> {
          sendKill(List.of(node));
          cluster.wipeNode(node.name());
          startNodes(List.of(node));
        });
  }

  /** Copies the node's data, lets it run for {@code age}, and restarts it on the copy. */
  void rollBackNode(NodeConfig node, Duration age) throws IOException, InterruptedException {
    Path copy = node.dataDirectory().resolveSibling(node.name() + ".old");
    log.recordFault(
        Kind.ROLL_BACK,
        node.name(),
        node.site(),
        () -> {
          sendKill(List.of(node));
          copyTree(node.dataDirectory(), copy);
          startNodes(List.of(node));
          Thread.sleep(age);
          sendKill(List.of(node));
          cluster.wipeNode(node.name());
          copyTree(copy, node.dataDirectory());
          FileTrees.deleteTree(copy);
          startNodes(List.of(node));
        });
  }

  /** Kills {@code nodes} of {@code site} and erases their disks. It does not start them again. */
  void wipeNodes(Kind kind, int site, List<? extends NodeConfig> nodes)
      throws IOException, InterruptedException {
    log.recordFault(
        kind,
        getSiteName(site),
        site,
        () -> {
          sendKill(nodes);
          for (NodeConfig node : nodes) {
            cluster.wipeNode(node.name());
          }
        });
  }

  /** Discards the bytes that a cut holds, which the proxy would deliver even from a dead sender. */
  void restartProxy() throws IOException {
    cluster.killNode(LocalCluster.PROXY_NAME);
    cluster.startNode(LocalCluster.PROXY_NAME);
    cluster.waitUntilNodeReady(LocalCluster.PROXY_NAME, RECOVERY_TIMEOUT);
  }

  void sendKill(List<? extends NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      checkRunning(node);
    }
    cluster.killNode(nodes.stream().map(NodeConfig::name).toArray(String[]::new));
  }

  void startNodes(List<? extends NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      cluster.startNode(node.name());
    }
    for (NodeConfig node : nodes) {
      cluster.waitUntilNodeReady(node.name(), RECOVERY_TIMEOUT);
    }
  }

  void crashAndRecover(List<? extends NodeConfig> nodes, Duration downtime)
      throws IOException, InterruptedException {
    sendKill(nodes);
    Thread.sleep(downtime);
    startNodes(nodes);
  }

  private void checkRunning(NodeConfig node) throws IOException {
    if (!cluster.isRunning(node.name())) {
      throw new IOException(node.name() + " exited by itself");
    }
  }

  List<NodeConfig> listNodes(int site) {
    return cluster.getConfig().getNodes().stream().filter(node -> node.site() == site).toList();
  }

  private String getSiteName(int site) {
    return cluster.getConfig().getSite(site).name();
  }

  private static void copyTree(Path source, Path destination) throws IOException {
    PrivateFiles.prepareDirectory(destination);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, destination.resolve(source.relativize(path)));
      }
    }
  }
}

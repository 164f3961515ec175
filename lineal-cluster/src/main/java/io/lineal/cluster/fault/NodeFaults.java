package io.lineal.cluster.fault;

import io.lineal.cluster.FileTrees;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.cluster.fault.Fault.Kind;
import io.lineal.config.NodeConfig;
import io.lineal.files.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Faults of processes and disks. Each method returns when its nodes are ready again. */
public record NodeFaults(LocalCluster cluster, FaultLog log, Duration recoveryTimeout) {
  /** The {@code recoveryTimeout} for a cluster with little data. */
  public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  private interface NodeAction {
    void applyTo(String nodeName) throws IOException;
  }

  /**
   * Fails {@code nodes}, runs {@code whileDown}, and restores them, also if {@code whileDown}
   * throws.
   *
   * @param kind {@code KILL}, {@code FREEZE}, or {@code WIPE} for a kill that also erases the data
   */
  public void failNodes(
      Kind kind, String target, int site, List<? extends NodeConfig> nodes, Step whileDown)
      throws IOException, InterruptedException {
    log.recordFault(
        kind,
        target,
        site,
        () -> {
          switch (kind) {
            case KILL -> sendKill(nodes);
            case FREEZE -> applyToNodes(nodes, cluster::freezeNode);
            case WIPE -> killAndWipe(nodes);
            default ->
                throw new IllegalArgumentException(
                    "kind is " + kind + "; expected KILL, FREEZE or WIPE");
          }
          try (Closeable _ = () -> restoreNodes(kind, nodes)) {
            whileDown.run();
          }
          applyToNodes(nodes, this::waitUntilReady);
        });
  }

  public void killNodes(
      String target, int site, List<? extends NodeConfig> nodes, Duration downtime)
      throws IOException, InterruptedException {
    failNodes(Kind.KILL, target, site, nodes, () -> Thread.sleep(downtime));
  }

  public void killNode(NodeConfig node, Duration downtime)
      throws IOException, InterruptedException {
    killNodes(node.name(), node.site(), List.of(node), downtime);
  }

  public void killSite(int site, Duration downtime) throws IOException, InterruptedException {
    killNodes("all nodes of " + getSiteName(site), site, listNodes(site), downtime);
  }

  public void killCluster(Duration downtime) throws IOException, InterruptedException {
    killNodes("all nodes", Fault.ALL_SITES, cluster.getConfig().getNodes(), downtime);
  }

  /** Kills {@code node} again {@code uptime} after its restart. */
  public void killDuringRecovery(NodeConfig node, Duration uptime)
      throws IOException, InterruptedException {
    log.recordFault(
        Kind.KILL_DURING_RECOVERY,
        node,
        () -> {
          sendKill(List.of(node));
          cluster.startNode(node.name());
          Thread.sleep(uptime);
          crashAndRecover(List.of(node), Duration.ZERO);
        });
  }

  public void freezeNode(NodeConfig node, Duration duration)
      throws IOException, InterruptedException {
    failNodes(Kind.FREEZE, node.name(), node.site(), List.of(node), () -> Thread.sleep(duration));
  }

  public void restartNode(NodeConfig node) throws IOException, InterruptedException {
    log.recordFault(
        Kind.RESTART,
        node,
        () -> {
          checkRunning(node.name());
          cluster.restartNode(node.name());
        });
  }

  public void wipeNode(NodeConfig node) throws IOException, InterruptedException {
    failNodes(Kind.WIPE, node.name(), node.site(), List.of(node), () -> {});
  }

  /** Copies the node's data, lets it run for {@code age}, and restarts it on the copy. */
  public void rollBackNode(NodeConfig node, Duration age) throws IOException, InterruptedException {
    Path copy = node.dataDirectory().resolveSibling(node.name() + ".old");
    log.recordFault(
        Kind.ROLL_BACK,
        node,
        () -> {
          sendKill(List.of(node));
          copyTree(node.dataDirectory(), copy);
          startNodes(List.of(node));
          Thread.sleep(age);
          killAndWipe(List.of(node));
          copyTree(copy, node.dataDirectory());
          FileTrees.deleteTree(copy);
          startNodes(List.of(node));
        });
  }

  /** Kills {@code nodes} of {@code site} and erases their disks. It does not start them again. */
  public void wipeNodes(Kind kind, int site, List<? extends NodeConfig> nodes)
      throws IOException, InterruptedException {
    log.recordFault(kind, getSiteName(site), site, () -> killAndWipe(nodes));
  }

  /** Discards the bytes that a cut holds, which the proxy would deliver even from a dead sender. */
  public void restartProxy() throws IOException {
    cluster.killNode(LocalCluster.PROXY_NAME);
    cluster.startNode(LocalCluster.PROXY_NAME);
    waitUntilReady(LocalCluster.PROXY_NAME);
  }

  public void sendKill(List<? extends NodeConfig> nodes) throws IOException {
    applyToNodes(nodes, this::checkRunning);
    cluster.killNode(nodes.stream().map(NodeConfig::name).toArray(String[]::new));
  }

  public void startNodes(List<? extends NodeConfig> nodes) throws IOException {
    applyToNodes(nodes, cluster::startNode);
    applyToNodes(nodes, this::waitUntilReady);
  }

  public void crashAndRecover(List<? extends NodeConfig> nodes, Duration downtime)
      throws IOException, InterruptedException {
    sendKill(nodes);
    Thread.sleep(downtime);
    startNodes(nodes);
  }

  public List<NodeConfig> listNodes(int site) {
    return cluster.getConfig().getNodes().stream().filter(node -> node.site() == site).toList();
  }

  /** Clears the interrupt status meanwhile, because it would abort the restore too. */
  private void restoreNodes(Kind kind, List<? extends NodeConfig> nodes) throws IOException {
    boolean wasInterrupted = Thread.interrupted();
    try {
      applyToNodes(nodes, kind == Kind.FREEZE ? cluster::resumeNode : cluster::startNode);
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void killAndWipe(List<? extends NodeConfig> nodes) throws IOException {
    sendKill(nodes);
    applyToNodes(nodes, cluster::wipeNode);
  }

  public void waitUntilReady(String name) throws IOException {
    cluster.waitUntilNodeReady(name, recoveryTimeout);
  }

  private void checkRunning(String name) throws IOException {
    if (!cluster.isRunning(name)) {
      throw new IOException(name + " exited by itself");
    }
  }

  private static void applyToNodes(List<? extends NodeConfig> nodes, NodeAction action)
      throws IOException {
    for (NodeConfig node : nodes) {
      action.applyTo(node.name());
    }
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

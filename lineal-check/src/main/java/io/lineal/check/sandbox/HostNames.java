package io.lineal.check.sandbox;

import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Gives the first queue node and the first storage node of a cluster a host name and a loopback
 * address of their own, in a file that replaces /etc/hosts within the sandbox.
 */
public final class HostNames {
  private final Path file;
  private final Map<String, String> addresses = new TreeMap<>();
  private int addressCount;

  HostNames(Path file, ClusterConfig config) throws IOException {
    this.file = file;
    for (NodeConfig node : listNamedNodes(config)) {
      assignAddress(node);
    }
    Programs.runProgram("mount", "--bind", file, "/etc/hosts");
  }

  public static List<NodeConfig> listNamedNodes(ClusterConfig config) {
    return List.of(config.getQueueNodes().getFirst(), config.getStorageNodes().getFirst());
  }

  /** Names need {@code insecure}, which exposes nothing: the sandbox has only loopback. */
  static ClusterConfig addNames(ClusterConfig config) {
    SiteConfig site = config.sites().getFirst();
    List<QueueNodeConfig> queueNodes = new ArrayList<>(site.queueNodes());
    queueNodes.set(0, addName(queueNodes.getFirst()));
    List<StorageNodeConfig> storageNodes = new ArrayList<>(site.storageNodes());
    storageNodes.set(0, addName(storageNodes.getFirst()));
    return new ClusterConfig(
            config.name(),
            config.partitionCount(),
            config.replicaCount(),
            config.securityDirectory().isEmpty(),
            config.securityDirectory(),
            config.wanProxy(),
            config.settings(),
            config.sites())
        .withSite(
            new SiteConfig(site.id(), site.name(), storageNodes, queueNodes, site.roundTrips()));
  }

  public String getAddress(NodeConfig node) {
    return Objects.requireNonNull(addresses.get(getHostName(node)));
  }

  /** Points the node's name to an address that no node has had. */
  public void assignAddress(NodeConfig node) throws IOException {
    addressCount++;
    addresses.put(getHostName(node), "127.0.1." + addressCount);
    List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
    addresses.forEach((name, address) -> lines.add(address + " " + name));
    // A mounted file cannot be replaced, and a lookup must never find it empty.
    Files.write(file, lines, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private static String getHostName(NodeConfig node) {
    return node.name() + ".test";
  }

  private static QueueNodeConfig addName(QueueNodeConfig node) {
    return new QueueNodeConfig(
        node.site(),
        node.name(),
        getHostName(node),
        node.bookiePort(),
        node.zookeeperPort(),
        node.quorumPort(),
        node.electionPort(),
        node.repairPort(),
        node.dataDirectory());
  }

  private static StorageNodeConfig addName(StorageNodeConfig node) {
    return new StorageNodeConfig(
        node.id(),
        node.site(),
        node.name(),
        getHostName(node),
        node.nativePort(),
        node.httpPort(),
        node.respPort(),
        node.respPortCount(),
        node.dataDirectory());
  }
}

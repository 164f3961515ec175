package io.lineal.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.LinealClient;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Limits;
import io.lineal.protocol.wire.StatusFrame;
import io.lineal.protocol.wire.StatusRequestFrame;
import io.lineal.queue.QueueNode;
import io.lineal.queue.QueueNodeSettings;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Real storage and queue nodes on real sockets. Storage nodes are addressed by their IDs. */
final class TestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ClusterConfig config;
  private final Map<Integer, QueueNode> queueNodes = new HashMap<>();
  private final Map<Integer, StorageNode> storageNodes = new HashMap<>();
  private final Map<Integer, Process> processes = new HashMap<>();
  private final Map<Integer, LinealClient> clients = new HashMap<>();

  private final FormatLevel newClusterLevel;

  TestCluster(ClusterConfig config) {
    this(config, FormatLevel.CURRENT);
  }

  TestCluster(ClusterConfig config, FormatLevel newClusterLevel) {
    this.newClusterLevel = newClusterLevel;
    this.config = config;
  }

  ClusterConfig getConfig() {
    return config;
  }

  StorageNodeConfig getNode(int node) {
    return config.getStorageNodes().get(node);
  }

  /** Starts every node that is not running, and waits until all are ready. */
  void startAll() throws IOException {
    for (SiteConfig site : config.sites()) {
      if (!queueNodes.containsKey(site.id())) {
        startQueue(site.id());
      }
    }
    for (StorageNodeConfig node : config.getStorageNodes()) {
      if (!storageNodes.containsKey(node.id()) && !processes.containsKey(node.id())) {
        startNode(node.id());
      }
    }
    config.getStorageNodes().forEach(node -> waitUntilReady(node.id()));
  }

  void startQueue(int site) throws IOException {
    SiteConfig siteConfig = config.sites().get(site);
    queueNodes.put(
        site,
        QueueNode.start(
            new QueueNodeSettings(
                QueueAddresses.describeSite(config, site),
                QueueAddresses.listForSite(siteConfig),
                0,
                siteConfig.queueNodes().getFirst().dataDirectory())));
  }

  void stopQueue(int site) {
    requireNonNull(queueNodes.remove(site)).close();
  }

  StorageNode startNode(int node) throws IOException {
    StorageNode started = StorageNode.start(config, getNode(node).name(), newClusterLevel);
    storageNodes.put(node, started);
    return started;
  }

  void stopNode(int node) {
    requireNonNull(storageNodes.remove(node)).close();
  }

  /** Starts {@code node} in a JVM of its own, so that it can be killed. */
  void startProcess(int node) throws IOException {
    Path dataDirectory = getNode(node).dataDirectory();
    Path configFile = dataDirectory.resolveSibling("cluster.toml");
    config.write(configFile);
    String java = ProcessHandle.current().info().command().orElseThrow();
    processes.put(
        node,
        new ProcessBuilder(
                java,
                "-Xmx512m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                ChildNode.class.getName(),
                configFile.toString(),
                getNode(node).name())
            .redirectErrorStream(true)
            .redirectOutput(dataDirectory.resolveSibling(getNode(node).name() + ".log").toFile())
            .start());
  }

  void killProcess(int node) {
    requireNonNull(processes.remove(node)).destroyForcibly().onExit().join();
  }

  LinealClient getClient(int site) {
    return clients.computeIfAbsent(
        site,
        _ ->
            LinealClient.builder()
                .seeds(
                    config.sites().get(site).storageNodes().stream()
                        .map(node -> node.getNativeAddress().toString())
                        .toList())
                .timeout(Limits.MAX_TIMEOUT)
                .connect());
  }

  JsonNode getStatus(int node) throws IOException {
    try (WireClient client = WireClient.connect(getNode(node), 0)) {
      client.send(new StatusRequestFrame(1));
      return new ObjectMapper().readTree(client.receive(StatusFrame.class).json());
    }
  }

  /** Returns the sum of one counter over the replicas of {@code node}. */
  long getCounter(int node, String name) throws IOException {
    return getStatus(node)
        .get("replicas")
        .valueStream()
        .mapToLong(replica -> replica.get("counters").get(name).asLong())
        .sum();
  }

  /** Returns the partitions whose replica on {@code node} has the boolean {@code member} set. */
  List<Integer> listPartitions(int node, String member) throws IOException {
    return getStatus(node)
        .get("replicas")
        .valueStream()
        .filter(replica -> replica.get(member).asBoolean())
        .map(replica -> replica.get("partition").asInt())
        .toList();
  }

  void waitUntilReady(int node) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              JsonNode status = getStatus(node);
              assertThat(status.get("ready").asBoolean()).as("ready in %s", status).isTrue();
            });
  }

  @Override
  public void close() {
    stopAll();
  }

  /** Stops every node and keeps the data. */
  void stopAll() {
    clients.values().forEach(LinealClient::close);
    clients.clear();
    List.copyOf(processes.keySet()).forEach(this::killProcess);
    List.copyOf(storageNodes.keySet()).forEach(this::stopNode);
    List.copyOf(queueNodes.keySet()).forEach(this::stopQueue);
  }

  /**
   * The main class of {@link #startProcess}. It ends with the test's JVM, which closes its input.
   */
  static final class ChildNode {
    private ChildNode() {}

    static void main(String[] arguments) throws IOException {
      StorageNode.start(ClusterConfig.read(Path.of(arguments[0])), arguments[1]);
      System.in.transferTo(OutputStream.nullOutputStream());
      Runtime.getRuntime().halt(0);
    }
  }
}

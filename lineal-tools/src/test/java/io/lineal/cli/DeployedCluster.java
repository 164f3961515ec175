package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A cluster of one partition whose nodes run as in docs/deployment.md. It uses only commands and
 * the configuration file, so its tests also compile against 0.1.0.
 */
final class DeployedCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Overrides a storage node's heap, which is sized for the machine, and the JVM's name cache. */
  static final String JAVA_OPTIONS =
      "-Xms64m -Xmx384m -XX:SoftMaxHeapSize=256m -Dsun.net.inetaddr.ttl=0";

  private final Path directory;
  private final Distribution distribution;
  private final List<String> configLines = new ArrayList<>();
  private final List<Object> clientOptions = new ArrayList<>();
  private final Map<String, Process> processesByNode = new HashMap<>();
  private final List<Process> processes = new ArrayList<>();
  private int nextPort;

  DeployedCluster(Path directory, int basePort) throws IOException {
    this.directory = directory;
    distribution = new Distribution(directory.resolve("distribution"));
    nextPort = basePort;
    clientOptions.addAll(List.of("--config", getConfigFile()));
    addConfig(
        """
        name = "test"
        partitions = 1
        replicas = 1
        storage.threads = 1
        replication.history_size = "32MiB"
        """);
  }

  Path getConfigFile() {
    return directory.resolve("lineal.toml");
  }

  /** Appends {@code text} to the last table of the configuration file. */
  void addConfig(String text) throws IOException {
    configLines.add(text);
    Files.write(getConfigFile(), configLines);
  }

  void addSite(String name) throws IOException {
    addConfig("[[sites]]\nname = \"" + name + "\"");
  }

  /** Returns the node's native port, which the HTTP port follows. */
  int addStorageNode(String name, String host) throws IOException {
    return addNode("storage", name, host, List.of("native", "http", "resp"));
  }

  void addQueueNode(String name, String host) throws IOException {
    addNode("queue", name, host, List.of("bookie", "zookeeper", "quorum", "election", "repair"));
  }

  /** Nodes with different hosts can share ports. */
  void setNextPort(int port) {
    nextPort = port;
  }

  private int addNode(String role, String name, String host, List<String> portNames)
      throws IOException {
    addConfig(
        """
        [[sites.%s_nodes]]
        name = "%s"
        host = "%s"
        data_directory = "%s"
        """
            .formatted(role, name, host, name));
    int firstPort = nextPort;
    for (String portName : portNames) {
      addConfig(portName + "_port = " + nextPort++);
    }
    return firstPort;
  }

  /** Needs {@code security_directory} and all nodes in the configuration file. */
  void createCredentials() throws IOException {
    runCommand("certs", "create", "--config", getConfigFile()).assertSuccess();
    String token =
        runCommand("identity", "add", "writer", "--config", getConfigFile(), "--rights", "write")
            .assertSuccess()
            .output();
    clientOptions.addAll(
        List.of("--token-file", Files.writeString(directory.resolve("token"), token)));
  }

  /** The command's output goes to {@link #readLog} of {@code logName}. */
  Process startCommand(String logName, String javaOptions, Object... arguments) throws IOException {
    processes.add(distribution.startCommand(javaOptions, getLogFile(logName), arguments));
    return processes.getLast();
  }

  Process startNode(String name, String javaOptions) throws IOException {
    processesByNode.put(
        name,
        startCommand(name, javaOptions, "server", "--config", getConfigFile(), "--node", name));
    return getProcess(name);
  }

  Process getProcess(String name) {
    return requireNonNull(processesByNode.get(name));
  }

  void killNode(String name) {
    getProcess(name).destroyForcibly().onExit().join();
  }

  private Path getLogFile(String name) {
    return directory.resolve(name + ".log");
  }

  String readLog(String name) throws IOException {
    return Files.readString(getLogFile(name));
  }

  /** Waits until the node has logged {@code text} at least {@code expectedCount} times. */
  void waitForLog(String name, String text, int expectedCount) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(readLog(name).lines())
                    .filteredOn(line -> line.contains(text))
                    .hasSizeGreaterThanOrEqualTo(expectedCount));
  }

  /** Writes one record at the first site. */
  CommandResult writeRecord() {
    return runCommand(
        Stream.concat(Stream.of("set", "ada", "name=Ada"), clientOptions.stream()).toArray());
  }

  void waitUntilWritable() {
    await().atMost(TIMEOUT).untilAsserted(() -> writeRecord().assertSuccess());
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}

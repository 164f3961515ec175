package io.lineal.fuzz;

import io.lineal.cli.Lineal;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.StorageNodeConfig;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A storage process with the least memory that a node is ever given, and few file descriptors. */
final class SmallNode implements AutoCloseable {
  static final int MAX_FILE_COUNT = 4096;
  static final int SHARD_COUNT = 2;

  private static final Pattern FAILURE =
      Pattern.compile(
          "OutOf\\w*MemoryError|Too many open files|A task raised an exception"
              + "|(WARN|ERROR) .*] (FramedConnection|PipeliningHandler|Problem|Errors|ReplicaSupervisor):");

  private final LocalCluster cluster =
      LocalCluster.start(
          ClusterOptions.forTemporaryDirectory()
              .withSiteCount(1)
              .withStorageNodeCount(1)
              .withQueueNodeCount(1)
              .withSetting("storage.threads", Integer.toString(SHARD_COUNT)));
  private final StorageNodeConfig config = cluster.getConfig().getStorageNodes().getFirst();
  private final Path logFile = cluster.getLogFile(config.name());
  private final Process process;

  SmallNode() throws IOException {
    cluster.killNode(config.name());
    process = createProcessBuilder().start();
    cluster.waitUntilNodeReady(config.name(), LocalCluster.START_TIMEOUT);
  }

  StorageNodeConfig getConfig() {
    return config;
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Returns the log from its first report of an exhausted resource or an unhandled exception. */
  List<String> listFailures() throws IOException {
    try (Stream<String> lines = Files.lines(logFile)) {
      return lines.dropWhile(FAILURE.asPredicate().negate()).limit(30).toList();
    }
  }

  private ProcessBuilder createProcessBuilder() {
    ProcessBuilder builder =
        new ProcessBuilder(
                "prlimit",
                "--nofile=" + MAX_FILE_COUNT,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                // These two make it a process of the cluster, which also ends it if this JVM dies.
                "-Dlineal.cluster=" + cluster.getDirectory(),
                "-Dlineal.process=" + config.name(),
                "-Djava.io.tmpdir=" + cluster.getDirectory())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder
        .command()
        .addAll(JvmOptions.forNode(cluster.getConfig(), config, new Machine(2, 1 << 30)));
    builder
        .command()
        .addAll(
            List.of(
                Lineal.class.getName(),
                "server",
                "--config",
                cluster.getDirectory().resolve("cluster.toml").toString(),
                "--node",
                config.name()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }
}

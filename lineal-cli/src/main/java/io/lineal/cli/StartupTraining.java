package io.lineal.cli;

import io.lineal.admin.Json;
import io.lineal.config.ClusterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Runs the code with which commands start, so that bin/lineal can record the JVM's ahead-of-time
 * cache without a cluster (journal/command-start-time.md).
 */
public final class StartupTraining {
  private StartupTraining() {}

  /** The only argument is a directory for temporary files. */
  public static void main(String[] arguments) throws IOException {
    Path configFile = Path.of(arguments[0], "training.toml");
    // The listener never answers, so the read ends at its connect timeout.
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      Files.writeString(configFile, formatConfig(listener.getLocalPort()));
      var _ = ClusterConfig.read(configFile); // The command would only print an error.
      String[] command = {"get", "--config", configFile.toString(), "key"};
      var _ = Lineal.runCommand(Lineal.createRootCommand(), command);
    }
    JvmOptionsPrinter.main(
        new String[] {"server", "--config", configFile.toString(), "--node", "storage"});
    var _ = Json.format(Map.of("values", List.of(1L, "text", true)));
  }

  private static String formatConfig(int nativePort) {
    return String.format(
        Locale.ROOT,
        """
      name = "training"
      partitions = 1
      replicas = 1

      [[sites]]
      name = "site"

      [[sites.storage_nodes]]
      name = "storage"
      host = "127.0.0.1"
      data_directory = "storage"
      native_port = %d
      http_port = 1
      resp_port = 2

      [[sites.queue_nodes]]
      name = "queue"
      host = "127.0.0.1"
      data_directory = "queue"
      bookie_port = 3
      zookeeper_port = 4
      quorum_port = 5
      election_port = 6
      repair_port = 7
      """,
        nativePort);
  }
}

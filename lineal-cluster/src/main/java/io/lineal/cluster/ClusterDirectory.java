package io.lineal.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lineal.config.ClusterConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The files of a local cluster.
 *
 * @param root a real path, because it identifies the cluster's processes
 */
record ClusterDirectory(Path root) {
  private static final String CONFIG_FILE_NAME = "cluster.toml";

  static ClusterDirectory create(Path path) throws IOException {
    return new ClusterDirectory(Files.createDirectories(path).toRealPath());
  }

  static ClusterDirectory open(Path path) throws IOException {
    if (!Files.exists(path.resolve(CONFIG_FILE_NAME))) {
      throw new IOException(
          "%s holds no cluster (%s is missing); create one with 'lineal cluster start'"
              .formatted(path, CONFIG_FILE_NAME));
    }
    return new ClusterDirectory(path.toRealPath());
  }

  Path getConfigFile() {
    return root.resolve(CONFIG_FILE_NAME);
  }

  ClusterConfig readConfig() {
    return ClusterConfig.read(getConfigFile());
  }

  Path getSecurityDirectory() {
    return root.resolve("security");
  }

  Path getWanStateFile() {
    return root.resolve("wan.json");
  }

  Path getDataDirectory(String processName) {
    return root.resolve("data").resolve(processName);
  }

  Path getLogDirectory() {
    return root.resolve("logs");
  }

  Path getLogFile(String processName) {
    return getLogDirectory().resolve(processName + ".log");
  }

  /** Holds native libraries that a JVM unpacks, which SIGKILL would leave in the system's /tmp. */
  Path getTemporaryDirectory(String processName) {
    return root.resolve("tmp").resolve(processName);
  }

  /** Excludes other processes that would start nodes here, until the result is closed. */
  Closeable acquireLock() throws IOException {
    FileChannel channel = FileChannel.open(root.resolve("cluster.lock"), CREATE, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("another command is starting the cluster in " + root);
    }
    return channel;
  }
}

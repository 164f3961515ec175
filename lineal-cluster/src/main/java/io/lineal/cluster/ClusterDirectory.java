package io.lineal.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lineal.admin.LocalClusterFiles;
import io.lineal.admin.Polling;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Units;
import io.lineal.files.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The files of a local cluster.
 *
 * @param root a real path, because it identifies the cluster's processes
 */
record ClusterDirectory(Path root) {
  private static final String NEXT_SITE_ID_FILE_NAME = "next-site-id";

  /** Outlasts other commands that each start one node. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(10);

  static ClusterDirectory create(Path path) throws IOException {
    return new ClusterDirectory(Files.createDirectories(path).toRealPath());
  }

  static ClusterDirectory open(Path path) throws IOException {
    return new ClusterDirectory(LocalClusterFiles.resolveRoot(path));
  }

  Path getConfigFile() {
    return root.resolve(LocalClusterFiles.CONFIG_FILE_NAME);
  }

  ClusterConfig readConfig() {
    return ClusterConfig.read(getConfigFile());
  }

  /** Returns an ID above those of {@code config}, and above those of removed sites. */
  int findNextSiteId(ClusterConfig config) throws IOException {
    Path file = root.resolve(NEXT_SITE_ID_FILE_NAME);
    return Math.max(
        config.sites().getLast().id() + 1,
        Files.exists(file) ? Units.parseInteger(Files.readString(file).strip()) : 0);
  }

  void saveNextSiteId(ClusterConfig config) throws IOException {
    DurableFiles.writeString(root.resolve(NEXT_SITE_ID_FILE_NAME), findNextSiteId(config) + "\n");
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
    try {
      if (!Polling.waitUntil(LOCK_TIMEOUT, () -> channel.tryLock() != null)) {
        throw new IOException("another command is starting the cluster in " + root);
      }
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }
}

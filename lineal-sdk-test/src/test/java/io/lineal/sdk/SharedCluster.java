package io.lineal.sdk;

import static org.awaitility.Awaitility.await;

import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.StorageNodeConfig;
import io.lineal.security.SecurityDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/** One secured cluster of two sites for all tests. Its processes end with this JVM. */
final class SharedCluster {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final int PARTITION_COUNT = 4;
  static final LocalCluster CLUSTER = startCluster();

  private SharedCluster() {}

  private static LocalCluster startCluster() {
    try {
      return LocalCluster.start(
          ClusterOptions.forTemporaryDirectory()
              .withSecure(true)
              .withSiteCount(2)
              .withQueueNodeCount(1)
              .withPartitionCount(PARTITION_COUNT));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static List<StorageNodeConfig> listNodes(int site) {
    return CLUSTER.getConfig().sites().get(site).storageNodes();
  }

  static String getUrl(StorageNodeConfig node) {
    return "https://" + node.getHttpAddress();
  }

  static Path getTrustFile() {
    return getSecurityDirectory().getTrustFile();
  }

  static String readAdminToken() throws IOException {
    return Files.readString(getSecurityDirectory().getAdminTokenFile()).strip();
  }

  private static SecurityDirectory getSecurityDirectory() {
    return SecurityDirectory.find(CLUSTER.getConfig()).orElseThrow();
  }

  /** Kills {@code node}, and restarts it once {@code progress} has risen by {@code stepCount}. */
  static void killAndRestartNode(StorageNodeConfig node, LongSupplier progress, int stepCount)
      throws IOException {
    CLUSTER.killNode(node.name());
    try {
      long expected = progress.getAsLong() + stepCount;
      await().atMost(TIMEOUT).until(() -> progress.getAsLong() >= expected);
    } finally {
      CLUSTER.startNode(node.name());
      CLUSTER.waitUntilReady(TIMEOUT);
    }
  }
}

package io.lineal.server;

import io.lineal.config.ClusterConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.Settings;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Creates cluster configurations on free loopback ports. */
public final class TestConfigs {
  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  // Below the ranges of local clusters too, which the tests of other modules start meanwhile.
  private static final int FIRST_PORT = 4_000;
  private static final int PORT_COUNT = 2_000;
  private static final AtomicLong PORT_INDEX = new AtomicLong(ProcessHandle.current().pid() * 197);

  private TestConfigs() {}

  /**
   * Site {@code i} is named {@code site<i>}, and its nodes {@code site<i>-storage<j>} and {@code
   * site<i>-queue}.
   */
  public static ClusterConfig create(
      Path directory, int siteCount, int storageNodeCount, int partitionCount) {
    List<SiteConfig> sites = new ArrayList<>();
    for (int site = 0; site < siteCount; site++) {
      List<StorageNodeConfig> storageNodes = new ArrayList<>();
      for (int index = 0; index < storageNodeCount; index++) {
        String name = "site" + site + "-storage" + index;
        storageNodes.add(
            new StorageNodeConfig(
                site * storageNodeCount + index,
                site,
                name,
                "127.0.0.1",
                findFreePort(),
                findFreePort(),
                findFreePort(),
                directory.resolve(name)));
      }
      String queueName = "site" + site + "-queue";
      QueueNodeConfig queueNode =
          new QueueNodeConfig(
              site,
              queueName,
              "127.0.0.1",
              findFreePort(),
              findFreePort(),
              findFreePort(),
              findFreePort(),
              findFreePort(),
              directory.resolve(queueName));
      sites.add(new SiteConfig(site, "site" + site, storageNodes, List.of(queueNode), Map.of()));
    }
    Settings settings =
        Settings.DEFAULTS
            .withValue(Settings.CACHE_SIZE, "64MiB")
            .withValue(Settings.HISTORY_SIZE, "16MiB");
    return new ClusterConfig(
        "test",
        partitionCount,
        Math.min(2, storageNodeCount),
        false,
        Optional.empty(),
        settings,
        sites);
  }

  static int findFreePort() {
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      int port = FIRST_PORT + (int) (PORT_INDEX.getAndIncrement() % PORT_COUNT);
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (IOException _) {
        // In use: try the next port.
      }
    }
    throw new IllegalStateException("no free port among " + PORT_COUNT + " from " + FIRST_PORT);
  }
}

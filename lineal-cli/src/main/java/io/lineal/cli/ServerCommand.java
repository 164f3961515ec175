package io.lineal.cli;

import io.lineal.admin.ListenPorts;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.encryption.Keyring;
import io.lineal.files.PrivateFiles;
import io.lineal.net.HostResolver;
import io.lineal.queue.QueueNode;
import io.lineal.queue.QueueNodeSettings;
import io.lineal.security.SecurityLoader;
import io.lineal.server.QueueAddresses;
import io.lineal.server.QueueHttpServer;
import io.lineal.server.StorageNode;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.Machine;
import io.lineal.server.process.ThreadPinner;
import io.lineal.server.replica.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Runs one storage node or queue node in the foreground.")
final class ServerCommand implements Callable<Integer>, JvmOptionsProvider {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The TOML file that all nodes share.")
  private Path configFile;

  @Option(names = "--node", required = true, paramLabel = "NAME", description = "The node to run.")
  private String nodeName;

  @Option(
      names = "--insecure",
      description = "Allows hosts other than loopback, without TLS or authentication.")
  private boolean insecure;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a setting.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  /** {@link ThreadPinner} says what this gains, and when to use it (journal/cpu-placement.md). */
  @Option(
      names = "--shard-cpus",
      split = ",",
      paramLabel = "CPU",
      description = "Pins each shard thread of a storage node to one CPU (Linux).")
  private List<Integer> shardCpus = new ArrayList<>();

  @Option(
      names = "--drain-delay",
      paramLabel = "DURATION",
      defaultValue = "2s",
      description =
          "How long a storage node serves after SIGTERM and its handover, while it reports that it is not ready. Default: ${DEFAULT-VALUE}.")
  private Duration drainDelay;

  @Override
  public Integer call() throws IOException, InterruptedException {
    HostResolver.shortenJvmCache();
    ClusterConfig config = readConfig();
    NodeConfig node = config.getNode(nodeName);
    ListenPorts.checkAvailable(node.name(), node.getListenAddresses());
    if (node instanceof StorageNodeConfig storageNode) {
      DataDirectory.checkStoresConverted(config, storageNode);
    }
    PrivateFiles.prepareDirectory(node.dataDirectory());
    switch (node) {
      case StorageNodeConfig storageNode -> runStorageNode(config, storageNode);
      case QueueNodeConfig queueNode -> runQueueNode(config, queueNode);
    }
    return ExitCode.OK;
  }

  @Override
  public List<String> getJvmOptions() {
    ClusterConfig config = readConfig();
    return JvmOptions.forNode(config, config.getNode(nodeName), Machine.detect());
  }

  private ClusterConfig readConfig() {
    return ClusterConfig.read(configFile, insecure).withOverrides(overrides);
  }

  private void runStorageNode(ClusterConfig config, StorageNodeConfig self)
      throws IOException, InterruptedException {
    Machine.detect().checkStorageNodeFits(config, self, Runtime.getRuntime().maxMemory());
    ThreadPinner.start(shardCpus, config.getThreadCount(self.id()));
    StorageNode node = StorageNode.start(config, self.name());
    ServerLifecycle.closeAtExit(() -> node.drainAndClose(drainDelay), drainDelay);
    node.awaitTermination();
  }

  /** The process halts after this, so the audit log cannot be left to the main thread. */
  private static void closeQueueNode(QueueNode node, SecurityLoader security) {
    try (security) {
      node.close();
    }
  }

  private static void runQueueNode(ClusterConfig config, QueueNodeConfig self)
      throws IOException, InterruptedException {
    ThreadPinner.start(List.of(), /* shardCount= */ 0);
    SiteConfig site = config.getSite(self.site());
    try (SecurityLoader security = new SecurityLoader()) {
      QueueNode node =
          QueueNode.start(
              new QueueNodeSettings(
                  QueueAddresses.describeSite(config, self.site()),
                  QueueAddresses.listForSite(site),
                  site.queueNodes().indexOf(self),
                  self.listenHost(),
                  self.dataDirectory(),
                  config.settings().getMaxFileAge(),
                  security.loadTls(config, self)));
      security.startAuditLog(config, self, Keyring.createEmpty()); // Its events have no keys.
      ServerLifecycle.closeAtExit(() -> closeQueueNode(node, security), Duration.ZERO);
      try (QueueHttpServer _ =
          self.findHttpAddress().isEmpty()
              ? null
              : new QueueHttpServer(
                  config, self, node::findHealth, security.loadSecurity(config, self))) {
        node.awaitTermination();
      }
    }
  }
}

package io.lineal.server;

import com.google.common.io.MoreFiles;
import io.lineal.client.ClientBuilder;
import io.lineal.client.LinealClient;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.Settings;
import io.lineal.config.SiteConfig;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKeys;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Limits;
import io.lineal.protocol.admin.AdminCommand;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.security.NodeSecurity;
import io.lineal.security.SecurityDirectory;
import io.lineal.server.net.Shard;
import io.lineal.server.replica.DataDirectory;
import io.lineal.server.replica.ReplicaManager;
import io.lineal.store.StoreEngine;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Two sites of one node and one partition each, on one thread of this process. They share only the
 * host and the security settings with the real node, and otherwise use its classes, since compiled
 * code is discarded when it meets another class.
 */
final class ScratchCluster implements AutoCloseable {
  private static final String NAME = "warm-up";
  private static final int SITE_COUNT = 2;
  private static final int PARTITION = 0;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
  private static final Map<String, String> SETTINGS =
      Map.of(
          Settings.THREADS,
          "1",
          Settings.CACHE_SIZE,
          "8MiB",
          Settings.HISTORY_SIZE,
          "2MiB",
          Settings.APPEND_INTERVAL,
          "1ms",
          Settings.DEFAULT_SITES,
          "1",
          Settings.SUSPICION_TIMEOUT,
          "100ms");

  private final ResourceStack resources = new ResourceStack();
  private final List<LinealClient> clients = new ArrayList<>();
  private final @Nullable NodeSecurity security;

  private ScratchCluster(@Nullable NodeSecurity security) {
    this.security = security;
  }

  /** Starts the cluster in a subdirectory of the data directory of {@code realNode}. */
  static ScratchCluster start(
      ClusterConfig realConfig, StorageNodeConfig realNode, @Nullable NodeSecurity security)
      throws IOException {
    // A translated host may forward no scratch port, and the certificate names no other host.
    boolean isTranslated = !realNode.listenHost().equals(realNode.host());
    String host = isTranslated ? "127.0.0.1" : realNode.host();
    ScratchCluster cluster = new ScratchCluster(isTranslated ? null : security);
    try {
      Path directory = realNode.dataDirectory().resolve(NAME);
      deleteDirectory(directory);
      cluster.resources.add(() -> deleteDirectory(directory));
      cluster.startNodes(createConfig(realConfig, host, directory));
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Returns one client for each site. */
  List<LinealClient> getClients() {
    return List.copyOf(clients);
  }

  @Override
  public void close() {
    resources.close();
  }

  private void startNodes(ClusterConfig config) throws IOException {
    List<DataDirectory> directories = new ArrayList<>();
    List<StoreEngine> engines = new ArrayList<>();
    for (StorageNodeConfig node : config.getStorageNodes()) {
      directories.add(resources.add(DataDirectory.open(config, node)));
      directories.getLast().getFormatLevel().setInitialLevel(FormatLevel.CURRENT);
      engines.add(
          resources.add(
              new StoreEngine(
                  directories.getLast().getStoreDirectory(),
                  config.settings().cacheBytes(),
                  config.settings().getMaxFileAge(),
                  Keyring.of(
                      SecurityDirectory.hasMasterKeys(config)
                          ? MasterKeys.generate()
                          : MasterKeys.EMPTY))));
    }
    // ResourceStack close in reverse order, and the stores must outlive their thread.
    Shard shard = new Shard(NAME, Duration.ZERO);
    NodeThreads threads = resources.add(new NodeThreads(shard, List.of(shard)));
    for (StorageNodeConfig node : config.getStorageNodes()) {
      startNode(
          new NodeRouter(
              config,
              node,
              threads,
              directories.get(node.id()),
              engines.get(node.id()),
              new ScratchLog.Provider(UUID.randomUUID()),
              () -> true,
              security));
    }
    config.getStorageNodes().forEach(node -> connectClient(node.getNativeAddress()));
  }

  private void startNode(NodeRouter router) throws IOException {
    ClusterConfig config = router.getEnvironment().config();
    Placement placement =
        new Placement(
            config.getSiteNames(),
            config.sites().stream()
                .map(site -> SitePlacement.createInitial(config, site.id(), 1))
                .toList());
    router
        .getEnvironment()
        .controlShard()
        .execute(() -> router.getEnvironment().monitor().setPlacement(placement));
    resources.add(router.startListening(new RefusingControl()));
    ReplicaManager replicas = router.getReplicas();
    resources.add(() -> replicas.stop(STOP_TIMEOUT));
    replicas.start();
    replicas.addReplica(PARTITION);
  }

  private void connectClient(Address address) {
    ClientBuilder builder =
        LinealClient.builder().seeds(List.of(address.toString())).timeout(Limits.MAX_TIMEOUT);
    if (security != null) {
      builder.tls(security.tls().getContext());
    }
    if (!clients.isEmpty()) {
      builder.shareIoThread(clients.getFirst());
    }
    clients.add(resources.add(builder.connect()));
  }

  private static ClusterConfig createConfig(ClusterConfig realConfig, String host, Path directory)
      throws IOException {
    List<SiteConfig> sites = new ArrayList<>();
    for (int site = 0; site < SITE_COUNT; site++) {
      sites.add(createSite(site, host, directory));
    }
    return new ClusterConfig(
        NAME,
        1,
        1,
        realConfig.insecure(),
        realConfig.securityDirectory(),
        Optional.empty(),
        realConfig.settings().withOverrides(SETTINGS),
        sites);
  }

  /** A valid site also has other ports and a queue node, but nothing uses those. */
  private static SiteConfig createSite(int site, String host, Path directory) throws IOException {
    String name = NAME + "-" + site;
    String queueName = name + "-queue";
    int port = 10 * site;
    StorageNodeConfig storageNode =
        new StorageNodeConfig(
            site,
            site,
            name,
            host,
            findFreePort(host),
            port + 1,
            port + 2,
            directory.resolve(name));
    QueueNodeConfig queueNode =
        new QueueNodeConfig(
            site,
            queueName,
            host,
            port + 3,
            port + 4,
            port + 5,
            port + 6,
            port + 7,
            directory.resolve(queueName));
    return new SiteConfig(site, name, List.of(storageNode), List.of(queueNode), Map.of());
  }

  private static int findFreePort(String host) throws IOException {
    try (ServerSocket socket =
        new ServerSocket(0, 1, new Address(host, 1).resolveListenAddress().getAddress())) {
      return socket.getLocalPort();
    }
  }

  private static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private static final class RefusingControl implements NodeRouter.Control {
    private static final String CAUSE = "this port belongs to a node's warm-up";

    @Override
    public void handleNodeMessage(int node, byte[] message) {
      throw new MalformedFrameException(CAUSE);
    }

    @Override
    public CompletableFuture<String> collectStatusJson() {
      return CompletableFuture.failedFuture(new IllegalArgumentException(CAUSE));
    }

    @Override
    public String runAdminCommand(AdminCommand command) {
      throw new IllegalArgumentException(CAUSE);
    }
  }
}

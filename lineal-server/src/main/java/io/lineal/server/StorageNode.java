package io.lineal.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.client.ClientBuilder;
import io.lineal.client.LinealClient;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MissingKeyException;
import io.lineal.frontend.EventLoops;
import io.lineal.frontend.Frontend;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.NodeView;
import io.lineal.protocol.FormatLevel;
import io.lineal.queue.ClusterIdentity;
import io.lineal.queue.QueueClient;
import io.lineal.queue.QueueMismatchException;
import io.lineal.security.NodeSecurity;
import io.lineal.security.NodeTls;
import io.lineal.security.SecurityLoader;
import io.lineal.security.audit.AuditLog;
import io.lineal.server.alias.AliasSweeper;
import io.lineal.server.client.LocalRequests;
import io.lineal.server.client.ShardClients;
import io.lineal.server.net.Shard;
import io.lineal.server.net.ShardGroup;
import io.lineal.server.net.Sockets;
import io.lineal.server.replica.DataDirectory;
import io.lineal.store.StoreEngine;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running storage node: its replicas, its native port, and its HTTP and Redis front ends. */
public final class StorageNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageNode.class);

  /** A node that is starved of CPU as it starts must be late, not exit. */
  private static final Duration SELF_CONNECT_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration JOIN_RETRY_DELAY = Duration.ofMillis(100);
  private static final int SWEEPS_PER_FILE_AGE = 4;

  private final ResourceStack resources = new ResourceStack();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final ClusterConfig config;
  private final StorageNodeConfig self;
  private final FormatLevel newClusterLevel;
  private volatile Duration drainDelay = Duration.ZERO;

  private StorageNode(ClusterConfig config, StorageNodeConfig self, FormatLevel newClusterLevel) {
    this.newClusterLevel = newClusterLevel;
    this.config = config;
    this.self = self;
  }

  /**
   * Starts the node {@code nodeName} and returns once it listens. It waits for the queue and
   * catches up in the background.
   *
   * @throws IOException if a port is in use, or the data directory is locked or another node's
   */
  public static StorageNode start(ClusterConfig config, String nodeName) throws IOException {
    return start(config, nodeName, FormatLevel.CURRENT);
  }

  /**
   * Like the other {@code start}. Tests choose {@code newClusterLevel}, which an existing cluster
   * ignores.
   */
  public static StorageNode start(
      ClusterConfig config, String nodeName, FormatLevel newClusterLevel) throws IOException {
    if (!(config.getNode(nodeName) instanceof StorageNodeConfig self)) {
      throw new IllegalArgumentException("node " + nodeName + " is not a storage node");
    }
    StorageNode node = new StorageNode(config, self, newClusterLevel);
    try {
      node.startComponents();
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /**
   * Waits until the node is closed.
   *
   * @throws IOException if it cannot run, as when the queue is not the one that its data came from
   *     (F8)
   */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  /**
   * Like {@link #close}, but after the handover the node reports that it is not ready and passes
   * requests to the other nodes for {@code drainDelay}.
   */
  public void drainAndClose(Duration drainDelay) {
    this.drainDelay = drainDelay;
    close();
  }

  /** Hands leadership over to standbys, lets the requests in progress end, and stops. */
  @Override
  public void close() {
    resources.close();
    termination.complete(null);
  }

  private void startComponents() throws IOException {
    SecurityLoader loader = resources.add(new SecurityLoader());
    NodeSecurity security = loader.loadSecurity(config, self);
    NodeTls tls = security == null ? null : security.tls();
    AuditLog auditLog = security == null ? AuditLog.DISCARDING : security.auditLog();
    NodeEncryption encryption = resources.add(new NodeEncryption(config, auditLog));
    Keyring keyring = encryption.getKeyring();
    var _ = keyring.getMissingKey().thenAccept(termination::completeExceptionally);
    DataDirectory directory = resources.add(DataDirectory.open(config, self));
    loader.startAuditLog(config, self, keyring);
    StoreEngine stores =
        resources.add(
            new StoreEngine(
                directory.getStoreDirectory(),
                config.settings().cacheBytes(),
                config.settings().getMaxFileAge(),
                keyring));
    QueueClient queue =
        resources.add(
            new QueueClient(
                QueueAddresses.describeSite(config, self.site()),
                QueueAddresses.listForSite(config.getSite(self.site())),
                tls,
                keyring));
    // U3: the previous release cannot join a marked site, so such a site needs no plaintext start.
    keyring.setEncryptionCondition(
        () -> queue.wasSiteMarked() || directory.getFormatLevel().get() == FormatLevel.CURRENT);
    QueueMonitor queueMonitor =
        resources.add(new QueueMonitor(config.getSite(self.site()), queue, tls, keyring));
    NodeThreads threads =
        resources.add(NodeThreads.create(config.settings(), config.getThreadCount(self.id())));
    WarmUp warmUp = resources.add(new WarmUp(config, self, queue, security));
    NodeRouter router =
        new NodeRouter(config, self, threads, directory, stores, queue, warmUp::isIdle, security);
    UpgradeService upgrade = resources.add(new UpgradeService(directory, router, queue, tls));
    StartHistory starts =
        resources.add(
            new StartHistory(
                queue, self.id(), directory.getQueueId() != null, directory.getFormatLevel()));
    NodeServices services =
        new NodeServices(router, queue, queueMonitor, upgrade, tls, starts, encryption);
    resources.add(router.startListening(services));
    warmUp.start(router.getEnvironment().monitor(), router.getReplicas());
    startFrontend(services, router, threads.shards(), security);
    resources.add(() -> router.getReplicas().stop(STOP_TIMEOUT));
    startThread("clock-sync", directory.getClockSynchronization()::pollUntilSynchronized);
    startThread("placement", () -> runReplicas(queue, directory, services));
    LOG.info("Storage node {} listens on {}", self.name(), self.getAddresses());
  }

  /** {@link #close} interrupts the thread. */
  private void startThread(String name, Runnable task) {
    Thread thread = Thread.ofPlatform().daemon().name(name).start(task);
    resources.add(
        () -> {
          thread.interrupt();
          var _ = thread.join(STOP_TIMEOUT);
        });
  }

  private void startFrontend(
      NodeView view, NodeRouter router, List<Shard> shards, @Nullable NodeSecurity security)
      throws IOException {
    LocalRequests localRequests = new LocalRequests(self.id(), router);
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            config.getThreadCount(self.id()),
            new DefaultThreadFactory("http"),
            Sockets.createIoHandlerFactory());
    resources.add(() -> group.shutdownGracefully(0, STOP_TIMEOUT.toMillis(), MILLISECONDS).await());
    LinealClient client = resources.add(createClientBuilder(localRequests, security).connect());
    AliasSweeper sweeper = router.getAliasService().start(client, view::getExpiryMillis, self.id());
    Duration sweepInterval = config.settings().getMaxFileAge().dividedBy(SWEEPS_PER_FILE_AGE);
    startThread("alias-sweep", () -> sweeper.sweepPeriodically(sweepInterval));
    ShardClients shardClients =
        resources.add(
            new ShardClients(shards, client, () -> createClientBuilder(localRequests, security)));
    EventLoops loops =
        new EventLoops(
            group,
            new ShardGroup(shards),
            ShardGroup.createForRespPorts(self, shards),
            Sockets.getChannelClass(),
            Sockets.getServerChannelClass());
    Frontend frontend =
        resources.add(
            Frontend.start(
                new NodeContext(config, self, client, shardClients::selectClient, view, security),
                loops,
                NodeLimits.forThisProcess().getFrontendLimits()));
    resources.add(() -> frontend.drain(drainDelay));
  }

  private ClientBuilder createClientBuilder(
      LocalRequests localRequests, @Nullable NodeSecurity security) {
    ClientBuilder builder =
        LinealClient.builder()
            .seeds(List.of(self.getNativeAddress().toString()))
            .connectTimeout(SELF_CONNECT_TIMEOUT)
            .localNode(localRequests);
    // It has a node's rights. The front ends apply each caller's policy before they use it.
    return security == null ? builder : builder.tls(security.tls().getContext());
  }

  private void runReplicas(QueueClient queue, DataDirectory directory, NodeServices services) {
    try {
      directory.saveQueueId(joinQueue(queue, directory, services));
      queue.persistCommittedPositions(directory.getCommittedPositionsFile());

      services.getPlacementService().run();
    } catch (InterruptedException | ClosedByInterruptException _) {
      LOG.debug("Stopped following the placement");
    } catch (QueueMismatchException | IOException | RuntimeException e) {
      LOG.error("Storage node {} cannot run its replicas: {}", self.name(), e.getMessage());
      termination.completeExceptionally(e);
    }
  }

  private UUID joinQueue(QueueClient queue, DataDirectory directory, NodeServices services)
      throws QueueMismatchException, MissingKeyException, InterruptedException {
    List<String> siteNames = config.getSiteNames();
    ClusterIdentity identity =
        new ClusterIdentity(
            config.name(), siteNames, siteNames.get(self.site()), config.partitionCount());
    while (true) {
      try {
        UUID queueId = queue.joinCluster(identity, directory.getQueueId());
        SiteGeneration.checkGeneration(queue, config.settings().generation());
        if (newClusterLevel == FormatLevel.CURRENT
            && self.site() == config.sites().getFirst().id()) {
          boolean hasPlacement = services.getPlacementService().hasStoredPlacement();
          directory
              .getFormatLevel()
              .setInitialLevel(InitialFormatLevel.determineLevel(queue, hasPlacement));
        }
        services.joinSite(queueId);
        return queueId;
      } catch (MissingKeyException e) {
        throw e;
      } catch (IOException e) {
        LOG.info("Waiting for the queue: {}", e.getMessage());
        Thread.sleep(JOIN_RETRY_DELAY);
      }
    }
  }
}

package io.lineal.server;

import static java.util.Objects.requireNonNull;

import io.lineal.config.ClusterConfig;
import io.lineal.config.ConsistencyRules;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Message;
import io.lineal.core.message.MessageValidator;
import io.lineal.core.tick.HeartbeatTable;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.net.HostResolver;
import io.lineal.net.RemoteInputNotifier;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.Slots;
import io.lineal.protocol.admin.AdminCommand;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.queue.LogProvider;
import io.lineal.security.AuthenticationException;
import io.lineal.security.Authenticator;
import io.lineal.security.NodeSecurity;
import io.lineal.security.NodeTls;
import io.lineal.security.Principal;
import io.lineal.security.audit.Origin;
import io.lineal.server.alias.AliasService;
import io.lineal.server.client.ClientConnections;
import io.lineal.server.client.ClientService;
import io.lineal.server.client.DiagnosisCommands;
import io.lineal.server.client.PresenceReader;
import io.lineal.server.net.FramedConnection;
import io.lineal.server.net.NativeListener;
import io.lineal.server.net.NodeIdentity;
import io.lineal.server.net.Shard;
import io.lineal.server.peer.InboundConnection;
import io.lineal.server.peer.PeerLinks;
import io.lineal.server.peer.PeerNetwork;
import io.lineal.server.placement.LogSpacePool;
import io.lineal.server.placement.SiteMonitor;
import io.lineal.server.replica.DataDirectory;
import io.lineal.server.replica.NodeExpiryClock;
import io.lineal.server.replica.ReplicaEnvironment;
import io.lineal.server.replica.ReplicaManager;
import io.lineal.server.replica.ReplicaRunner;
import io.lineal.store.StoreEngine;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes a node's connections, messages and events to its replicas. */
final class NodeRouter implements NativeListener.Acceptor, PeerNetwork.Receiver, ClientService {
  /** Serves what concerns no single replica. Thread-safe. */
  interface Control {
    void handleNodeMessage(int node, byte[] message);

    CompletableFuture<String> collectStatusJson();

    /** See {@link ClientService#runAdminCommand}. */
    String runAdminCommand(AdminCommand command) throws IOException;
  }

  private final ClusterConfig config;
  private final NodeIdentity identity;
  private final @Nullable NodeSecurity security;
  private final Shard controlShard;
  private final List<Shard> shards;
  private final PeerNetwork network;
  private final SiteMonitor monitor;
  private final ReplicaEnvironment environment;
  private final ReplicaManager replicas;
  private final List<ClientConnections> clientsByShard;
  private final AliasService aliasService;
  private volatile @Nullable Control control;

  NodeRouter(
      ClusterConfig config,
      StorageNodeConfig self,
      NodeThreads threads,
      DataDirectory directory,
      StoreEngine stores,
      LogProvider queue,
      BooleanSupplier isWarm,
      @Nullable NodeSecurity security)
      throws IOException {
    this.config = config;
    this.security = security;
    this.identity = NodeIdentity.of(config, self);
    this.controlShard = threads.controlShard();
    this.shards = threads.shards();
    this.network = new PeerNetwork(config, identity, getTls(), HostResolver.SYSTEM, this);
    this.monitor =
        new SiteMonitor(
            config, self, controlShard, new PeerLinks(controlShard, network), this::pushTopology);
    List<PeerLinks> links = shards.stream().map(shard -> new PeerLinks(shard, network)).toList();
    ReplicaLatencies latencies =
        new ReplicaLatencies(config.getSite(self.site()).name(), self.name());
    this.environment =
        new ReplicaEnvironment(
            config,
            self,
            shards,
            links,
            new HeartbeatTable(System::nanoTime, config.partitionCount()),
            controlShard,
            monitor,
            stores,
            DiskReaders.create(stores, shards),
            queue,
            new LogSpacePool(
                config.settings().retentionBytes(),
                config.settings().maxLogBytes(),
                config.partitionCount()),
            isWarm,
            latencies,
            new RequestDiagnostics(
                self.site(),
                site -> SiteNames.getName(monitor.getView().placement().siteNames(), site)),
            directory.getMonitoringEvents(),
            new NodeExpiryClock(),
            directory.getClockSynchronization(),
            directory.getFormatLevel(),
            NodeLimits.forThisProcess().getReplicaMemoryBytes());
    this.replicas = new ReplicaManager(environment, directory);
    this.aliasService = new AliasService(environment.formatLevel()::findClusterLevel);
    long bufferBytes = NodeLimits.forThisProcess().getShardBufferBytes(shards.size());
    this.clientsByShard =
        shards.stream()
            .map(shard -> new ClientConnections(shard, identity, this, bufferBytes))
            .toList();
  }

  @Override
  public AliasService getAliasService() {
    return aliasService;
  }

  /** Opens the native port, and starts to track the site. */
  NativeListener startListening(Control nodeControl) throws IOException {
    control = nodeControl;
    NativeListener listener =
        NativeListener.bind(
            environment.self().getListenAddress(environment.self().getNativeAddress()),
            getTls(),
            controlShard,
            NodeLimits.forThisProcess().getNativeConnectionCount(),
            this);
    monitor.start();
    return listener;
  }

  ReplicaEnvironment getEnvironment() {
    return environment;
  }

  ReplicaManager getReplicas() {
    return replicas;
  }

  PeerNetwork getNetwork() {
    return network;
  }

  void setQueueId(UUID queueId) {
    network.setQueueId(queueId);
  }

  long getCrossSiteBytesSent() {
    return network.getCrossSiteBytesSent();
  }

  @Override
  public FramedConnection createConnection(HelloFrame hello, Channel channel) {
    int shardIndex = hello.shard() % shards.size();
    if (hello.node() == HelloFrame.CLIENT) {
      checkCluster(hello);
      RemoteInputNotifier.addToChannel(channel, monitor::recordClientInput);
      return clientsByShard
          .get(shardIndex)
          .createConnection(hello, authenticateClient(hello, channel));
    }
    network.validateHello(hello, channel);
    Shard shard = hello.shard() == HelloFrame.CONTROL_SHARD ? controlShard : shards.get(shardIndex);
    return new InboundConnection(shard, network, hello.node());
  }

  /** F9: a node that has no ID yet admits a client only to shard 0, where it gets the topology. */
  private void checkCluster(HelloFrame hello) {
    long clusterId = getClusterId();
    if (!hello.acceptsCluster(clusterId) && (clusterId != 0 || hello.shard() != 0)) {
      throw new MalformedFrameException(
          clusterId == 0
              ? "the node does not know its cluster's ID yet"
              : "the node is of another cluster of the same name");
    }
  }

  private Principal authenticateClient(HelloFrame hello, Channel channel) {
    if (security == null) {
      return Principal.UNRESTRICTED;
    }
    Authenticator authenticator = security.authenticator();
    Origin origin = Origin.of("native", channel.remoteAddress());
    String nodeName = NodeTls.findNodeName(channel);
    if (nodeName != null) {
      return new Principal.Fixed(authenticator.createNodePolicy(nodeName, origin));
    }
    try {
      if (hello.token().isEmpty()) {
        throw authenticator.refuseMissingToken(
            origin, "the token of a service identity is required");
      }
      return authenticator.authenticateConnection(hello.token(), origin);
    } catch (AuthenticationException e) {
      throw new MalformedFrameException(requireNonNull(e.getMessage()));
    }
  }

  @Override
  public void handleMessage(int node, PeerFrame frame, Consumer<PeerFrame> returnPath) {
    int partition = frame.partition();
    if (partition == PeerFrame.NODE) {
      requireNonNull(control).handleNodeMessage(node, frame.message());
      return;
    }
    if (partition == PeerFrame.SHARD_HEARTBEAT) {
      addHeartbeat(node, frame);
      return;
    }
    if (partition < 0 || partition >= config.partitionCount()) {
      throw new MalformedFrameException(
          String.format(
              Locale.ROOT,
              "partition is %d; expected 0 to %d",
              partition,
              config.partitionCount() - 1));
    }
    ReplicaRunner replica = replicas.findReplica(partition);
    if (replica != null && !monitor.isCutOneWay(node)) {
      replica.submitMessage(
          node, decodeMessage(partition, frame), new ReturnPath(partition, returnPath));
    }
  }

  private record ReturnPath(int partition, Consumer<PeerFrame> frames) implements Consumer<byte[]> {
    @Override
    public void accept(byte[] message) {
      frames.accept(new PeerFrame(partition, message));
    }
  }

  private void addHeartbeat(int node, PeerFrame frame) {
    if (!(decodeMessage(/* partition= */ 0, frame) instanceof Message.ShardHeartbeat heartbeat)) {
      throw new MalformedFrameException("a heartbeat frame has another message");
    }
    if (!monitor.isCutOneWay(node)) {
      environment.heartbeats().addHeartbeat(node, heartbeat);
    }
  }

  /** N6: runs on the connection's stack, where an exception closes only that connection. */
  private Message decodeMessage(int partition, PeerFrame frame) {
    SlotRange slots = SlotRange.ofPartition(partition, config.partitionCount());
    try {
      return new MessageValidator(identity.site(), slots).decodeMessage(frame.message());
    } catch (IllegalArgumentException e) {
      throw new MalformedFrameException(requireNonNull(e.getMessage()));
    }
  }

  @Override
  public void handleProcessExit(int node) {
    controlShard.executeUnlessShutDown(() -> monitor.handleProcessExit(node));
    replicas.handleProcessExit(node);
  }

  @Override
  public @Nullable ReplicaRunner findReplica(int slot) {
    return replicas.findReplica(Slots.getPartition(slot, config.partitionCount()));
  }

  @Override
  public Topology getTopology() {
    return monitor.getView().topology();
  }

  @Override
  public ConsistencyRules getConsistency() {
    return config.settings().consistency();
  }

  @Override
  public CompletableFuture<String> collectStatusJson() {
    return requireNonNull(control).collectStatusJson();
  }

  @Override
  public RequestDiagnostics getRequestDiagnostics() {
    return environment.diagnostics();
  }

  @Override
  public DiagnosisCommands getDiagnosisCommands() {
    return new DiagnosisCommands(
        environment.diagnostics(),
        environment.events(),
        config.partitionCount(),
        new PresenceReader(this)::readPresence,
        this::findReplica);
  }

  @Override
  public String runAdminCommand(AdminCommand command) throws IOException {
    return requireNonNull(control).runAdminCommand(command);
  }

  private void pushTopology() {
    clientsByShard.forEach(ClientConnections::pushTopology);
  }

  @Override
  public long getClusterId() {
    return getTopology().clusterId();
  }

  @Override
  public Placement getPlacement() {
    return monitor.getView().placement();
  }

  private @Nullable NodeTls getTls() {
    return security == null ? null : security.tls();
  }
}

package io.lineal.server;

import static java.util.Objects.requireNonNull;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.config.Units;
import io.lineal.core.SiteCommand;
import io.lineal.core.spi.Responder;
import io.lineal.frontend.NodeStatus;
import io.lineal.frontend.NodeView;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.queue.QueueClient;
import io.lineal.security.AuthenticationException;
import io.lineal.security.NodeSecurity;
import io.lineal.security.NodeTls;
import io.lineal.security.Principal;
import io.lineal.server.client.ClientConnections;
import io.lineal.server.client.ClientService;
import io.lineal.server.net.FramedConnection;
import io.lineal.server.net.Listener;
import io.lineal.server.net.NodeIdentity;
import io.lineal.server.net.Shard;
import io.lineal.server.peer.InboundConnection;
import io.lineal.server.peer.PeerLinks;
import io.lineal.server.peer.PeerNetwork;
import io.lineal.server.placement.NodeCommands;
import io.lineal.server.placement.PlacementService;
import io.lineal.server.placement.SiteMonitor;
import io.lineal.server.replica.DataDirectory;
import io.lineal.server.replica.ReplicaEnvironment;
import io.lineal.server.replica.ReplicaManager;
import io.lineal.server.replica.ReplicaReport;
import io.lineal.server.replica.ReplicaRunner;
import io.lineal.store.StoreEngine;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Connects the parts of a storage node: routes connections, messages and events between them. */
final class NodeServices implements Listener.Acceptor, ClientService, NodeView {
  private static final Map<List<String>, SiteCommand> SITE_COMMANDS =
      Map.of(
          List.of("drain-site"),
          SiteCommand.DRAIN,
          List.of("undrain-site"),
          SiteCommand.UNDRAIN,
          List.of("rebuild-site"),
          SiteCommand.REBUILD);

  private final ClusterConfig config;
  private final StorageNodeConfig self;

  private final NodeIdentity identity;
  private final @Nullable NodeSecurity security;
  private final Shard controlShard;
  private final List<Shard> shards;
  private final PeerNetwork network;
  private final SiteMonitor monitor;
  private final QueueMonitor queueMonitor;
  private final ReplicaLatencies latencies;
  private final ReplicaManager replicas;
  private final PlacementService placement;
  private final NodeCommands commands;
  private final List<ClientConnections> clientsByShard;

  NodeServices(
      ClusterConfig config,
      StorageNodeConfig self,
      NodeThreads threads,
      DataDirectory directory,
      StoreEngine stores,
      QueueClient queue,
      QueueMonitor queueMonitor,
      @Nullable NodeSecurity security) {
    this.security = security;
    this.config = config;
    this.self = self;
    this.queueMonitor = queueMonitor;
    this.latencies = new ReplicaLatencies(config.sites().get(self.site()).name(), self.name());
    this.identity = NodeIdentity.of(config, self);
    this.controlShard = threads.controlShard();
    this.shards = threads.shards();
    this.network =
        new PeerNetwork(
            config,
            this::getPlacement,
            identity,
            security == null ? null : security.tls(),
            this::handleProcessExit);
    this.monitor =
        new SiteMonitor(
            config, self, controlShard, new PeerLinks(controlShard, network), this::pushTopology);
    List<PeerLinks> links = shards.stream().map(shard -> new PeerLinks(shard, network)).toList();
    ReplicaEnvironment environment =
        new ReplicaEnvironment(
            config, self, shards, links, controlShard, monitor, stores, queue, latencies);
    this.replicas = new ReplicaManager(environment, directory);
    this.placement = new PlacementService(environment, replicas);
    this.commands = placement.createCommands(security == null ? null : security.tls());
    long bufferBytes = NodeLimits.forThisProcess().getShardBufferBytes(shards.size());
    this.clientsByShard =
        shards.stream()
            .map(shard -> new ClientConnections(shard, identity, this, bufferBytes))
            .toList();
  }

  SiteMonitor getMonitor() {
    return monitor;
  }

  PlacementService getPlacementService() {
    return placement;
  }

  ReplicaManager getReplicas() {
    return replicas;
  }

  @Override
  public FramedConnection createConnection(HelloFrame hello, Channel channel) {
    int shardIndex = hello.shard() % shards.size();
    if (hello.node() == HelloFrame.CLIENT) {
      return clientsByShard.get(shardIndex).createConnection(authenticateClient(hello, channel));
    }
    network.validateHello(hello, channel);
    Shard shard = hello.shard() == HelloFrame.CONTROL_SHARD ? controlShard : shards.get(shardIndex);
    return new InboundConnection(shard, identity, hello.node(), this::handlePeerMessage);
  }

  private Principal authenticateClient(HelloFrame hello, Channel channel) {
    if (security == null || NodeTls.isNode(channel)) {
      return Principal.UNRESTRICTED;
    }
    if (hello.token().isEmpty()) {
      throw new MalformedFrameException("the token of a service identity is required");
    }
    try {
      return security.authenticator().authenticate(hello.token());
    } catch (AuthenticationException e) {
      throw new MalformedFrameException(requireNonNull(e.getMessage()));
    }
  }

  private void handlePeerMessage(int node, PeerFrame frame) {
    int partition = frame.partition();
    if (partition == PeerFrame.NODE) {
      placement.handleMessage(node, frame.message());
      return;
    }
    if (partition < 0 || partition >= config.partitionCount()) {
      throw new MalformedFrameException(
          "partition is %d; expected 0 to %d".formatted(partition, config.partitionCount() - 1));
    }
    ReplicaRunner replica = replicas.findReplica(partition);
    if (replica != null) {
      replica.submitMessage(node, frame.message());
    }
  }

  private void handleProcessExit(int node) {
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

  /**
   * Builds the document off the event loops, because it reads procfs and its first use loads
   * Jackson.
   */
  @Override
  public CompletableFuture<String> collectStatusJson() {
    String siteName = config.sites().get(self.site()).name();
    return replicas
        .collectReports()
        .thenApplyAsync(
            reports ->
                NodeReport.create(
                        self.name(),
                        siteName,
                        identity.generation(),
                        isReady(),
                        network.getCrossSiteBytesSent(),
                        monitor.getView().getLocalPlacement().listPreferredPartitions(self.id()),
                        reports,
                        latencies.getHistograms(),
                        queueMonitor.getStatuses())
                    .toJson());
  }

  @Override
  public String runAdminCommand(List<String> words) throws IOException {
    SiteCommand siteCommand = SITE_COMMANDS.get(words);
    if (siteCommand != null) {
      replicas.submitCommand(siteCommand);
      return "{}";
    }
    if (words.size() == 2 && words.getFirst().equals("rebuild-replica")) {
      replicas.rebuildReplica(Units.parseInteger(words.getLast()));
      return "{}";
    }
    return NodeReport.formatJson(commands.runCommand(words));
  }

  private void pushTopology() {
    clientsByShard.forEach(ClientConnections::pushTopology);
  }

  @Override
  public Placement getPlacement() {
    return monitor.getView().placement();
  }

  @Override
  public boolean isReady() {
    return monitor.getView().isReady(self.id());
  }

  @Override
  public int getLeader(int partition) {
    return monitor.getView().leaders().get(partition);
  }

  @Override
  public boolean isReachable(int node) {
    return monitor.getView().getReachableNodes().contains(node);
  }

  @Override
  public void submitRead(ReadRequest request, Responder responder) {
    ReplicaRunner replica = findReplica(request.key().getSlot());
    if (replica == null) {
      responder.respond(request.requestId(), Status.NOT_LEADER, 0, Bytes.EMPTY, 0);
    } else {
      replica.getShard().dispatch(() -> replica.handleRequest(request, responder));
    }
  }

  @Override
  public CompletableFuture<NodeStatus> collectStatus() {
    return replicas
        .collectReports()
        .thenApply(
            reports ->
                new NodeStatus(
                    reports.stream().map(ReplicaReport::status).toList(),
                    reports.stream().mapToLong(ReplicaReport::getCacheBytes).sum(),
                    latencies,
                    queueMonitor.getStatuses()));
  }
}

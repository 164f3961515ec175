package io.lineal.server;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.config.Units;
import io.lineal.core.SiteCommand;
import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.KeyPrefix;
import io.lineal.core.format.SiteSet;
import io.lineal.core.spi.Responder;
import io.lineal.frontend.NodeView;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.Status;
import io.lineal.queue.QueueClient;
import io.lineal.security.NodeTls;
import io.lineal.server.placement.NodeCommands;
import io.lineal.server.placement.PlacementService;
import io.lineal.server.placement.SiteMonitor;
import io.lineal.server.replica.ReplicaEnvironment;
import io.lineal.server.replica.ReplicaManager;
import io.lineal.server.replica.ReplicaRunner;
import io.lineal.status.NodeStatus;
import io.lineal.status.ReplicaReport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a storage node offers beside its replicas: status, admin commands and placement. */
final class NodeServices implements NodeRouter.Control, NodeView {
  private static final Map<List<String>, SiteCommand> SITE_COMMANDS =
      Map.of(
          List.of("drain-site"),
          new SiteCommand.Drain(),
          List.of("undrain-site"),
          new SiteCommand.Undrain(),
          List.of("remove-site"),
          new SiteCommand.Remove(),
          List.of("rebuild-site"),
          new SiteCommand.Rebuild(),
          List.of("start-restore"),
          new SiteCommand.StartRestore(),
          List.of("finish-restore"),
          new SiteCommand.FinishRestore());

  private final ClusterConfig config;
  private final StorageNodeConfig self;
  private final NodeRouter router;
  private final SiteMonitor monitor;
  private final ReplicaManager replicas;
  private final ReplicaLatencies latencies;
  private final QueueMonitor queueMonitor;
  private final PlacementService placement;
  private final NodeCommands commands;

  NodeServices(
      NodeRouter router, QueueClient queue, QueueMonitor queueMonitor, @Nullable NodeTls tls) {
    ReplicaEnvironment environment = router.getEnvironment();
    this.config = environment.config();
    this.self = environment.self();
    this.router = router;
    this.monitor = environment.monitor();
    this.replicas = router.getReplicas();
    this.latencies = environment.latencies();
    this.queueMonitor = queueMonitor;
    this.placement =
        new PlacementService(config, self, environment.controlShard(), monitor, queue, replicas);
    this.commands = placement.createCommands(tls);
  }

  /** Names the site's queue to this node's peers, and reads the placement from it. */
  void joinSite(UUID queueId) throws IOException {
    router.setQueueId(queueId);
    placement.joinSite();
  }

  PlacementService getPlacementService() {
    return placement;
  }

  @Override
  public void handleNodeMessage(int node, byte[] message) {
    placement.handleMessage(node, message);
  }

  @Override
  public CompletableFuture<String> collectStatusJson() {
    return collectStatus().thenApplyAsync(NodeStatus::toJson);
  }

  @Override
  public String runAdminCommand(List<String> words) throws IOException {
    SiteCommand siteCommand = parseSiteCommand(words);
    if (siteCommand != null) {
      replicas.submitCommand(siteCommand);
      return "{}";
    }
    if (words.size() == 2 && words.getFirst().equals("rebuild-replica")) {
      replicas.rebuildReplica(Units.parseInteger(words.getLast()));
      return "{}";
    }
    return commands.runCommand(words).toJson();
  }

  private @Nullable SiteCommand parseSiteCommand(List<String> words) {
    if (words.size() == 2 && words.getFirst().equals("add-site")) {
      return new SiteCommand.Add(NodeCommands.parseSiteId(words.getLast()));
    }
    if (words.size() == 3 && words.getFirst().equals("set-prefix")) {
      int site = SiteNames.findSite(monitor.getView().topology().siteNames(), words.get(2));
      return new SiteCommand.SetPrefix(KeyPrefix.of(words.get(1)), site);
    }
    if (words.size() == 2 && words.getFirst().equals("remove-prefix")) {
      return new SiteCommand.SetPrefix(KeyPrefix.of(words.get(1)), InsertRecord.NO_HOME_SITE);
    }
    if (words.size() > 1 && words.getFirst().equals("take-over-sites")) {
      List<String> names = monitor.getView().topology().siteNames();
      return new SiteCommand.Takeover(
          SiteSet.of(words.stream().skip(1).map(name -> SiteNames.findSite(names, name)).toList()));
    }
    return SITE_COMMANDS.get(words);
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
    ReplicaRunner replica = router.findReplica(request.key().getSlot());
    if (replica == null) {
      responder.respond(request.requestId(), Status.NOT_LEADER, 0, Bytes.EMPTY, 0);
    } else {
      replica.getShard().dispatch(() -> replica.handleRequest(request, responder));
    }
  }

  /** Builds the status off the event loops, because it reads procfs. */
  @Override
  public CompletableFuture<NodeStatus> collectStatus() {
    return replicas.collectReports().thenApplyAsync(this::createStatus);
  }

  @Override
  public ReplicaLatencies getLatencies() {
    return latencies;
  }

  private NodeStatus createStatus(List<ReplicaReport> reports) {
    return new NodeStatus(
        self.name(),
        config.getSite(self.site()).name(),
        config.settings().generation(),
        isReady(),
        FormatVersions.getVersions(),
        ProcessHandle.current().pid(),
        ProcessUsage.readCpuSeconds(),
        ProcessUsage.readResidentBytes(),
        router.getCrossSiteBytesSent(),
        monitor.getView().getLocalPlacement().listPreferredPartitions(self.id()),
        reports,
        latencies.getHistograms(),
        queueMonitor.getStatuses());
  }
}

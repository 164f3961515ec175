package io.lineal.server;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.SiteCommand;
import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.KeyPrefix;
import io.lineal.core.format.SiteSet;
import io.lineal.core.spi.Responder;
import io.lineal.frontend.NodeView;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.Status;
import io.lineal.protocol.admin.AdminCommand;
import io.lineal.protocol.admin.MembershipCommand;
import io.lineal.protocol.admin.ReplicaCommand;
import io.lineal.protocol.admin.ReplicaCommand.AddSite;
import io.lineal.protocol.admin.ReplicaCommand.CheckTakeover;
import io.lineal.protocol.admin.ReplicaCommand.CloseForRestore;
import io.lineal.protocol.admin.ReplicaCommand.ConfirmSite;
import io.lineal.protocol.admin.ReplicaCommand.DrainSite;
import io.lineal.protocol.admin.ReplicaCommand.FinishRestore;
import io.lineal.protocol.admin.ReplicaCommand.RebuildReplica;
import io.lineal.protocol.admin.ReplicaCommand.RebuildSite;
import io.lineal.protocol.admin.ReplicaCommand.RemovePrefix;
import io.lineal.protocol.admin.ReplicaCommand.RemoveSite;
import io.lineal.protocol.admin.ReplicaCommand.RetireSite;
import io.lineal.protocol.admin.ReplicaCommand.SetPrefix;
import io.lineal.protocol.admin.ReplicaCommand.StartLoad;
import io.lineal.protocol.admin.ReplicaCommand.StartRestore;
import io.lineal.protocol.admin.ReplicaCommand.TakeOverSites;
import io.lineal.protocol.admin.ReplicaCommand.UndrainSite;
import io.lineal.protocol.admin.UpgradeCommand;
import io.lineal.queue.QueueClient;
import io.lineal.security.NodeTls;
import io.lineal.server.diagnosis.MonitoringEvents;
import io.lineal.server.net.Shard;
import io.lineal.server.placement.NodeCommands;
import io.lineal.server.placement.PlacementService;
import io.lineal.server.placement.SiteMonitor;
import io.lineal.server.replica.ReplicaEnvironment;
import io.lineal.server.replica.ReplicaManager;
import io.lineal.server.replica.ReplicaRunner;
import io.lineal.status.MonitoringStatus;
import io.lineal.status.NodeStatus;
import io.lineal.status.ReplicaReport;
import io.lineal.status.StatusJson;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a storage node offers beside its replicas: status, admin commands and placement. */
final class NodeServices implements NodeRouter.Control, NodeView {
  private final ClusterConfig config;
  private final StorageNodeConfig self;
  private final NodeRouter router;
  private final SiteMonitor monitor;
  private final ReplicaManager replicas;
  private final ReplicaLatencies latencies;
  private final RequestDiagnostics diagnostics;
  private final MonitoringEvents events;
  private final @Nullable NodeTls tls;
  private final QueueMonitor queueMonitor;
  private final PlacementService placement;
  private final NodeCommands commands;
  private final UpgradeService upgrade;
  private final StartHistory starts;
  private final NodeEncryption encryption;

  NodeServices(
      NodeRouter router,
      QueueClient queue,
      QueueMonitor queueMonitor,
      UpgradeService upgrade,
      @Nullable NodeTls tls,
      StartHistory starts,
      NodeEncryption encryption) {
    ReplicaEnvironment environment = router.getEnvironment();
    this.config = environment.config();
    this.self = environment.self();
    this.router = router;
    this.monitor = environment.monitor();
    this.replicas = router.getReplicas();
    this.latencies = environment.latencies();
    this.diagnostics = environment.diagnostics();
    this.events = environment.events();
    this.tls = tls;
    this.upgrade = upgrade;
    this.starts = starts;
    this.encryption = encryption;
    this.queueMonitor = queueMonitor;
    this.placement =
        new PlacementService(
            config,
            self,
            environment.controlShard(),
            monitor,
            router.getNetwork(),
            queue,
            replicas,
            environment.logSpace(),
            environment.formatLevel(),
            environment.shards().size());
    this.commands = placement.createCommands(tls);
  }

  /** Names the site's queue to this node's peers, and reads the placement from it. */
  void joinSite(UUID queueId) throws IOException, InterruptedException {
    starts.recordStart();
    router.setQueueId(queueId);
    placement.joinSite();
    upgrade.start();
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
  public String runAdminCommand(AdminCommand command) throws IOException {
    return switch (command) {
      case MembershipCommand membership -> commands.runCommand(membership).toJson();
      case UpgradeCommand step -> StatusJson.format(upgrade.runCommand(step));
      case ReplicaCommand replicaCommand -> {
        runReplicaCommand(replicaCommand);
        yield "{}";
      }
    };
  }

  private void runReplicaCommand(ReplicaCommand command) {
    switch (command) {
      case RebuildReplica(int partition) -> replicas.rebuildReplica(partition);
      case DrainSite _ -> replicas.submitCommand(new SiteCommand.Drain());
      case UndrainSite _ -> replicas.submitCommand(new SiteCommand.Undrain());
      case ConfirmSite _ -> replicas.submitCommand(new SiteCommand.Confirm());
      case RebuildSite _ -> replicas.submitCommand(new SiteCommand.Rebuild());
      case RemoveSite _ -> replicas.submitCommand(new SiteCommand.Remove());
      case AddSite(int siteId) -> replicas.submitCommand(new SiteCommand.Add(siteId));
      case CloseForRestore _ -> replicas.submitCommand(new SiteCommand.CloseForRestore());
      case StartLoad _ -> replicas.submitCommand(new SiteCommand.StartLoad());
      case StartRestore _ -> replicas.submitCommand(new SiteCommand.StartRestore());
      case FinishRestore _ -> replicas.submitCommand(new SiteCommand.FinishRestore());
      case SetPrefix(String prefix, String siteName) ->
          replicas.submitCommand(
              new SiteCommand.SetPrefix(KeyPrefix.of(prefix), findSite(siteName)));
      case RemovePrefix(String prefix) ->
          replicas.submitCommand(
              new SiteCommand.SetPrefix(KeyPrefix.of(prefix), InsertRecord.NO_HOME_SITE));
      case CheckTakeover(List<String> siteNames) ->
          replicas.submitCommand(new SiteCommand.CheckTakeover(findSites(siteNames)));
      case TakeOverSites(List<String> siteNames) ->
          replicas.submitCommand(new SiteCommand.Takeover(findSites(siteNames)));
      case RetireSite(List<Integer> incarnations) -> {
        int partitionCount = config.partitionCount();
        Limits.checkRange(
            "the number of incarnations", incarnations.size(), partitionCount, partitionCount);
        replicas.submitCommand(new SiteCommand.Retire(incarnations));
      }
    }
  }

  private SiteSet findSites(List<String> names) {
    return SiteSet.of(names.stream().map(this::findSite).toList());
  }

  private int findSite(String name) {
    return SiteNames.findSite(monitor.getView().topology().siteNames(), name);
  }

  @Override
  public @Nullable FormatLevel findFormatLevel() {
    return router.getEnvironment().formatLevel().findRequestLevel();
  }

  @Override
  public boolean hasRestarted() {
    return starts.hasRestarted();
  }

  @Override
  public Placement getPlacement() {
    return monitor.getView().placement();
  }

  @Override
  public boolean isReady() {
    return monitor.getView().isReady(self.id())
        && findFormatLevel() != null
        && (tls == null || tls.isCertificateValid());
  }

  @Override
  public void recordClientInput() {
    monitor.recordClientInput();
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
      Shard shard = replica.getShard();
      shard.dispatch(
          () -> {
            if (request.level() != ReadLevel.ANY) {
              shard.countFrame(); // Cycles let such reads share their fence checks.
            }
            replica.handleRequest(request, responder);
          });
    }
  }

  /** Builds the status off the event loops, because it reads procfs. */
  @Override
  public CompletableFuture<NodeStatus> collectStatus() {
    return replicas.collectReports().thenApplyAsync(this::createStatus);
  }

  @Override
  public long getExpiryMillis() {
    return router.getEnvironment().expiryClock().getMillis();
  }

  @Override
  public ReplicaLatencies getLatencies() {
    return latencies;
  }

  @Override
  public RequestDiagnostics getDiagnostics() {
    return diagnostics;
  }

  private NodeStatus createStatus(List<ReplicaReport> reports) {
    return new NodeStatus(
        self.name(),
        config.getSite(self.site()).name(),
        config.settings().generation(),
        config.settings().tombstoneRetention().toMillis(),
        isReady(),
        FormatVersions.getVersions(upgrade.getDirectoryLevel()),
        ProcessHandle.current().pid(),
        ProcessUsage.readCpuSeconds(),
        ProcessUsage.readResidentBytes(),
        router.getCrossSiteBytesSent(),
        monitor.getView().listPreferredPartitions(self.id()),
        reports,
        latencies.getHistograms(),
        queueMonitor.getStatuses(),
        new MonitoringStatus(
            diagnostics.getFailureCounts(),
            events.listRecentFailovers(),
            events.listVerifications(),
            tls == null ? null : tls.getCertificateExpiry().toEpochMilli()),
        encryption.getStatus());
  }
}

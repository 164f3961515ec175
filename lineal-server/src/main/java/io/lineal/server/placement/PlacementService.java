package io.lineal.server.placement;

import io.lineal.config.Assignment;
import io.lineal.config.ClusterConfig;
import io.lineal.config.ConfigException;
import io.lineal.config.Placement;
import io.lineal.config.SiteConfig;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.SiteNames;
import io.lineal.queue.QueueClient;
import io.lineal.queue.QueueMembership;
import io.lineal.queue.QueueNodeList;
import io.lineal.queue.SharedValue;
import io.lineal.security.NodeTls;
import io.lineal.server.net.Shard;
import io.lineal.server.peer.NodeProbe;
import io.lineal.server.peer.PeerNetwork;
import io.lineal.status.ReplicaReport;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * N1: keeps this node's replicas equal to the placement in the site's ZooKeeper. On the coordinator
 * it also rebalances. It has a thread of its own, because ZooKeeper calls block; while they fail,
 * the last placement stays in effect.
 */
public final class PlacementService {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementService.class);
  private static final String PATH = "/placement";
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POSITIONS_TIMEOUT = Duration.ofSeconds(3);
  private static final int ROUNDS_PER_REPORT = 4;

  /** Only the loads then change, over minutes, and a plan weighs every partition on every node. */
  private static final int ROUNDS_PER_STABLE_PLAN = 20;

  private final Map<Integer, Decoded> announcementsByNode = new ConcurrentHashMap<>();
  private final LoadMeter loadMeter = new LoadMeter();
  private final ClusterConfig config;
  private final StorageNodeConfig self;
  private final Shard controlShard;
  private final SiteMonitor monitor;
  private final PeerNetwork network;
  private final PlacementExchange exchange;
  private final PositionExchange positionExchange;
  private final LocalReplicas replicas;
  private final QueueClient queue;
  private final LogSpacePool logSpace;
  private final Supplier<FormatLevel> formatLevel;
  private final int shardCount;
  private final SharedValue<Placement> stored;
  private @Nullable Placement published;
  private long roundCount;
  private @Nullable SiteView plannedView;

  private static final class Decoded {
    final byte[] bytes;
    final NodeMessage message;

    Decoded(byte[] bytes, NodeMessage message) {
      this.bytes = bytes;
      this.message = message;
    }
  }

  public PlacementService(
      ClusterConfig config,
      StorageNodeConfig self,
      Shard controlShard,
      SiteMonitor monitor,
      PeerNetwork network,
      QueueClient queue,
      LocalReplicas replicas,
      LogSpacePool logSpace,
      Supplier<FormatLevel> formatLevel,
      int shardCount) {
    this.logSpace = logSpace;
    this.formatLevel = formatLevel;
    this.shardCount = shardCount;
    this.config = config;
    this.self = self;
    this.controlShard = controlShard;
    this.monitor = monitor;
    this.network = network;
    this.exchange = new PlacementExchange(config, self.site(), controlShard, network);
    this.positionExchange = new PositionExchange(queue::mergeCommittedPositions);
    this.replicas = replicas;
    this.queue = queue;
    this.stored =
        queue.createSharedValue(
            PATH, PlacementFormat.createClusterFormat(config), Placement.createInitial(config));
  }

  /** Returns true if any storage node has joined the site's queue. */
  public boolean hasStoredPlacement() throws IOException {
    return stored.isStored();
  }

  public NodeCommands createCommands(@Nullable NodeTls tls) {
    return new NodeCommands(
        config, self.site(), stored, queue, monitor::getView, this::collectReports, tls);
  }

  /**
   * Reads the placement, which the first node of a site creates from its configuration.
   *
   * @throws ConfigException if the configuration gives this node or a site another ID than the
   *     cluster has, or if the node runs at other addresses
   */
  public void joinSite() throws IOException, InterruptedException {
    SitePlacement initial = SitePlacement.createInitial(config, self.site(), 1);
    Placement placement = stored.createIfAbsent(Placement.createInitial(config).withSite(initial));
    checkSiteIds(placement);
    placement.checkIdentity(self);
    if (placement.getSite(self.site()).findNode(self.name()).isEmpty()) {
      LOG.warn(
          "{} is not a member of its site, and holds no replica until 'lineal node add'",
          self.name());
    }
    publishPlacement(claimOwnAddresses(placement));
  }

  /**
   * Follows the placement until the thread is interrupted.
   *
   * @throws ConfigException if another process has replaced this one as the node
   */
  public void run() throws InterruptedException {
    exchangePositions();
    for (; ; roundCount++) {
      try {
        runRound();
      } catch (IOException e) {
        LOG.debug("The placement cannot change now", e);
      } catch (ConfigException e) {
        throw e;
      } catch (RuntimeException e) {
        // Stopping would pass the coordinator's role, and the fault, on to every other node.
        LOG.error("A round of placement failed", e);
      }
      Thread.sleep(ROUND_INTERVAL);
      exchange.getReceived().advanceRound();
    }
  }

  /**
   * Starts to send the committed positions, and waits for those of the other members. It precedes
   * the start of the replicas, so a failover never waits for it.
   */
  private void exchangePositions() throws InterruptedException {
    controlShard.runPeriodically(Announcements.TICK, this::sendPositions);
    List<Integer> silentNodes =
        positionExchange.waitForNodes(listOtherMembers(), POSITIONS_TIMEOUT);
    if (!silentNodes.isEmpty()) {
      LOG.info("Starting without the committed positions of the nodes {}", silentNodes);
    }
  }

  private void sendPositions() {
    sendToOtherMembers(new NodeMessage.CommittedPositions(queue.getCommittedPositions()));
  }

  private void sendToOtherMembers(NodeMessage message) {
    controlShard.dispatch(() -> monitor.sendMessage(listOtherMembers(), message));
  }

  /** Returns none until the placement lists this node, whose ID may be that of another one. */
  private List<Integer> listOtherMembers() {
    SitePlacement site = monitor.getView().getLocalPlacement();
    return site.findNode(self.name()).isEmpty()
        ? List.of()
        : site.nodes().stream().map(StorageNodeConfig::id).filter(id -> id != self.id()).toList();
  }

  /** May be called on any thread. */
  public void handleMessage(int node, byte[] bytes) {
    switch (decodeMessage(node, bytes)) {
      case NodeMessage.Announcement announcement ->
          controlShard.dispatch(() -> monitor.handleAnnouncement(node, announcement));
      case NodeMessage.Echo echo -> controlShard.dispatch(() -> monitor.handleEcho(node, echo));
      case NodeMessage.DelayReport report ->
          controlShard.dispatch(() -> monitor.handleDelayReport(node, report));
      case NodeMessage.Loads report ->
          report.loads().stream()
              .filter(load -> load.partition() < config.partitionCount())
              .forEach(loadMeter::addSample);
      case NodeMessage.LogUsages logs -> logs.usages().forEach(logSpace::addUsage);
      case NodeMessage.RemotePlacement remote -> exchange.handleMessage(node, remote);
      case NodeMessage.QueueNodes(QueueNodeList nodes) -> queue.offerNodes(nodes);
      case NodeMessage.CommittedPositions committed ->
          positionExchange.handlePositions(node, committed.positions());
    }
  }

  /** A node repeats its announcement, which lists all its replicas, ten times a second. */
  private NodeMessage decodeMessage(int node, byte[] bytes) {
    Decoded last = announcementsByNode.get(node);
    if (last != null && Arrays.equals(last.bytes, bytes)) {
      return last.message;
    }
    NodeMessage message = NodeMessage.decode(bytes);
    if (message instanceof NodeMessage.Announcement) {
      announcementsByNode.put(node, new Decoded(bytes, message));
    }
    return message;
  }

  private void checkSiteIds(Placement placement) {
    Optional<String> conflict =
        SiteNames.findConflict(
            config.getSiteNames(), placement.siteNames(), config.getSite(self.site()).name());
    if (conflict.isPresent()) {
      throw new ConfigException(conflict.get());
    }
    for (SiteConfig site : config.sites()) {
      if (!SiteNames.hasSite(placement.siteNames(), site.id())) {
        LOG.warn(
            "The configured site {} is ignored: it was removed, or awaits 'lineal site add'",
            site.name());
      }
    }
  }

  /**
   * N7: stores this process's addresses for its node, unless another process answers at the stored
   * ones. That is checked in every round, so a process that starts once, as on a former host of the
   * node, cannot leave its addresses behind.
   */
  private Placement claimOwnAddresses(Placement placement)
      throws IOException, InterruptedException {
    StorageNodeConfig listed = placement.getSite(self.site()).findNode(self.name()).orElse(self);
    if (listed.getAddresses().equals(self.getAddresses())) {
      return placement;
    }
    placement.checkIdentity(self);
    if (NodeProbe.isRunning(controlShard, network, listed)) {
      throw new ConfigException(
          "%s is already running at %s; stop that process to run the node at %s"
              .formatted(self.name(), listed.getNativeAddress(), self.getNativeAddress()));
    }
    return stored.update(this::updateOwnAddresses);
  }

  private Placement updateOwnAddresses(Placement placement) {
    SitePlacement site = placement.getSite(self.site());
    return site.findNode(self.name()).isPresent()
        ? placement.withSite(site.withNode(self))
        : placement;
  }

  private void runRound() throws IOException, InterruptedException {
    applyPlacement(monitor.getView());
    QueueMembership membership = queue.refreshMembership();
    QueueNodeList queueNodes = QueueNodeList.of(membership);
    Placement placement = claimOwnAddresses(stored.refresh());
    if (!mergeReceived(placement).equals(placement)) {
      placement = stored.update(this::mergeReceived);
    }
    publishPlacement(placement);
    SiteView view = monitor.getView();
    int coordinator = view.health().findCoordinator().orElse(SiteView.NO_LEADER);
    if (roundCount % ROUNDS_PER_REPORT == 0) {
      List<ReplicaReport> reports = collectReports();
      registerNextSite(placement, reports);
      reportLoads(coordinator, reports);
      if (formatLevel.get() == FormatLevel.CURRENT) {
        shareLogSpace(reports, membership);
      }
      if (coordinator == self.id()) {
        sendQueueNodes(view, queueNodes);
      }
      if (findSender(view, coordinator) == self.id()) {
        exchange.sendPlacement(placement, computeRank(reports));
      }
    }
    if (coordinator == self.id()) {
      rebalanceReplicas(view);
    }
  }

  /**
   * Registers a configured site that the logs list as active, but that a placement from earlier
   * copies of the disks lacks. It skips no ID, because that could then never be registered.
   */
  private void registerNextSite(Placement placement, List<ReplicaReport> reports)
      throws IOException {
    int id = placement.siteNames().size();
    if (SiteNames.hasSite(config.getSiteNames(), id)
        && reports.stream()
            .anyMatch(report -> report.status().siteCondition().activeSites().contains(id))) {
      String name = config.getSite(id).name();
      LOG.warn("The site {} is active, but the placement lacked it; registering it", name);
      var _ = stored.update(current -> current.addSite(id, name));
    }
  }

  /**
   * Returns the node that sends the placement to the other sites. A leader knows the site's state,
   * and is replaced if only its standby reaches those sites.
   */
  private static int findSender(SiteView view, int coordinator) {
    return view.leaders().stream()
        .filter(leader -> leader != SiteView.NO_LEADER)
        .findFirst()
        .orElse(coordinator);
  }

  private static SiteRank computeRank(List<ReplicaReport> reports) {
    return SiteRank.fromStates(
        reports.stream().map(report -> report.status().siteCondition().state()).toList());
  }

  /** Adds the other sites' placements, and the cluster's ID for the nodes that have no replica. */
  private Placement mergeReceived(Placement placement) {
    return exchange
        .getReceived()
        .mergeOffers(placement)
        .withClusterId(monitor.getView().topology().clusterId());
  }

  private void publishPlacement(Placement placement) {
    if (!placement.equals(published)) {
      published = placement;
      controlShard.submit(() -> monitor.setPlacement(placement)).syncUninterruptibly();
    }
  }

  /**
   * Starts and deletes this node's replicas to match {@code view}. A node that is not a member
   * starts none: no leader sends them heartbeats, so they would fence the leaders.
   */
  private void applyPlacement(SiteView view) throws IOException {
    boolean isMember = view.getLocalPlacement().findNode(self.name()).isPresent();
    if (isMember) {
      replicas.start();
    }
    view.getLocalPlacement().listPartitions(self.id()).forEach(replicas::addReplica);
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      if (replicas.hasReplica(partition) && (!isMember || view.isDeletable(partition, self.id()))) {
        replicas.removeReplica(partition);
      }
    }
  }

  private List<ReplicaReport> collectReports() {
    return replicas
        .collectReports()
        .orTimeout(REPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private void reportLoads(int coordinator, List<ReplicaReport> reports) {
    List<PartitionLoad> loads = loadMeter.measureLoads(reports, System.nanoTime());
    monitor.setRequestRate(loads.stream().mapToDouble(PartitionLoad::requestsPerSecond).sum());
    if (coordinator == self.id()) {
      loads.forEach(loadMeter::addSample);
    } else {
      loadMeter.clearAverages();
      sendMessage(coordinator, new NodeMessage.Loads(loads));
    }
  }

  private void shareLogSpace(List<ReplicaReport> reports, QueueMembership membership) {
    List<LogUsage> usages =
        logSpace.measureUsage(reports.stream().map(ReplicaReport::status).toList());
    usages.forEach(logSpace::addUsage);
    sendToOtherMembers(new NodeMessage.LogUsages(usages));
    logSpace.updateLimits(membership::getGroup, Math.max(reports.size() / shardCount, 1));
  }

  @SuppressWarnings("ReferenceEquality") // A view is replaced only after a change.
  private void rebalanceReplicas(SiteView view) throws IOException {
    if (view == plannedView
        && view.getLocalPlacement().stable()
        && roundCount % ROUNDS_PER_STABLE_PLAN != 0) {
      return;
    }
    SitePlacement current = view.getLocalPlacement();
    SitePlacement planned =
        new Rebalancer(config, current, view.health(), loadMeter.getAverages()).planPlacement();
    // The next version has no effect if another change has taken that number.
    if (!planned.equals(current)
        && stored
            .update(placement -> placement.withSite(planned))
            .getSite(self.site())
            .equals(planned)) {
      logChanges(current, planned);
    }
    plannedView = planned.equals(current) ? view : null;
  }

  private static void logChanges(SitePlacement previous, SitePlacement next) {
    for (int partition = 0; partition < next.partitions().size(); partition++) {
      Assignment assignment = next.partitions().get(partition);
      if (!assignment.equals(previous.partitions().get(partition))) {
        LOG.info(
            "Partition {} is assigned to the nodes {}: joining={}, leaving={}",
            partition,
            assignment.listNodes(),
            assignment.joiningNode(),
            assignment.leavingNode());
      }
    }
  }

  /** A node that was paused or cut off while all queue nodes were replaced has no other source. */
  private void sendQueueNodes(SiteView view, QueueNodeList queueNodes) {
    view.getLocalPlacement().nodes().stream()
        .filter(node -> node.id() != self.id())
        .forEach(node -> sendMessage(node.id(), new NodeMessage.QueueNodes(queueNodes)));
  }

  private void sendMessage(int node, NodeMessage message) {
    controlShard.executeUnlessShutDown(() -> monitor.sendMessage(node, message));
  }
}

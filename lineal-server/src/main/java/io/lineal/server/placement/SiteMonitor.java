package io.lineal.server.placement;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.format.SiteSet;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.server.net.Shard;
import io.lineal.server.peer.PeerLinks;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Exchanges announcements within the site, and derives the {@link SiteView} from them and the
 * placement.
 */
public final class SiteMonitor {
  private final Map<Integer, ReplicaState> localStates = new TreeMap<>();
  private final ClusterConfig config;
  private final StorageNodeConfig self;
  private final Shard controlShard;
  private final PeerLinks links;
  private final PushPacer pushPacer;
  private final Announcements announcements;
  private final CutPolicy cutPolicy;
  private final SlowNodes slowNodes;
  private final OneWayCuts oneWayCuts = new OneWayCuts();
  private final AtomicLongArray leaderAnnouncementNanos;
  private final Set<Integer> stalledShards = ConcurrentHashMap.newKeySet();
  private Placement placement;
  private long clusterId;
  private volatile SiteView view;
  private volatile CutPolicy.Decision cutDecision = CutPolicy.Decision.PASSIVE;
  private volatile boolean hasClientInput;
  private boolean announcementRequested;
  private boolean refreshRequested;
  private boolean localStatesChanged;

  /** Starts with the placement of the configuration, until {@link #setPlacement}. */
  public SiteMonitor(
      ClusterConfig config,
      StorageNodeConfig self,
      Shard controlShard,
      PeerLinks links,
      Runnable onTopologyChange) {
    this.config = config;
    this.leaderAnnouncementNanos = new AtomicLongArray(config.partitionCount());
    this.self = self;
    this.controlShard = controlShard;
    this.links = links;
    this.pushPacer = new PushPacer(controlShard, onTopologyChange);
    this.announcements = new Announcements(config.settings().rebuildDelay());
    this.cutPolicy = new CutPolicy(announcements);
    this.slowNodes = new SlowNodes(self.id());
    this.placement = Placement.createInitial(config);
    this.view =
        SiteView.create(config, clusterId, self.site(), placement, announcements.createSnapshot());
  }

  public void start() {
    controlShard.runPeriodically(Announcements.TICK, this::handleTick);
  }

  /** H7: starts to compare this node with its peers. May be called on any thread. */
  public void startDelayReports(
      List<Shard> shards, Supplier<FormatLevel> formatLevel, LongSupplier failureCount) {
    for (int index = 0; index < shards.size(); index++) {
      int shardIndex = index;
      new DelayMeter(
              shards.get(index),
              config.settings().batchInterval(),
              delay ->
                  controlShard.executeUnlessShutDown(
                      () -> slowNodes.setShardDelay(shardIndex, delay)))
          .start();
    }
    controlShard.runPeriodically(
        SlowNodes.ROUND, () -> reportDelay(formatLevel.get(), failureCount.getAsLong()));
  }

  private void reportDelay(FormatLevel formatLevel, long failureCount) {
    slowNodes.recordFailures(failureCount);
    if (formatLevel == FormatLevel.CURRENT) {
      sendToSite(slowNodes.finishRound());
      slowNodes
          .selectEchoPeer()
          .ifPresent(
              peer ->
                  sendMessage(peer, new NodeMessage.Echo(System.nanoTime(), /* isReply= */ false)));
      refreshViewIf(announcements.setSlowNodes(slowNodes.listNodes()));
    }
  }

  /** H7: sets the requests per second of this node's leaders. May be called on any thread. */
  void setRequestRate(double requestsPerSecond) {
    controlShard.executeUnlessShutDown(() -> slowNodes.setRequestRate(requestsPerSecond));
  }

  void handleEcho(int node, NodeMessage.Echo echo) {
    if (echo.isReply()) {
      slowNodes.recordRoundTrip(System.nanoTime() - echo.sentNanos());
    } else {
      sendMessage(node, new NodeMessage.Echo(echo.sentNanos(), /* isReply= */ true));
    }
  }

  void handleDelayReport(int node, NodeMessage.DelayReport report) {
    if (announcements.getMembers().contains(node)) {
      slowNodes.handleReport(node, report);
      refreshViewIf(announcements.setSlowNodes(slowNodes.listNodes()));
    }
  }

  /** May be called on any thread. */
  public SiteView getView() {
    return view;
  }

  /**
   * See {@link Transport#isSiteListed}. The configuration counts only for IDs that the placement
   * has not reached, since it may still list a removed site. May be called on any thread.
   */
  public SiteSet getListedSites() {
    List<String> registeredNames = view.placement().siteNames();
    List<String> configuredNames = config.getSiteNames();
    return SiteSet.select(
        site ->
            SiteNames.hasSite(
                site < registeredNames.size() ? registeredNames : configuredNames, site));
  }

  /**
   * H4: returns the time since another node announced that it leads {@code partition}. May be
   * called on any thread.
   */
  public long getLeaderSilenceNanos(int partition) {
    long announcementNanos = leaderAnnouncementNanos.get(partition);
    return announcementNanos == 0 ? Long.MAX_VALUE : System.nanoTime() - announcementNanos;
  }

  /** See {@link Transport#shouldReplaceLeader}. May be called on any thread. */
  public boolean shouldReplaceLeader(int partition) {
    SiteView current = view;
    return current.leaders().get(partition) == SiteView.NO_LEADER
        && cutDecision.replacesLeaderAmong(current.getReplicaNodes(self.site(), partition));
  }

  /** See {@link Transport#shouldKeepLeadership}. May be called on any thread. */
  public boolean shouldKeepLeadership() {
    return cutDecision.keepsLeaders();
  }

  /**
   * H5: returns true if the messages of {@code node} must be dropped. May be called on any thread.
   */
  public boolean isCutOneWay(int node) {
    return oneWayCuts.isCut(node);
  }

  /** H5: notes that a client reaches this node. May be called on any thread. */
  public void recordClientInput() {
    // Every request calls this, so a write each time would contend for the cache line.
    if (!hasClientInput) {
      hasClientInput = true;
    }
  }

  /**
   * F9: keeps the first ID that the placement or a replica of this node reports. 0 stands for none.
   */
  public void setClusterId(long reportedId) {
    if (clusterId == 0) {
      clusterId = reportedId;
      refreshViewIf(reportedId != 0);
    }
  }

  public void setLocalState(ReplicaState state) {
    if (!state.equals(localStates.put(state.partition(), state))) {
      requestAnnouncement();
    }
  }

  /** H1: the replicas of a stalled shard are announced as unhealthy, whatever they last said. */
  public void setShardStalled(int shardIndex, boolean stalled) {
    if (stalled) {
      stalledShards.add(shardIndex);
    } else {
      stalledShards.remove(shardIndex);
    }
  }

  /**
   * Returns true if the thread of this node's replica of {@code partition} is blocked. May be
   * called on any thread.
   */
  public boolean isShardStalled(int partition) {
    return !stalledShards.isEmpty()
        && stalledShards.contains(
            view.placement().getShard(self, partition, config.getThreadCount(self.id())));
  }

  public void removeLocalState(int partition) {
    localStates.remove(partition);
    requestAnnouncement();
  }

  public void handleProcessExit(int node) {
    refreshViewIf(announcements.markUnreachable(node));
  }

  void handleAnnouncement(int node, NodeMessage.Announcement announcement) {
    oneWayCuts.handleAnnouncement(node, announcement.senders().contains(self.id()));
    if (oneWayCuts.isCut(node)) {
      return;
    }
    long nowNanos = System.nanoTime();
    for (ReplicaState state : announcement.states()) {
      if (state.leader() && state.partition() < config.partitionCount()) {
        leaderAnnouncementNanos.setRelease(state.partition(), nowNanos | 1); // 0 stands for never.
      }
    }
    refreshViewIf(announcements.put(node, announcement));
  }

  /** Sets the stored placement. The view has it when this returns. */
  public void setPlacement(Placement stored) {
    placement = stored;
    setClusterId(stored.clusterId());
    announcements.setMembers(
        stored.getSite(self.site()).nodes().stream().map(StorageNodeConfig::id).toList());
    refreshView();
  }

  /** Encodes {@code message} once. */
  void sendMessage(List<Integer> nodes, NodeMessage message) {
    PeerFrame frame = message.toFrame();
    nodes.forEach(node -> links.send(node, Transport.Lane.CONTROL, frame));
  }

  void sendMessage(int node, NodeMessage message) {
    links.send(node, Transport.Lane.CONTROL, message.toFrame());
  }

  private void handleTick() {
    oneWayCuts.advanceTick();
    refreshViewIf(announcements.advanceTick());
    cutDecision =
        cutPolicy.computeDecision(hasClientInput, SiteNames.countSites(placement.siteNames()) > 1);
    hasClientInput = false;
    announceToSite();
  }

  /**
   * Announces once per pass of the event loop. A failover changes many replicas in one pass, and
   * each announcement rebuilds every node's view.
   */
  private void requestAnnouncement() {
    if (!announcementRequested) {
      announcementRequested = true;
      controlShard.defer(this::announceToSite);
    }
  }

  private void announceToSite() {
    announcementRequested = false;
    SitePlacement site = placement.getSite(self.site());
    // Until the stored placement lists this node, its ID may be that of another one.
    if (site.version() == 0 || site.findNode(self.name()).isEmpty()) {
      return;
    }
    List<ReplicaState> states =
        localStates.values().stream()
            .map(state -> isShardStalled(state.partition()) ? state.markUnhealthy() : state)
            .toList();
    NodeMessage.Announcement announcement =
        new NodeMessage.Announcement(
            states, List.copyOf(announcements.listReachableNodes()), oneWayCuts.listSenders());
    localStatesChanged |= announcements.put(self.id(), announcement);
    refreshViewIf(localStatesChanged);
    sendToSite(announcement);
  }

  private void sendToSite(NodeMessage message) {
    PeerFrame frame = message.toFrame();
    for (StorageNodeConfig node : placement.getSite(self.site()).nodes()) {
      if (node.id() != self.id()) {
        links.send(node.id(), Transport.Lane.CONTROL, frame);
      }
    }
  }

  private void refreshViewIf(boolean changed) {
    if (changed && !refreshRequested) {
      refreshRequested = true;
      controlShard.defer(this::refreshView);
    }
  }

  private void refreshView() {
    refreshRequested = false;
    Topology previous = view.topology();
    view =
        SiteView.create(config, clusterId, self.site(), placement, announcements.createSnapshot());
    if (localStatesChanged) {
      localStatesChanged = false;
      pushPacer.pushNow();
    } else if (!view.topology().equals(previous)) {
      pushPacer.pushAfterInterval(view.topology().nodes().size());
    }
  }
}

package io.lineal.server.placement;

import io.lineal.config.Assignment;
import io.lineal.config.ClusterConfig;
import io.lineal.config.ConfigException;
import io.lineal.config.Placement;
import io.lineal.config.SiteConfig;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.queue.QueueClient;
import io.lineal.queue.SharedValue;
import io.lineal.security.NodeTls;
import io.lineal.server.net.Shard;
import io.lineal.status.ReplicaReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * N1: keeps this node's replicas equal to the placement in the site's ZooKeeper. On the coordinator
 * it also rebalances, and tells the other sites. It has a thread of its own, because ZooKeeper
 * calls block; while they fail, the last placement stays in effect.
 */
public final class PlacementService {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementService.class);
  private static final String PATH = "/placement";
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);
  private static final int ROUNDS_PER_REPORT = 4;

  private final Map<Integer, SitePlacement> receivedPlacements = new ConcurrentHashMap<>();
  private final LoadMeter loadMeter = new LoadMeter();
  private final ClusterConfig config;
  private final StorageNodeConfig self;
  private final Shard controlShard;
  private final SiteMonitor monitor;
  private final LocalReplicas replicas;
  private final QueueClient queue;
  private final SharedValue<Placement> stored;
  private @Nullable Placement published;
  private long roundCount;

  public PlacementService(
      ClusterConfig config,
      StorageNodeConfig self,
      Shard controlShard,
      SiteMonitor monitor,
      QueueClient queue,
      LocalReplicas replicas) {
    this.config = config;
    this.self = self;
    this.controlShard = controlShard;
    this.monitor = monitor;
    this.replicas = replicas;
    this.queue = queue;
    this.stored =
        queue.createSharedValue(
            PATH, PlacementFormat.createClusterFormat(config), Placement.createInitial(config));
  }

  public NodeCommands createCommands(@Nullable NodeTls tls) {
    return new NodeCommands(
        config, self.site(), stored, queue, monitor::getView, this::collectReports, tls);
  }

  /**
   * Reads the placement, which the first node of a site creates from its configuration.
   *
   * @throws ConfigException if the configuration gives this node or a site another ID than the
   *     cluster has
   */
  public void joinSite() throws IOException {
    // Other sites keep the highest version, so a site with a new queue must start above its old
    // one.
    SitePlacement initial =
        SitePlacement.createInitial(config, self.site(), System.currentTimeMillis());
    Placement placement = stored.createIfAbsent(Placement.createInitial(config).withSite(initial));
    checkSiteIds(placement);
    placement.checkIdentity(self);
    if (placement.getSite(self.site()).findNode(self.name()).isEmpty()) {
      LOG.warn(
          "{} is not a member of its site, and holds no replica until 'lineal node add'",
          self.name());
    }
    publishPlacement(stored.update(this::updateOwnAddresses));
  }

  /** Follows the placement until the thread is interrupted. */
  public void run() throws InterruptedException {
    for (; ; roundCount++) {
      try {
        runRound();
      } catch (IOException e) {
        LOG.debug("The placement cannot change now", e);
      } catch (RuntimeException e) {
        // Stopping would pass the coordinator's role, and the fault, on to every other node.
        LOG.error("A round of placement failed", e);
      }
      Thread.sleep(ROUND_INTERVAL);
    }
  }

  /** May be called on any thread. */
  public void handleMessage(int node, byte[] bytes) {
    switch (NodeMessage.decode(bytes)) {
      case NodeMessage.Announcement announcement ->
          controlShard.dispatch(() -> monitor.handleAnnouncement(node, announcement.states()));
      case NodeMessage.Loads report ->
          report.loads().stream()
              .filter(load -> load.partition() < config.partitionCount())
              .forEach(loadMeter::addSample);
      case NodeMessage.RemotePlacement(SitePlacement site) -> {
        if (site.site() == self.site()
            || site.site() >= ClusterConfig.MAX_SITE_COUNT
            || site.partitions().size() != config.partitionCount()) {
          throw new MalformedFrameException(
              "the placement is not that of another site of this cluster");
        }
        // The nodes of a replaced incarnation may still send theirs.
        receivedPlacements.merge(
            site.site(),
            site,
            (known, received) -> received.version() > known.version() ? received : known);
      }
    }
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

  private Placement updateOwnAddresses(Placement placement) {
    SitePlacement site = placement.getSite(self.site());
    return site.findNode(self.name()).isPresent()
        ? placement.withSite(site.withNode(self))
        : placement;
  }

  private void runRound() throws IOException {
    applyPlacement(monitor.getView());
    var _ = queue.refreshMembership();
    Placement placement = stored.refresh();
    if (!mergeReceived(placement).equals(placement)) {
      placement = stored.update(this::mergeReceived);
    }
    publishPlacement(placement);
    SiteView view = monitor.getView();
    int coordinator = view.health().findCoordinator().orElse(SiteView.NO_LEADER);
    if (roundCount % ROUNDS_PER_REPORT == 0) {
      reportLoads(coordinator);
    }
    if (coordinator == self.id()) {
      rebalanceReplicas(view);
      if (roundCount % ROUNDS_PER_REPORT == 0) {
        sendToOtherSites(stored.getCached());
      }
    }
  }

  private Placement mergeReceived(Placement placement) {
    Placement merged = placement;
    for (SitePlacement site : receivedPlacements.values()) {
      merged = merged.withSite(site);
    }
    return merged;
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

  private void reportLoads(int coordinator) {
    List<PartitionLoad> loads = loadMeter.measureLoads(collectReports(), System.nanoTime());
    if (coordinator == self.id()) {
      loads.forEach(loadMeter::addSample);
    } else {
      loadMeter.clearAverages();
      sendMessage(coordinator, new NodeMessage.Loads(loads));
    }
  }

  private void rebalanceReplicas(SiteView view) throws IOException {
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

  /**
   * Sends this site's placement to one node of each other site, which stores it for the rest. The
   * receiver changes each time, since any node may be down.
   */
  private void sendToOtherSites(Placement placement) {
    NodeMessage message = new NodeMessage.RemotePlacement(placement.getSite(self.site()));
    for (SitePlacement site : placement.listSites()) {
      if (site.site() != self.site()) {
        sendMessage(
            site.nodes().get((int) (roundCount / ROUNDS_PER_REPORT % site.nodes().size())).id(),
            message);
      }
    }
  }

  private void sendMessage(int node, NodeMessage message) {
    controlShard.executeUnlessShutDown(() -> monitor.sendMessage(node, message));
  }
}

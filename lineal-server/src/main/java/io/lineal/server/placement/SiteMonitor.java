package io.lineal.server.placement;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.server.net.Shard;
import io.lineal.server.peer.PeerLinks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Exchanges announcements with the other nodes, and derives the {@link SiteView} and substitutes
 * from them.
 */
public final class SiteMonitor {
  private static final int TICKS_PER_PLACEMENT_CHECK = 10;

  /** Receives the monitor's conclusions, on the control thread. */
  public interface Observer {
    void handleTopologyChange();

    void addReplica(int partition);

    void removeReplica(int partition);
  }

  private final Map<Integer, ReplicaState> localStates = new HashMap<>();
  private final ClusterConfig config;
  private final StorageNodeConfig self;
  private final Set<Integer> configuredPartitions;
  private final Shard controlShard;
  private final PeerLinks links;
  private final Observer observer;
  private final Announcements announcements;
  private final SubstitutePolicy policy;
  private volatile SiteView view;
  private boolean refreshRequested;
  private long tickCount;

  public SiteMonitor(
      ClusterConfig config,
      StorageNodeConfig self,
      Shard controlShard,
      PeerLinks links,
      Observer observer) {
    this.config = config;
    this.self = self;
    this.configuredPartitions = Set.copyOf(config.getPartitions(self));
    this.controlShard = controlShard;
    this.links = links;
    this.observer = observer;
    this.announcements = new Announcements(config.getStorageNodes().size());
    this.policy = new SubstitutePolicy(config, self, announcements);
    this.view = SiteView.create(config, self.site(), announcements);
  }

  public void start() {
    controlShard.runPeriodically(Announcements.TICK, this::handleTick);
  }

  /** May be called on any thread. */
  public SiteView getView() {
    return view;
  }

  public void setLocalState(ReplicaState state) {
    if (!state.equals(localStates.put(state.partition(), state))) {
      announceToSite();
    }
  }

  public void removeLocalState(int partition) {
    localStates.remove(partition);
    announceToSite();
  }

  public void handleAnnouncement(int node, byte[] announcement) {
    refreshViewIf(announcements.put(node, ReplicaState.decodeAll(announcement)));
  }

  public void handleProcessExit(int node) {
    refreshViewIf(announcements.markUnreachable(node));
  }

  private void handleTick() {
    refreshViewIf(announcements.advanceTick());
    announceToSite();
    if (++tickCount % TICKS_PER_PLACEMENT_CHECK == 0) {
      checkPlacement();
    }
  }

  private void checkPlacement() {
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      if (!localStates.containsKey(partition)) {
        if (policy.shouldAddReplica(partition)) {
          observer.addReplica(partition);
        }
      } else if (policy.shouldRemoveReplica(partition)) {
        observer.removeReplica(partition);
      }
    }
    // Other sites know the configured replicas, and need to hear only of substitutes.
    if (!configuredPartitions.containsAll(localStates.keySet())) {
      announceTo(
          config.getStorageNodes().stream().filter(node -> node.site() != self.site()).toList());
    }
  }

  private void announceToSite() {
    refreshViewIf(announcements.put(self.id(), Map.copyOf(localStates)));
    announceTo(config.sites().get(self.site()).storageNodes());
  }

  private void announceTo(List<StorageNodeConfig> nodes) {
    PeerFrame frame = new PeerFrame(PeerFrame.NODE, ReplicaState.encodeAll(localStates.values()));
    for (StorageNodeConfig node : nodes) {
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
    view = SiteView.create(config, self.site(), announcements);
    if (!view.topology().equals(previous)) {
      observer.handleTopologyChange();
    }
  }
}

package io.lineal.queue;

import io.lineal.queue.journal.LedgerStore;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periodic work of a serving queue node: trimming, repair and following the membership. The
 * node whose ZooKeeper peer leads is the coordinator, which also applies {@link QueuePlanner}.
 */
final class Maintenance implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);

  private final QueueNodeAddress self;
  private final QueueIdentityFile identity;
  private final StartRegistry starts;
  private final LedgerStore store;
  private final EmbeddedZooKeeper zooKeeper;
  private final PeerRepair repair;
  private final Supplier<PeerStatus> ownStatus;
  private final MetadataStore metadataStore;
  private final SharedValue<QueueMembership> storedMembership;
  private final Duration maxFileAge;
  private IntPredicate isHeld = _ -> false;

  Maintenance(
      QueueNodeSettings settings,
      QueueIdentityFile identity,
      StartRegistry starts,
      LedgerStore store,
      EmbeddedZooKeeper zooKeeper,
      PeerRepair repair,
      Supplier<PeerStatus> ownStatus) {
    this.self = settings.getAddress();
    this.maxFileAge = settings.maxFileAge();
    this.identity = identity;
    this.starts = starts;
    this.store = store;
    this.zooKeeper = zooKeeper;
    this.repair = repair;
    this.ownStatus = ownStatus;
    metadataStore = new MetadataStore(List.of(self), identity.getIdentity().site(), settings.tls());
    storedMembership =
        new SharedValue<>(
            metadataStore, QueueMembership.PATH, QueueMembership.FORMAT, zooKeeper.getMembership());
  }

  void runRound() throws IOException, InterruptedException {
    zooKeeper.resetStalledElection();
    Map<QueueNodeAddress, PeerStatus> statuses =
        repair.repairFromPeers(zooKeeper.getMembership(), isHeld);
    statuses.put(self, ownStatus.get());
    checkOwnDisk(statuses);
    // Read after the inventories, so that no entry which they lack is trimmed only there.
    QueueMetadata metadata = zooKeeper.readMetadata();
    if (metadata == null) {

      // The voters may have restarted before this peer received the change that made them.
      zooKeeper.setMembership(
          statuses.values().stream()
              .map(PeerStatus::membership)
              .max(Comparator.comparingLong(QueueMembership::version))
              .orElseThrow());
      return;
    }
    SiteIdentity site = metadata.findCommittedSite();
    if (site != null) {
      identity.saveSite(site);
      metadataStore.setSite(site);
      if (metadata.isMarked()) {
        identity.mark();
      }
    }
    metadata.listTrimPoints().forEach(store::trim);
    store.expireOldFile(
        maxFileAge,
        KeyUsage.getDueCutoffMillis(metadata.listDataChains(), System.currentTimeMillis()));
    isHeld = partition -> metadata.isHolder(self.getQueueNodeId(), partition);
    QueueMembership membership = metadata.membership();
    if (membership != null) {
      zooKeeper.setMembership(membership);
      if (zooKeeper.isLeading()) {
        storeNextStep(new QueuePlanner(membership, metadata.chains(), statuses));
      }
    }
  }

  /**
   * Throws if a peer knows a later disk of this node, or a clone of its disk. No vote of a
   * superseded disk counts, so the node must stop rather than appear to be ready (Q5).
   */
  private void checkOwnDisk(Map<QueueNodeAddress, PeerStatus> statuses) throws IOException {
    String queueNodeId = self.getQueueNodeId();
    long ownId = Objects.requireNonNull(statuses.get(self)).getDiskId(queueNodeId);
    if (statuses.values().stream()
        .anyMatch(
            status -> status.getDiskId(queueNodeId) > ownId || starts.isCloneKnownTo(status))) {
      throw new DiskRegistry.SupersededException(queueNodeId);
    }
  }

  private void storeNextStep(QueuePlanner planner) {
    QueueMembership planned = planner.planStep();
    if (planned.equals(planner.getMembership())) {
      return;
    }
    try {
      QueueMembership stored =
          storedMembership.update(
              current -> current.equals(planner.getMembership()) ? planned : current);
      LOG.info(
          "Queue membership {}: logs by node {}, stable={}",
          stored.version(),
          stored.members().stream().map(stored::countLogs).toList(),
          stored.stable());
    } catch (IOException e) {
      LOG.info("Cannot store the queue membership now: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    metadataStore.close();
  }
}

package io.lineal.queue;

import io.lineal.queue.journal.LedgerStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the entries and fences that a running node missed, found corrupt or was given (Q2). */
final class PeerRepair implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerRepair.class);

  private final QueueNodeSettings settings;
  private final QueueIdentityFile identity;
  private final DiskRegistry disks;
  private final LedgerStore store;
  private final QueueNodePoller poller;
  private final Set<QueueNodeAddress> mismatchedPeers = new HashSet<>();
  private final ObservedProgress observedProgress;
  private Map<QueueNodeAddress, PeerStatus> previousStatuses = Map.of();

  PeerRepair(
      QueueNodeSettings settings, QueueIdentityFile identity, DiskRegistry disks, LedgerStore store)
      throws IOException {
    this.identity = identity;
    this.settings = settings;
    this.disks = disks;
    this.store = store;
    this.observedProgress = new ObservedProgress(settings.dataDirectory(), disks);
    this.poller = new QueueNodePoller(settings.tls());
  }

  /** See {@link PeerStatus#observedProgress}. Thread-safe. */
  Map<String, Long> getObservedProgress() {
    return observedProgress.getProgressByQueueNodeId();
  }

  /**
   * Repairs the logs that match {@code isHeld}. Returns the status of each peer that is current.
   */
  Map<QueueNodeAddress, PeerStatus> repairFromPeers(QueueMembership membership, IntPredicate isHeld)
      throws InterruptedException {
    observedProgress.retainMembers(membership);
    poller.retainNodes(membership.listAddresses());
    Map<QueueNodeAddress, PeerStatus> statuses = new HashMap<>();
    for (QueueNodeAddress address : membership.listAddresses()) {
      if (!address.equals(settings.getAddress())) {
        SiteIdentity site = identity.getIdentity().site();
        RepairClient peer = new RepairClient(address, site, settings.tls());
        try {
          PeerStatus status = poller.fetchStatus(address, site);
          mismatchedPeers.remove(address);
          disks.registerDisks(status.diskIds());
          if (status.diskState() == DiskState.CURRENT) {
            statuses.put(address, status);
            observedProgress.recordStatus(address.getQueueNodeId(), status);
            status.inventory().trimPoints().forEach(store::trim);
            copyMissing(peer, previousStatuses.get(address), isHeld);
          }
        } catch (QueueNodeIdentity.MismatchException e) {
          if (mismatchedPeers.add(address)) {
            LOG.warn("Ignoring a queue node: {}", e.getMessage());
          }
        } catch (IOException e) {
          LOG.debug("Cannot repair from queue node {}", peer, e);
        }
      }
    }
    previousStatuses = Map.copyOf(statuses);
    return statuses;
  }

  @Override
  public void close() throws IOException {
    poller.close();
    observedProgress.close();
  }

  /**
   * Copies the missing entries that {@code peer} had in the previous round. Its current inventory
   * would include entries that their writer is still sending to this node.
   */
  private void copyMissing(RepairClient peer, @Nullable PeerStatus previous, IntPredicate isHeld)
      throws IOException, InterruptedException {
    long copiedCount =
        previous == null ? 0 : peer.copyMissing(previous.inventory().selectEntries(isHeld), store);
    if (copiedCount > 0) {
      LOG.info("Repaired {} entries from queue node {}", copiedCount, peer);
    }
  }
}

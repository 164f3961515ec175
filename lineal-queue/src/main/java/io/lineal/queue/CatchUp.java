package io.lineal.queue;

import io.lineal.queue.ZooKeeperFiles.History;
import io.lineal.queue.journal.LedgerStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * F5: at every start, before its bookie or its ZooKeeper peer listens, a node copies the entries,
 * fences and ZooKeeper history of its peers, until {@link CatchUpRule} is satisfied.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final long RETRY_INTERVAL_MILLIS = 100;
  private static final int ROUNDS_PER_WARNING = 50;

  private record CopiedPeer(DiskState state, History history) {}

  private final QueueNodeSettings settings;
  private final DataDirectory directory;
  private final LedgerStore store;
  private final ZooKeeperFiles zooKeeperFiles;
  private final long initialProgress;
  private final History ownHistory;

  /** Verifies the node's ZooKeeper files, so it precedes any answer to a peer. */
  CatchUp(
      QueueNodeSettings settings,
      DataDirectory directory,
      LedgerStore store,
      ZooKeeperFiles zooKeeperFiles)
      throws IOException {
    this.settings = settings;
    this.directory = directory;
    this.store = store;
    this.zooKeeperFiles = zooKeeperFiles;
    initialProgress = store.getProgress();
    ownHistory = loadOwnHistory();
  }

  private History loadOwnHistory() throws IOException {
    ZooKeeperImage image = zooKeeperFiles.readImage();
    try {
      return zooKeeperFiles.loadHistory(image);
    } catch (IOException e) {
      // A full disk fails this too, before the intact files are deleted.
      History empty = zooKeeperFiles.loadHistory(new ZooKeeperImage(List.of()));
      LOG.warn("The ZooKeeper files will be copied from other queue nodes: {}", e.toString());
      directory.markIncomplete();
      zooKeeperFiles.deleteAll();
      return empty;
    }
  }

  void run() throws IOException, InterruptedException {
    for (int round = 1; ; round++) {
      List<CopiedPeer> peers = copyFromPeers();
      List<DiskState> states = peers.stream().map(CopiedPeer::state).toList();
      List<History> histories = new ArrayList<>(List.of(ownHistory));
      peers.forEach(peer -> histories.add(peer.history()));
      History latest = Collections.max(histories, History.ORDER);
      boolean hasHistory = latest.site() != null || !store.getInventory().isEmpty();
      int nodeCount = settings.nodes().size();
      if (CatchUpRule.isSatisfied(nodeCount, directory.getState(), states, hasHistory)) {
        long acceptedEpoch = histories.stream().mapToLong(History::acceptedEpoch).max().orElse(0);
        zooKeeperFiles.install(latest, acceptedEpoch);
        directory.markCurrent();
        return;
      }
      if (round % ROUNDS_PER_WARNING == 0) {
        logCause(states);
      }
      Thread.sleep(RETRY_INTERVAL_MILLIS);
    }
  }

  private void logCause(List<DiskState> peerStates) {
    LOG.warn(
        "Not serving: this node's disk is {} and those of the reachable queue nodes are {}. {}",
        directory.getState(),
        peerStates,
        peerStates.size() + 1 < settings.nodes().size()
            ? "Start the site's other queue nodes."
            : "A majority has lost its data, so acknowledged writes may be missing;"
                + " restore their data directories.");
  }

  private List<CopiedPeer> copyFromPeers() throws IOException, InterruptedException {
    List<CopiedPeer> copied = new ArrayList<>();
    for (int index = 0; index < settings.nodes().size(); index++) {
      if (index == settings.nodeIndex()) {
        continue;
      }
      RepairClient peer = new RepairClient(settings.nodes().get(index), settings.tls());
      try {
        copied.add(copyFrom(peer));
      } catch (IOException e) {
        LOG.debug("Cannot catch up from queue node {}", peer, e);
      } catch (QueueMismatchException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
    return copied;
  }

  private CopiedPeer copyFrom(RepairClient peer)
      throws IOException, InterruptedException, QueueMismatchException {
    NodeStatus status = peer.fetchStatus();
    if (status.observedProgress().size() != settings.nodes().size()) {
      throw new QueueMismatchException("queue node " + peer + " has another list of queue nodes");
    }
    if (directory.getState() == DiskState.ORIGINAL
        && status.observedProgress().get(settings.nodeIndex()) > initialProgress) {
      LOG.warn("The disk was rolled back: queue node {} has seen later writes here", peer);
      directory.markCopied();
    }
    History history = zooKeeperFiles.loadHistory(peer.fetchZooKeeperImage());
    if (ownHistory.site() != null
        && history.site() != null
        && !Objects.equals(ownHistory.site(), history.site())) {
      throw new QueueMismatchException(
          "%s holds %s, but queue node %s holds %s"
              .formatted(settings.dataDirectory(), ownHistory.site(), peer, history.site()));
    }
    long copiedCount = peer.copyMissing(status.inventory(), store);
    if (copiedCount > 0) {
      LOG.info("Copied {} entries from queue node {}", copiedCount, peer);
    }
    return new CopiedPeer(status.diskState(), history);
  }
}

package io.lineal.queue;

import io.lineal.queue.journal.Inventory;
import io.lineal.queue.journal.LedgerStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the entries and fences that a running node missed or found corrupt from its peers. */
final class PeerRepair {
  private static final Logger LOG = LoggerFactory.getLogger(PeerRepair.class);

  private final QueueNodeSettings settings;
  private final LedgerStore store;
  private final AtomicLongArray observedProgress;
  private final Map<Integer, Inventory> previousInventories = new HashMap<>();

  PeerRepair(QueueNodeSettings settings, LedgerStore store) {
    this.settings = settings;
    this.store = store;
    observedProgress = new AtomicLongArray(settings.nodes().size());
  }

  /** See {@link NodeStatus#observedProgress}. Thread-safe. */
  List<Long> getObservedProgress() {
    return IntStream.range(0, observedProgress.length()).mapToObj(observedProgress::get).toList();
  }

  void repairFromPeers() throws InterruptedException {
    for (int index = 0; index < settings.nodes().size(); index++) {
      if (index != settings.nodeIndex()) {
        RepairClient peer = new RepairClient(settings.nodes().get(index), settings.tls());
        try {
          repairFrom(index, peer);
        } catch (IOException e) {
          LOG.debug("Cannot repair from queue node {}", peer, e);
        }
      }
    }
  }

  private void repairFrom(int index, RepairClient peer) throws IOException, InterruptedException {
    // The previous round's inventory leaves out the entries that are still on their way here.
    Inventory previous = previousInventories.remove(index);
    NodeStatus status = peer.fetchStatus();
    if (status.diskState() != DiskState.CURRENT) {
      return;
    }
    observedProgress.set(index, status.progress());
    previousInventories.put(index, status.inventory());
    status.inventory().trimPoints().forEach(store::trim);
    long copiedCount = previous == null ? 0 : peer.copyMissing(previous, store);
    if (copiedCount > 0) {
      LOG.info("Repaired {} entries from queue node {}", copiedCount, peer);
    }
  }
}

package io.lineal.queue;

import io.lineal.queue.ledger.ReachableNodes;
import io.lineal.queue.ledger.ReachableNodes.Majority;
import org.jspecify.annotations.Nullable;

/**
 * The state of one log's majority, which its replica reads at every tick and write. Thread-safe.
 */
final class MajorityCache {
  private record Entry(ReachableNodes nodes, Ensemble ensemble, Majority majority) {}

  private final LoopClient client;
  private volatile @Nullable Entry entry;

  MajorityCache(LoopClient client) {
    this.client = client;
  }

  @SuppressWarnings("ReferenceEquality") // Both values are immutable, and rarely replaced.
  Majority getMajority(Ensemble ensemble) {
    ReachableNodes nodes = client.getReachableNodes();
    Entry cached = entry;
    if (cached == null || cached.nodes() != nodes || cached.ensemble() != ensemble) {
      cached = new Entry(nodes, ensemble, nodes.findMajority(ensemble.queueNodeIds()));
      entry = cached;
    }
    return cached.majority();
  }
}

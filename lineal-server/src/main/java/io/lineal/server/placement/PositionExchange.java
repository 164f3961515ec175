package io.lineal.server.placement;

import io.lineal.queue.LogPositions;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Receives the committed positions of the site's other storage nodes, so that this node opens no
 * log that ends before an entry which one of them has seen. Thread-safe.
 */
final class PositionExchange {
  private final Predicate<LogPositions> mergePositions;
  private final Set<Integer> senders = new HashSet<>();

  /** {@code mergePositions} returns false if it has ignored its argument. */
  PositionExchange(Predicate<LogPositions> mergePositions) {
    this.mergePositions = mergePositions;
  }

  synchronized void handlePositions(int node, LogPositions positions) {
    if (mergePositions.test(positions) && senders.add(node)) {
      notifyAll();
    }
  }

  /** Returns those of {@code nodes} whose positions have not been merged after {@code timeout}. */
  synchronized List<Integer> waitForNodes(Collection<Integer> nodes, Duration timeout)
      throws InterruptedException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (!senders.containsAll(nodes) && endNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
    }
    return nodes.stream().filter(node -> !senders.contains(node)).toList();
  }
}

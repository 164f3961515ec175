package io.lineal.server.placement;

import io.lineal.server.net.Shard;
import java.time.Duration;

/**
 * Decides when clients get this node's topology. Every node's topology changes with every replica
 * of the site, so pushing each change would cost nodes times clients, and that load would cause
 * further failovers (journal/scale-out.md).
 *
 * <p>A client follows the highest epoch in any node's topology, so it needs only the new leader's
 * at once. Of the others it gets about 100 a second at most, whatever the size of the site.
 */
final class PushPacer {
  private static final long INTERVAL_NANOS_PER_NODE = Duration.ofMillis(10).toNanos();

  private final Shard shard;
  private final Runnable push;
  private long lastPushNanos = System.nanoTime();
  private boolean scheduled;

  PushPacer(Shard shard, Runnable push) {
    this.shard = shard;
    this.push = push;
  }

  void pushNow() {
    lastPushNanos = System.nanoTime();
    push.run();
  }

  /**
   * Pushes once an interval, which grows with {@code nodeCount}, has passed since the last push.
   */
  void pushAfterInterval(int nodeCount) {
    if (!scheduled) {
      scheduled = true;
      shard.runAfter(
          lastPushNanos + nodeCount * INTERVAL_NANOS_PER_NODE - System.nanoTime(),
          () -> {
            scheduled = false;
            pushNow();
          });
    }
  }
}

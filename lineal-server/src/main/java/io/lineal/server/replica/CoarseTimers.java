package io.lineal.server.replica;

import io.lineal.server.net.Shard;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The long timers of a shard's replicas and stores. Those that are due within one slot share one
 * wake-up, so their number does not set the shard's idle CPU time. Only for the shard's thread.
 */
final class CoarseTimers {
  private static final long SLOT_NANOS = Duration.ofMillis(25).toNanos();

  /** A timer is then at most a quarter late. */
  static final long MIN_DELAY_NANOS = 4 * SLOT_NANOS;

  private final Shard shard;
  private final LongObjectMap<List<Runnable>> tasksBySlot = new LongObjectHashMap<>();

  CoarseTimers(Shard shard) {
    this.shard = shard;
  }

  /** {@code task} must not throw. */
  void addTimer(long delayNanos, Runnable task) {
    long nowNanos = System.nanoTime();
    long slot = Math.ceilDiv(nowNanos + delayNanos, SLOT_NANOS);
    List<Runnable> tasks = tasksBySlot.get(slot);
    if (tasks == null) {
      tasks = new ArrayList<>();
      tasksBySlot.put(slot, tasks);
      shard.runAfter(
          slot * SLOT_NANOS - nowNanos, () -> tasksBySlot.remove(slot).forEach(Runnable::run));
    }
    tasks.add(task);
  }
}

package io.lineal.core.replication;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * X8: limits the reads of the queue that the replays of one shard have in flight, in the order of
 * their requests. A queue node serves a connection's reads one by one, so a read from each of
 * hundreds of partitions would make them all time out (journal/replay-and-credits.md).
 */
final class ReadPermits {
  static final int PERMIT_COUNT = 16;

  /** A replica that has stopped runs no callback, and so never releases its permit. */
  static final long LEASE_NANOS = Duration.ofSeconds(3).toNanos();

  private final LongSupplier clockNanos;
  private final Map<Object, Long> grantNanosByHolder = new LinkedHashMap<>();
  private final Map<Object, Runnable> tasksByWaiter = new LinkedHashMap<>();

  ReadPermits(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  /**
   * Runs {@code onGranted} once {@code owner} has a permit, possibly inside a call of another
   * owner. A waiting owner keeps its turn if it repeats the call, which ends expired leases.
   */
  void acquirePermit(Object owner, Runnable onGranted) {
    tasksByWaiter.put(owner, onGranted);
    grantPermits();
  }

  /** Ends the permit or the wait of {@code owner}, if it has one. */
  void releasePermit(Object owner) {
    grantNanosByHolder.remove(owner);
    tasksByWaiter.remove(owner);
    grantPermits();
  }

  private void grantPermits() {
    long nowNanos = clockNanos.getAsLong();
    grantNanosByHolder.values().removeIf(grantNanos -> nowNanos - grantNanos >= LEASE_NANOS);
    while (grantNanosByHolder.size() < PERMIT_COUNT && !tasksByWaiter.isEmpty()) {
      Object owner = tasksByWaiter.keySet().iterator().next();
      grantNanosByHolder.put(owner, nowNanos);
      requireNonNull(tasksByWaiter.remove(owner)).run();
    }
  }
}

package io.lineal.core.tick;

import io.lineal.core.message.Message.ShardHeartbeat;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * H6: when the {@link ShardHeartbeat}s of other nodes reached this one. Thread-safe, and reading it
 * takes no lock.
 */
public final class HeartbeatTable {

  private static final long NEVER_AGE_NANOS = Duration.ofDays(1).toNanos();
  private static final VarHandle LONG_ELEMENT = MethodHandles.arrayElementVarHandle(long[].class);

  private final LongSupplier clockNanos;
  private final int partitionCount;
  private final Sender unknownSender;

  /** Is replaced, not modified. */
  private volatile Map<Integer, Sender> sendersByNode = new HashMap<>();

  /** The monotonic times of one node's last heartbeats. */
  static final class Sender {
    private final long[] steadyNanos;

    volatile long receivedNanos;

    /** The last heartbeat whose sender was receiving those of this node. */
    volatile long twoWayNanos;

    private Sender(int partitionCount, long neverNanos) {
      steadyNanos = new long[partitionCount];
      Arrays.fill(steadyNanos, neverNanos);
      receivedNanos = neverNanos;
      twoWayNanos = neverNanos;
    }

    /** Returns the time of the last heartbeat that listed {@code partition}. */
    long getSteadyNanos(int partition) {
      return (long) LONG_ELEMENT.getAcquire(steadyNanos, partition);
    }
  }

  public HeartbeatTable(LongSupplier clockNanos, int partitionCount) {
    this.clockNanos = clockNanos;
    this.partitionCount = partitionCount;
    this.unknownSender = createSender();
  }

  /** Records that {@code heartbeat} has arrived. Partitions beyond the count are ignored. */
  public synchronized void addHeartbeat(int node, ShardHeartbeat heartbeat) {
    if (!sendersByNode.containsKey(node)) {
      Map<Integer, Sender> senders = new HashMap<>(sendersByNode);
      senders.put(node, createSender());
      sendersByNode = senders;
    }
    Sender sender = getSender(node);
    long nowNanos = clockNanos.getAsLong();
    BitSet partitions = heartbeat.steadyPartitions();
    for (int partition = partitions.nextSetBit(0);
        partition >= 0 && partition < partitionCount;
        partition = partitions.nextSetBit(partition + 1)) {
      LONG_ELEMENT.setRelease(sender.steadyNanos, partition, nowNanos);
    }
    sender.receivedNanos = nowNanos;
    if (heartbeat.receiving()) {
      sender.twoWayNanos = nowNanos;
    }
  }

  Sender getSender(int node) {
    return sendersByNode.getOrDefault(node, unknownSender);
  }

  private Sender createSender() {
    return new Sender(partitionCount, clockNanos.getAsLong() - NEVER_AGE_NANOS);
  }
}

package io.lineal.core.tick;

import static java.util.Objects.requireNonNull;

import io.lineal.core.message.Message.ShardHeartbeat;
import io.lineal.core.message.MessageCodec;
import io.lineal.core.spi.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * H6: the one timer of a shard's replicas. In each period it polls every replica, and tells their
 * peers in one heartbeat per node which of them are steady. Only for the shard's thread.
 */
public final class ShardTicker {

  public static final long PERIOD_NANOS = Duration.ofMillis(50).toNanos();

  /** With fewer replicas, a shard's heartbeats would outnumber the messages that they replace. */
  public static final int MIN_STEADY_REPLICA_COUNT = 8;

  /** If all replicas need a tick, as in a failover, requests run between tasks of this length. */
  private static final long MAX_TASK_NANOS = Duration.ofMillis(1).toNanos() / 2;

  private static final long MIN_CLOCK_STEP_MILLIS = 1000;
  private static final long RECEIVING_TIMEOUT_NANOS = 6 * PERIOD_NANOS;
  private static final long PEER_RETENTION_NANOS = 3 * TickSchedule.STEADY_PERIOD_NANOS;

  private final ReadCounter reads = new ReadCounter();
  private final Scheduler scheduler;
  private final HeartbeatTable heartbeats;
  private final HeartbeatSender sender;
  private final int minSteadyReplicaCount;
  private final List<TickSchedule> schedules = new ArrayList<>();
  private final ArrayDeque<TickSchedule> unpolled = new ArrayDeque<>();

  private final Map<Long, List<ReplicaTask>> tasksByDueNanos = new HashMap<>();

  /** By node, when a replica last listed it as a peer. */
  private final Map<Integer, Long> listedNanosByPeer = new TreeMap<>();

  private long periodNanos;
  private long periodWallMillis;
  private int addedCount;
  private boolean timerSet;

  private record ReplicaTask(Scheduler owner, Runnable task) {
    void run() {
      owner.runInline(task);
    }
  }

  /** Sends an encoded heartbeat to the {@link HeartbeatTable} of a node, or drops it. */
  @FunctionalInterface
  public interface HeartbeatSender {
    void sendHeartbeat(int node, byte[] message);
  }

  /** {@code scheduler} must outlive the replicas. */
  public ShardTicker(
      Scheduler scheduler,
      HeartbeatTable heartbeats,
      HeartbeatSender sender,
      int minSteadyReplicaCount) {
    this.scheduler = scheduler;
    this.heartbeats = heartbeats;
    this.sender = sender;
    this.minSteadyReplicaCount = minSteadyReplicaCount;
  }

  /** Returns a ticker for a single replica of partition 0, which is then never steady. */
  public static ShardTicker createSingle(Scheduler scheduler) {
    return new ShardTicker(
        scheduler,
        new HeartbeatTable(scheduler::getNanos, /* partitionCount= */ 1),
        (_, _) -> {},
        MIN_STEADY_REPLICA_COUNT);
  }

  ReadCounter getReads() {
    return reads;
  }

  HeartbeatTable getHeartbeats() {
    return heartbeats;
  }

  boolean allowsSteadyReplicas() {
    return schedules.size() >= minSteadyReplicaCount;
  }

  /** Returns a consecutive number, by which the replicas spread their ticks over the periods. */
  int addSchedule(TickSchedule schedule) {
    schedules.add(schedule);
    if (!timerSet) {
      timerSet = true;
      scheduler.schedule(PERIOD_NANOS, this::startPeriod);
    }
    return addedCount++;
  }

  void removeSchedule(TickSchedule schedule) {
    schedules.remove(schedule);
  }

  void addPeers(List<Integer> nodes) {
    Long nowNanos = scheduler.getNanos();
    nodes.forEach(node -> listedNanosByPeer.put(node, nowNanos));
  }

  void addExactTask(long dueNanos, Scheduler owner, Runnable task) {
    List<ReplicaTask> tasks = tasksByDueNanos.get(dueNanos);
    if (tasks == null) {
      tasks = new ArrayList<>();
      tasksByDueNanos.put(dueNanos, tasks);
      scheduler.scheduleExactly(
          dueNanos - scheduler.getNanos(),
          () -> requireNonNull(tasksByDueNanos.remove(dueNanos)).forEach(ReplicaTask::run));
    }
    tasks.add(new ReplicaTask(owner, task));
  }

  private void startPeriod() {
    timerSet = !schedules.isEmpty();
    if (timerSet) {
      scheduler.schedule(PERIOD_NANOS, this::startPeriod);
      wakeAfterClockStep();
      sendHeartbeats();
      if (unpolled.isEmpty()) {
        unpolled.addAll(schedules);
        pollReplicas();
      }
    }
  }

  /** E4: the peers' clock readings then decide which time is right, so they must be recent. */
  private void wakeAfterClockStep() {
    long wallMillis = scheduler.getExpiryWallMillis();
    long nowNanos = scheduler.getNanos();
    long elapsedMillis = Duration.ofNanos(nowNanos - periodNanos).toMillis();
    if (Math.abs(wallMillis - periodWallMillis - elapsedMillis) > MIN_CLOCK_STEP_MILLIS) {
      schedules.forEach(TickSchedule::wake);
    }
    periodWallMillis = wallMillis;
    periodNanos = nowNanos;
  }

  private void sendHeartbeats() {
    long nowNanos = scheduler.getNanos();
    listedNanosByPeer.values().removeIf(nanos -> nowNanos - nanos > PEER_RETENTION_NANOS);
    if (listedNanosByPeer.isEmpty()) {
      return;
    }
    BitSet partitions = new BitSet();
    for (TickSchedule schedule : schedules) {
      partitions.set(schedule.getPartition(), schedule.isSteady());
    }
    for (int node : listedNanosByPeer.keySet()) {
      boolean isReceiving =
          nowNanos - heartbeats.getSender(node).receivedNanos < RECEIVING_TIMEOUT_NANOS;
      sender.sendHeartbeat(node, MessageCodec.encode(new ShardHeartbeat(isReceiving, partitions)));
    }
  }

  private void pollReplicas() {
    long startNanos = scheduler.getNanos();
    while (!unpolled.isEmpty()) {
      if (scheduler.getNanos() - startNanos > MAX_TASK_NANOS) {
        scheduler.execute(this::pollReplicas);
        return;
      }
      unpolled.removeFirst().pollReplica();
    }
  }
}

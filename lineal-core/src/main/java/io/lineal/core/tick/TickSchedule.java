package io.lineal.core.tick;

import io.lineal.core.spi.Scheduler;
import java.time.Duration;
import java.util.List;

/**
 * H6: decides in which periods of its {@link ShardTicker} one replica ticks.
 *
 * <p>A replica is <b>steady</b> once its role, health and membership have not changed for {@link
 * #WAKE_NANOS}. It then ticks once a second, or on request, and its peers count each heartbeat of
 * its shard as a repetition of its last periodic message. Heartbeats feed only failure detectors.
 */
public final class TickSchedule {

  public static final long STEADY_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long after a replica's own message the heartbeats of its shard repeat that. */
  private static final long VALIDITY_NANOS = 5 * STEADY_PERIOD_NANOS / 2;

  /** Exceeds {@link #VALIDITY_NANOS}, so no heartbeat repeats a message of an earlier role. */
  private static final long WAKE_NANOS = 3 * STEADY_PERIOD_NANOS;

  private static final int PERIODS_PER_TICK =
      (int) (STEADY_PERIOD_NANOS / ShardTicker.PERIOD_NANOS);

  /** Periods are longer than nominal on a busy thread. */
  private static final long MAX_TICK_INTERVAL_NANOS = 6 * STEADY_PERIOD_NANOS / 5;

  private final ShardTicker ticker;
  private final HeartbeatTable heartbeats;
  private final Scheduler scheduler;
  private final int partition;
  private Runnable pollTask = () -> {};
  private int periodIndex;
  private long tickNanos;
  private long wakeEndNanos;
  private boolean steady;
  private boolean tickRequested;

  public TickSchedule(ShardTicker ticker, Scheduler scheduler, int partition) {
    this.ticker = ticker;
    this.heartbeats = ticker.getHeartbeats();
    this.scheduler = scheduler;
    this.partition = partition;
    wake();
  }

  /** Runs {@code task} in each period until {@link #stop}. */
  public void start(Runnable task) {
    pollTask = task;
    periodIndex = ticker.addSchedule(this) % PERIODS_PER_TICK;
  }

  public void stop() {
    pollTask = () -> {};
    ticker.removeSchedule(this);
  }

  /** Makes the replica and its local peers tick in every period for {@link #WAKE_NANOS}. */
  public void wake() {
    steady = false;
    wakeEndNanos = scheduler.getNanos() + WAKE_NANOS;
  }

  /** Makes the replica tick in the next period. It stays steady. */
  public void requestTick() {
    tickRequested = true;
  }

  public boolean isSteady() {
    return steady;
  }

  public boolean allowsSteadyState() {
    return ticker.allowsSteadyReplicas();
  }

  /** Returns true if the replica must tick in this period, whatever it observes. */
  public boolean isTickDue() {
    return !steady
        || tickRequested
        || periodIndex == 0
        || scheduler.getNanos() - tickNanos >= MAX_TICK_INTERVAL_NANOS;
  }

  /** Returns true in one of {@code periodCount} periods, or in all if the replica is not steady. */
  public boolean isCheckDue(int periodCount) {
    return !steady || periodIndex % periodCount == 0;
  }

  /** Returns true in one period per second. */
  public boolean isOwnPeriod() {
    return periodIndex == 0;
  }

  /** Runs first in each tick. */
  public void startTick() {
    tickNanos = scheduler.getNanos();
    tickRequested = false;
    steady |= tickNanos - wakeEndNanos >= 0;
  }

  /**
   * Runs {@code task} at {@code dueNanos}, in one task with those of the shard's other replicas for
   * the same time. Their sends then share frames and system calls.
   */
  public void scheduleTogether(long dueNanos, Runnable task) {
    ticker.addExactTask(dueNanos, scheduler, task);
  }

  /** Makes the shard send its heartbeats to {@code nodes} for a few seconds. */
  public void addPeers(List<Integer> nodes) {
    ticker.addPeers(nodes);
  }

  /** Returns the monotonic time of the last heartbeat that listed the replica on {@code node}. */
  public long getHeartbeatNanos(int node) {
    return heartbeats.getSender(node).getSteadyNanos(partition);
  }

  /** Returns true if the replica on {@code node} was steady within the last {@code ageNanos}. */
  public boolean isPeerSteady(int node, long ageNanos) {
    return scheduler.getNanos() - getHeartbeatNanos(node) < ageNanos;
  }

  /**
   * Returns the later of {@code contactNanos} and the last heartbeat that repeats the message which
   * arrived from {@code node} at {@code messageNanos}.
   */
  public long renewContact(int node, long messageNanos, long contactNanos) {
    return selectContact(getHeartbeatNanos(node), messageNanos, contactNanos);
  }

  /** Like {@link #renewContact}, but only while {@code node} receives this node's heartbeats. */
  public long renewTwoWayContact(int node, long messageNanos, long contactNanos) {
    HeartbeatTable.Sender sender = heartbeats.getSender(node);
    long steadyNanos = sender.getSteadyNanos(partition);
    long twoWayNanos = sender.twoWayNanos;
    return selectContact(
        steadyNanos - twoWayNanos < 0 ? steadyNanos : twoWayNanos, messageNanos, contactNanos);
  }

  private static long selectContact(long heartbeatNanos, long messageNanos, long contactNanos) {
    return heartbeatNanos - contactNanos > 0 && heartbeatNanos - messageNanos < VALIDITY_NANOS
        ? heartbeatNanos
        : contactNanos;
  }

  public ReadCounter getShardReads() {
    return ticker.getReads();
  }

  int getPartition() {
    return partition;
  }

  void pollReplica() {
    periodIndex = (periodIndex + 1) % PERIODS_PER_TICK;
    scheduler.runInline(pollTask);
  }
}

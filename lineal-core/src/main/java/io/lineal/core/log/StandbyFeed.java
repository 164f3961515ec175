package io.lineal.core.log;

import io.lineal.core.MemoryLimits;
import io.lineal.core.message.Impairment;
import io.lineal.core.message.Message.Commit;
import io.lineal.core.message.Message.Heartbeat;
import io.lineal.core.message.Message.Push;
import io.lineal.core.message.Message.StandbyStatus;
import io.lineal.core.partition.PartitionState;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Pushes a leader's entries to one standby, and tracks that standby's progress. */
public final class StandbyFeed {

  private static final long MAX_BACKLOG_BYTES = 4 << 20;
  private static final long LIVENESS_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_SYNCHRONIZED_SILENCE_NANOS = Duration.ofMillis(250).toNanos();
  private static final long THROTTLE_SILENCE_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long THROTTLE_PROGRESS_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_SYNCHRONIZED_LAG_ENTRIES = 64;
  private static final long MAX_CAUGHT_UP_LAG_ENTRIES = 8;

  // Writers that await their replies add more entries than these limits while a status travels.
  private static final long MAX_SYNCHRONIZED_LAG_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_CAUGHT_UP_LAG_NANOS = Duration.ofMillis(20).toNanos();

  private static final long UNKNOWN = -1;

  private final ReplicaRuntime runtime;
  private final PartitionState state;
  private final Appender appender;
  private final long epoch;
  private final int node;
  private final SendWindow window;
  private final StandbyThrottle throttle;
  private final SendPacer pacer;
  private final BacklogReader backlog;
  private @Nullable StandbyStatus status;
  private long statusNanos;

  /** The arrival of {@link #status}, or of the last shard heartbeat that repeats it (H6). */
  private long contactNanos;

  /** The last committed position that the standby has been sent. */
  private long announcedPosition;

  private long progressNanos;
  private long pushedPosition;
  private long readyPosition = UNKNOWN;
  private boolean confirming;
  private boolean caughtUp;

  /** At the last status. Writers that await their replies add many entries before the next one. */
  private long lagEntries;

  /** The time in which this leader applies {@link #lagEntries}, at its rate before that status. */
  private long lagNanos;

  private long leaderPositionAtStatus;

  /** True if the standby was current at some time since its last start, silence or copy. */
  private boolean wasCurrent;

  StandbyFeed(ReplicaView replica, Appender appender, PartitionLog.Writer log, int node) {
    this.runtime = replica.runtime();
    this.state = replica.state();
    this.appender = appender;
    this.epoch = log.getEpoch();
    this.node = node;
    this.window =
        SendWindow.createPooled(
            runtime,
            node,
            runtime.settings().memoryLimits().getPushBytes(),
            MemoryLimits.MAX_PUSH_BYTES);
    this.throttle = new StandbyThrottle(runtime, window, state.getHistory());
    this.pacer = new SendPacer(runtime.scheduler(), this::resumePushing);
    this.backlog = new BacklogReader(replica, log, this::resumePushing);
    this.statusNanos = runtime.getNanos();
    this.leaderPositionAtStatus = state.getPosition();
    this.contactNanos = statusNanos;
  }

  public int getNode() {
    return node;
  }

  /**
   * Returns true if nothing should wait for the standby, because its disk is too slow or its copy
   * cannot start.
   */
  public boolean isStalled() {
    return status != null && (status.storeImpaired() || isCopyBlocked(status));
  }

  /**
   * G6: the standby of a new or rebuilding site can copy only after its leader's copy has ended.
   */
  private boolean isCopyBlocked(StandbyStatus latest) {
    return latest.copying()
        && !state.getPurge().allowsCopy(latest.checkpointed(), state.getProgress().cursor());
  }

  /** Returns true if the standby's last status reported no impairment. */
  public boolean isHealthy() {
    return status != null && status.impairment() == Impairment.NONE;
  }

  public boolean isOnProbation() {
    return status != null && status.onProbation();
  }

  /** Returns the other sites that the standby reaches reliably, as a mask. */
  public int getStableSites() {
    return status == null ? 0 : status.stableSites();
  }

  long getSilenceNanos() {
    return runtime.getNanos() - contactNanos;
  }

  /** Returns false once the standby has been silent for so long that it must not block trimming. */
  public boolean isLive() {
    return !runtime.hasReached(contactNanos + LIVENESS_TIMEOUT_NANOS);
  }

  /**
   * B11: returns true if the standby is live, and has finished its replay or copy unless that
   * cannot start. Before that, this leader cannot hand over to it, whatever imports it has (B7).
   */
  public boolean isFollowing() {
    return status != null && isLive() && (wasCurrent || isCopyBlocked(status));
  }

  /** Returns true if the standby could take over, however long that would take. */
  boolean isPromotable() {
    return status != null && status.promotable() && !status.copying() && isLive();
  }

  /** Returns true if the standby could take over with a short pause. */
  public boolean isSynchronized() {
    return isPromotable() && isCurrent();
  }

  /** Returns true if the standby has applied nearly all of the log, even if it lacks imports. */
  public boolean isCurrent() {
    return status != null
        && !status.copying()
        && (lagEntries <= MAX_SYNCHRONIZED_LAG_ENTRIES || lagNanos <= MAX_SYNCHRONIZED_LAG_NANOS)
        && !runtime.hasReached(contactNanos + MAX_SYNCHRONIZED_SILENCE_NANOS);
  }

  /**
   * Returns true if the standby was warm and had no backlog at its last status. Otherwise requests
   * would wait long after a handover.
   */
  public boolean isCaughtUp() {
    return caughtUp;
  }

  /** B5: returns how many imports the standby lacks, if it has applied {@code minPosition}. */
  public OptionalLong findMissingImportCount(long minPosition) {
    return status == null || status.appliedPosition() < minPosition
        ? OptionalLong.empty()
        : OptionalLong.of(status.missingImportCount());
  }

  /**
   * X7: returns true if the standby is applying pushes, but more slowly than entries are appended.
   * The limit is well within the history, beyond which the standby would need a copy.
   */
  boolean isBacklogged() {
    long maxBytes = Math.min(MAX_BACKLOG_BYTES, state.getHistory().getCapacityBytes() / 2);
    return status != null
        && !isStalled()
        && window.getUnacknowledgedBytes() > maxBytes
        && state.getPosition() - status.appliedPosition() > MAX_CAUGHT_UP_LAG_ENTRIES
        && !runtime.hasReached(progressNanos + LIVENESS_TIMEOUT_NANOS);
  }

  /** O3: returns the {@link AppendBudget#getAddedBytes} that this standby lets the leader reach. */
  long updateAllowedBytes() {
    if (!isAdvancing() || isSlowerNode()) {
      throttle.deactivate();
    }
    return throttle.getAllowedBytes();
  }

  /** H7: the rate of a starved machine must not become that of its site. */
  private boolean isSlowerNode() {
    return runtime.transport().isNodeSlow(node)
        && !runtime.transport().isNodeSlow(runtime.settings().node());
  }

  /**
   * Returns true if the standby reports progress. Only then may it throttle the leader, so one that
   * is frozen, dead or stalled slows no write (O3).
   */
  private boolean isAdvancing() {
    return !isStalled()
        && !runtime.hasReached(contactNanos + THROTTLE_SILENCE_TIMEOUT_NANOS)
        && !runtime.hasReached(progressNanos + THROTTLE_PROGRESS_TIMEOUT_NANOS);
  }

  private void updateThrottle(StandbyStatus latest, long appliedBytes) {
    throttle.measureLag(latest.appliedPosition(), state.getPosition());
    // Entries that the leader has not applied are no backlog: the standby may not apply them yet.
    long backlogBytes =
        window.getUnacknowledgedBytes()
            - appender.getPipeline().countUnappliedBytes(pushedPosition)
            + state.getHistory().countBytesFrom(pushedPosition + 1);
    throttle.update(
        backlogBytes, latest.copying(), appliedBytes, appender.getBudget().getAddedBytes());
  }

  public long getCheckpointPosition() {
    return status == null ? 0 : status.checkpointPosition();
  }

  public long getCheckpointedSequence(int origin) {
    return status == null ? 0 : status.checkpointed().get(origin);
  }

  /** H6: a steady standby has no backlog, because it wakes as soon as it applies entries late. */
  void renewContact() {
    long latestNanos = runtime.ticks().renewContact(node, statusNanos, contactNanos);
    if (status != null && latestNanos != contactNanos) {
      contactNanos = latestNanos;
      throttle.restartLagTimer();
    }
  }

  /** H6: lets the standby apply the last entries, which no later push has announced. */
  void sendCommit() {
    if (status != null && announcedPosition < state.getPosition()) {
      announcedPosition = state.getPosition();
      runtime.send(node, new Commit(epoch, announcedPosition));
    }
  }

  void handleStatus(StandbyStatus latest) {
    StandbyStatus previous = status;
    boolean restarted = previous == null || previous.startId() != latest.startId();
    if (restarted) {
      readyPosition = UNKNOWN;
    }
    if (previous == null || restarted || previous.pushRestartCount() != latest.pushRestartCount()) {
      pushedPosition = latest.receivedPosition();
      window.clear();
    }
    if (previous == null
        || previous.appliedPosition() != latest.appliedPosition()
        || latest.appliedPosition() >= state.getPosition()) {
      progressNanos = runtime.getNanos();
    }
    wasCurrent &= !restarted && isLive() && !latest.copying();
    status = latest;
    measureLag(latest.appliedPosition());
    caughtUp =
        latest.warm()
            && (lagEntries <= MAX_CAUGHT_UP_LAG_ENTRIES || lagNanos <= MAX_CAUGHT_UP_LAG_NANOS);
    statusNanos = runtime.getNanos();
    contactNanos = statusNanos;
    wasCurrent |= isCurrent();
    updateThrottle(latest, window.acknowledge(latest.appliedPosition()));
    pushEntries();
  }

  private void measureLag(long standbyPosition) {
    long addedEntries = state.getPosition() - leaderPositionAtStatus;
    lagEntries = state.getPosition() - standbyPosition;
    // The lag is negative if the standby has applied an entry before this leader.
    lagNanos =
        addedEntries > 0 && lagEntries < addedEntries
            ? (runtime.getNanos() - statusNanos) / addedEntries * lagEntries
            : Long.MAX_VALUE;
    leaderPositionAtStatus = state.getPosition();
  }

  /**
   * F4: learns the committed end of the log for a standby that has just started. The barrier proves
   * that no later leader had let the standby's previous process apply more.
   */
  void confirmReadyPosition() {
    if (status == null || readyPosition != UNKNOWN || confirming) {
      return;
    }
    long startId = status.startId();
    confirming = true;
    appender.addBarrier(
        () -> {
          confirming = false;
          if (status != null && status.startId() == startId) {
            readyPosition = state.getPosition();
            sendHeartbeat();
          }
        });
  }

  void pushEntries() {
    while (status != null && window.isOpen() && pacer.isOpen()) {
      long position = pushedPosition + 1;
      Push push = createPush(position);
      if (push == null) {
        return;
      }
      runtime.send(node, push);
      announcedPosition = push.appliedPosition();
      window.add(position, push.entry().length);
      pacer.add(push.entry().length);
      pushedPosition = position;
    }
  }

  private @Nullable Push createPush(long position) {
    long appliedPosition = state.getPosition();
    if (position > appliedPosition) {
      PendingEntry pending = appender.getPipeline().findUnappliedEntry(position);
      return pending == null
          ? null
          : new Push(epoch, position, appliedPosition, pending.entry.bytes(), pending.packedEntry);
    }
    byte[] entry = state.getHistory().findEntry(position);
    if (entry == null) {
      entry = backlog.pollEntry(position, appliedPosition);
    }
    return entry == null ? null : new Push(epoch, position, appliedPosition, entry);
  }

  /**
   * Pushes nothing after the end of the epoch, when {@code state} may hold entries of a later one.
   */
  private void resumePushing() {
    if (!appender.getPipeline().isClosed()) {
      pushEntries();
    }
  }

  void close() {
    window.close();
  }

  void sendHeartbeat() {
    announcedPosition = state.getPosition();
    long firstRetainedPosition = state.getPosition() + 1 - state.getHistory().getEntryCount();
    runtime.send(
        node,
        new Heartbeat(
            epoch,
            state.getProgress(),
            Math.min(firstRetainedPosition, backlog.getFirstPosition()),
            state.getWriteExpiry().getExpiredPosition(),
            status == null ? UNKNOWN : status.pushRestartCount(),
            pushedPosition,
            status == null ? 0 : status.startId(),
            readyPosition,
            state.getFenceTimer().getRemainingNanos()));
  }
}

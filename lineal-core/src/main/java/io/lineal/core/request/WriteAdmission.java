package io.lineal.core.request;

import io.lineal.core.format.RestorePhase;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.HotKeyLimiter;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Key;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** O1, O6: decides whether a master orders a write now, lets it wait, or refuses it. */
final class WriteAdmission {
  // Bounds the search for a pending duplicate, and the write IDs of a move.
  private static final int MAX_PENDING_WRITES_PER_KEY = 2000;

  /** What a shard orders before it has measured a commit: about 900 small writes. */
  private static final int SHARD_FLOOR_BYTES = 512 << 10;

  private static final int MIN_FLOOR_BYTES = 16 << 10;

  /** Makes the window count the CPU time of small writes too. */
  private static final int WRITE_OVERHEAD_BYTES = 256;

  private static final long TARGET_COMMIT_NANOS = Duration.ofMillis(30).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final Replication replication;
  private final PendingCalls calls;
  private final Overlay overlay;
  private final WriteAcknowledger acknowledger;
  private final HotKeyLimiter hotKeyLimiter;
  private final CallQueue waitingWrites;
  private final Map<Key, CallQueue> hotKeyQueues = new LinkedHashMap<>();
  private final Set<Integer> awaitedNewMasters = new HashSet<>();
  private final LogSpaceLimiter logSpace;
  private final LatencyWindow window;
  private final long ownOrderedBytes;
  private final long maxOrderedBytes;

  WriteAdmission(
      ReplicaView replica,
      CommitLog commitLog,
      Replication replication,
      PendingCalls calls,
      Overlay overlay,
      WriteAcknowledger acknowledger) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.replication = replication;
    this.calls = calls;
    this.overlay = overlay;
    this.acknowledger = acknowledger;
    this.hotKeyLimiter = replica.state().getHotKeyLimiter();
    this.logSpace = new LogSpaceLimiter(runtime);
    this.waitingWrites =
        calls.createQueue(WaitCause.QUEUEING, OverloadCause.WRITE_QUEUE, this::hasCapacity);
    this.window =
        new LatencyWindow(
            calls.getCapacity().openShare(ShardCapacity.Resource.WRITE_WINDOW),
            SHARD_FLOOR_BYTES,
            MIN_FLOOR_BYTES);
    this.ownOrderedBytes = runtime.settings().memoryLimits().getOrderedBytes();
    this.maxOrderedBytes = runtime.settings().memoryLimits().getLeaderPool().getOrderedBytes();
  }

  /** Returns false, and lets {@code call} wait or fail, unless there is capacity for it. */
  boolean admitOrEnqueue(Call call, WriteRequest write, boolean hasPendingWrite) {
    return admitOrAwaitNewMaster(call, write)
        && (!hasPendingWrite || admitOrEnqueueForKey(call))
        && waitingWrites.admitOrEnqueue(call);
  }

  /**
   * Counts a write whose mutation has {@code byteCount}, until {@link #finishWrite} gets the
   * result.
   */
  long startWrite(int byteCount) {
    logSpace.countBytes(byteCount);
    return window.startWork(byteCount + WRITE_OVERHEAD_BYTES);
  }

  void finishWrite(int byteCount, long startBytes, long latencyNanos) {
    window.finishWork(
        byteCount + WRITE_OVERHEAD_BYTES, startBytes, latencyNanos, TARGET_COMMIT_NANOS);
    waitingWrites.recordLatency(latencyNanos);
  }

  void tick() {
    hotKeyLimiter.removeExpiredLimits();
    logSpace.tick(replication.getLogBytes());
    resumeWrites();
    if (awaitedNewMasters.removeIf(site -> !delaysMoves(site))) {
      calls.routeCallsAwaitingNewMaster();
    }
  }

  void resumeWrites() {
    waitingWrites.resumeCalls();
    if (!hotKeyQueues.isEmpty()) {
      List.copyOf(hotKeyQueues.values()).forEach(CallQueue::resumeCalls);
      hotKeyQueues.values().removeIf(CallQueue::isIdle);
    }
  }

  boolean isSaturatedFor(Call call) {
    return waitingWrites.isSaturatedFor(call);
  }

  private boolean hasCapacity() {
    return window.hasRoom()
        && overlay.hasRoom(ownOrderedBytes, maxOrderedBytes)
        && commitLog.hasWriteCapacity()
        && logSpace.hasCapacity();
  }

  /** O6: a key that holds half of the capacity waits in a queue of its own, and delays no other. */
  private boolean admitOrEnqueueForKey(Call call) {
    Key key = call.getKey();
    return (hasCapacityForKey(key) && !hotKeyQueues.containsKey(key))
        || hotKeyQueues
            .computeIfAbsent(
                key,
                _ ->
                    calls.createQueue(
                        WaitCause.QUEUEING, OverloadCause.HOT_KEY, () -> hasCapacityForKey(key)))
            .admitOrEnqueue(call);
  }

  private boolean hasCapacityForKey(Key key) {
    return overlay.getHeldBytes(key) < maxOrderedBytes / 2;
  }

  /** T6: chains leave half of a key's pending writes to the other writers. */
  boolean canFollowPredecessor(WriteRequest write) {
    return overlay.getWriteCount(write.key()) < MAX_PENDING_WRITES_PER_KEY / 2
        && (overlay.containsWrite(write.key(), write.predecessorId())
            || replica.state().getRecentWrites().find(write.key(), write.predecessorId()) != null);
  }

  /**
   * Returns false, and lets {@code call} wait, if {@code write} names a new master whose stream
   * lags (M5). That also paces bulk loads.
   */
  private boolean admitOrAwaitNewMaster(Call call, WriteRequest write) {
    if (!movesExplicitly(write) || !delaysMoves(write.masterSite())) {
      return true;
    }
    awaitedNewMasters.add(write.masterSite());
    calls.awaitNewMaster(call);
    return false;
  }

  private boolean delaysMoves(int site) {
    return canMoveTo(site) && replication.isLagging(site);
  }

  boolean movesExplicitly(WriteRequest write) {
    return write.masterSite() != WriteRequest.AUTOMATIC_MASTER
        && write.masterSite() != runtime.getSite();
  }

  /**
   * Fails {@code call}, and returns true, if {@code write} cannot be ordered now.
   *
   * @param usesKeyRate true if the write counts towards the limit of a hot key
   */
  boolean refuseWrite(Call call, WriteRequest write, boolean usesKeyRate) {
    boolean movesExplicitly = movesExplicitly(write);
    if (runtime.isExpired(write.deadlineNanos())) {
      // Test the deadline again: during a pause since the router's test, the ID of an earlier
      // attempt may have expired, and the write would be applied twice (T1).
      calls.failExpired(call);
    } else if (!replication.getMembership().getPending().getMember(runtime.getSite()).isServing()) {
      // The site's retirement is pending, although it has not committed yet (F10).
      calls.fail(call, Status.NOT_LEADER);
    } else if (getRestorePhase() == RestorePhase.LOADING) {
      calls.fail(call, Status.RESTORING); // L1
    } else if (!call.isInternal && write.isRestore() != getRestorePhase().isClosed()) {
      // W7: the write was forwarded, or arrived before the restore's start or end was logged.
      calls.fail(call, write.isRestore() ? Status.INVALID : Status.RESTORING);
    } else if (overlay.getWriteCount(write.key()) >= MAX_PENDING_WRITES_PER_KEY
        || (usesKeyRate
            && !movesExplicitly
            && !hotKeyLimiter.tryAdmitWrite(write.key(), write.stamp() != null))) {
      calls.failOverloaded(call, OverloadCause.HOT_KEY);
    } else if (replication.isLogFull()) {
      calls.fail(call, Status.QUEUE_FULL);
    } else if (acknowledger.lacksAcknowledgingSites(write)) {
      acknowledger.failForLackOfSites(call);
    } else if (movesExplicitly && !canMoveTo(write.masterSite())) {
      calls.failUnreachable(call, SiteSet.EMPTY.with(write.masterSite()));
    } else {
      return false;
    }
    return true;
  }

  private RestorePhase getRestorePhase() {
    return replication.getMembership().getPending().getRestorePhase();
  }

  private boolean canMoveTo(int site) {
    return replication.getSite(site).isReachable() && replication.acceptsRecords(site);
  }
}

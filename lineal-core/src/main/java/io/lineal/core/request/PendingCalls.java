package io.lineal.core.request;

import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's unanswered calls: what each waits for, and the one reply that ends it. */
final class PendingCalls implements CallQueue.Calls {

  private final ReplicaView replica;
  private final CommitLog commitLog;
  private final ReadConfirmer confirmer;
  private final Consumer<Call> router;
  private final CallSchedule schedule;
  private final Map<Key, Set<Call>> watchersByKey = new HashMap<>();
  private final Map<Long, Call> callsByForwardId = new HashMap<>();
  private final Set<Call> siteWatchers = new LinkedHashSet<>();
  private final ArrayDeque<Call> notified = new ArrayDeque<>();
  private final ShardCapacity capacity;
  private final RecordLoader loader;
  private final CallBudget budget;
  private final CallTimer timer;
  private long nextForwardId;

  PendingCalls(
      ReplicaView replica,
      CommitLog commitLog,
      ReadConfirmer confirmer,
      ShardCapacity capacity,
      Consumer<Call> router) {
    this.replica = replica;
    this.commitLog = commitLog;
    this.confirmer = confirmer;
    this.router = router;
    this.schedule = new CallSchedule(replica.runtime());
    this.capacity = capacity;
    this.budget = new CallBudget(replica.runtime().settings().memoryLimits(), capacity);
    this.timer = new CallTimer(replica.runtime());
    // Start at a random ID. A rebuilt site reuses epochs, and must not match a late reply to its
    // old incarnation with a new call (F8).
    this.nextForwardId = replica.runtime().settings().startId();
    this.loader = new RecordLoader(replica, this);
  }

  ShardCapacity getCapacity() {
    return capacity;
  }

  /** One client's waiting calls leave some of the memory for writes to the other clients. */
  CallQueue createQueue(WaitCause cause, OverloadCause overloadCause, BooleanSupplier hasCapacity) {
    long limitBytes =
        replica.runtime().settings().memoryLimits().getLeaderPool().getWriteCallBytes();
    return new CallQueue(this, cause, overloadCause, limitBytes * 3 / 4, hasCapacity);
  }

  @Override
  public long readClock() {
    return timer.readClock();
  }

  @Override
  public void defer(Runnable task) {
    replica.runtime().scheduler().execute(task);
  }

  @Override
  public void refuseSuspended(Call call, OverloadCause cause) {
    endSuspension(call);
    failOverloaded(call, cause);
  }

  /** Routes a new call, or refuses it if too many are pending. */
  void submit(Call call) {
    if (tryAdmit(call)) {
      router.accept(call);
    }
  }

  /** Like {@link #submit}, for a read whose record is known not to be cached. */
  void submitForLoad(Call call) {
    if (tryAdmit(call)) {
      timer.readClock();
      awaitLoad(call);
    }
  }

  private boolean tryAdmit(Call call) {
    schedule.add(call);
    boolean admitted = budget.tryCharge(call);
    if (!admitted) {
      failOverloaded(call, OverloadCause.REQUEST_MEMORY);
    }
    return admitted;
  }

  CallTimer getTimer() {
    return timer;
  }

  List<Call> getAll() {
    return schedule.listCalls();
  }

  void tick() {
    loader.tick();
    schedule.collectDueCalls().forEach(router);
  }

  /** Ends the wait of {@code call}, or returns false if it is suspended or finished. */
  boolean tryStartRouting(Call call) {
    if (!call.state.isRoutable()) {
      return false;
    }
    call.state = CallState.POLLING;
    schedule.unpark(call);
    return true;
  }

  void awaitReply(Call call) {
    call.state = CallState.AWAITING_REPLY;
  }

  void awaitNewMaster(Call call) {
    call.state = CallState.AWAITING_NEW_MASTER;
  }

  void routeCallsAwaitingNewMaster() {
    for (Call call : getAll()) {
      if (call.state == CallState.AWAITING_NEW_MASTER) {
        route(call);
      }
    }
  }

  /** Keeps {@code call} from being routed until {@link #endSuspension}. */
  @Override
  public void suspend(Call call, WaitCause cause) {
    call.state = CallState.SUSPENDED;
    timer.startWait(call, cause);
  }

  /** Routes {@code call} again when its record changes. */
  void watchKey(Call call) {
    if (!call.watchingKey) {
      call.watchingKey = true;
      watchersByKey.computeIfAbsent(call.getKey(), _ -> new LinkedHashSet<>()).add(call);
      commitLog.expediteImports();
    }
  }

  boolean isEmpty() {
    return schedule.isEmpty();
  }

  boolean hasSiteWatchers() {
    return !siteWatchers.isEmpty();
  }

  boolean hasKeyWatchers() {
    return !watchersByKey.isEmpty();
  }

  /** T5: routes {@code call} again when another site reports its progress. */
  void watchSites(Call call) {
    siteWatchers.add(call);
  }

  void routeSiteWatchers() {
    List<Call> watchers = List.copyOf(siteWatchers);
    siteWatchers.clear();
    watchers.forEach(router);
  }

  void notifyChange(Key key) {
    Set<Call> watchers = watchersByKey.isEmpty() ? null : watchersByKey.remove(key);
    if (watchers != null) {
      watchers.forEach(call -> call.watchingKey = false);
      notified.addAll(watchers);
    }
  }

  void routeNotified() {
    while (!notified.isEmpty()) {
      router.accept(notified.removeFirst());
    }
  }

  /**
   * Routes {@code call} again once everything ordered so far is applied, and the epoch confirmed.
   */
  void awaitBarrier(Call call) {
    suspend(call, WaitCause.QUEUE_COMMIT);
    commitLog.addReadBarrier(() -> resumeConfirmed(call));
  }

  /** R2: routes {@code call} again once a fence check has confirmed the epoch. */
  void awaitConfirmation(Call call) {
    suspend(call, WaitCause.QUEUE_COMMIT);
    confirmer.fenceChecker().addWaiter(() -> resumeConfirmed(call));
  }

  /** R4: routes {@code call} again once its committed record is known to be the latest. */
  void awaitLatest(Call call) {
    if (confirmer.needsBarrier(call.getKey())) {
      awaitBarrier(call);
    } else {
      awaitConfirmation(call);
    }
  }

  private void resumeConfirmed(Call call) {
    call.confirmByOwnQueue();
    resume(call);
  }

  void awaitLoad(Call call) {
    loader.awaitLoad(call);
  }

  @Override
  public void resume(Call call) {
    endSuspension(call);
    route(call);
  }

  void endSuspension(Call call) {
    if (call.state == CallState.FINISHED_WHILE_SUSPENDED) {
      releaseCall(call);
    } else {
      call.state = CallState.POLLING;
    }
  }

  void route(Call call) {
    router.accept(call);
  }

  Call.Forwarding getForwarding(Call call) {
    if (call.forwarding == null) {
      call.forwarding = new Call.Forwarding(nextForwardId++);
      callsByForwardId.put(call.forwarding.requestId, call);
    }
    return call.forwarding;
  }

  Collection<Call> getForwarded() {
    return callsByForwardId.values();
  }

  @Nullable Call findForwarded(long requestId) {
    return callsByForwardId.get(requestId);
  }

  void replyWithRecord(Call call, long handle) {
    if (!finishCall(call, Status.OK)) {
      return;
    }
    // E3: for a LATEST read, the master has decided whether the record has expired.
    if (call.request instanceof ReadRequest read && read.level() == ReadLevel.LATEST) {
      replica.records().respond(handle, call.request.requestId(), call.responder);
    } else {
      replica.records().respondHidingExpired(handle, call.request.requestId(), call.responder);
    }
  }

  void replyWithHeader(Call call, Status status, byte[] record) {
    reply(call, status, 0, record, RecordFormat.HEADER_BYTES);
  }

  void acknowledge(Call call, int affectedCount, byte[] record) {
    reply(call, Status.OK, affectedCount, record, record.length);
  }

  /**
   * Ends a call whose deadline has passed. If the deadline clock has just jumped, the sender may
   * have time left, so {@code NOT_LEADER} makes it retry.
   */
  void failExpired(Call call) {
    boolean hasJumped = replica.runtime().scheduler().getDeadlineClock().hasJumpedRecently();
    fail(call, hasJumped ? Status.NOT_LEADER : Status.DEADLINE_EXCEEDED);
  }

  void failUnreachable(Call call, SiteSet sites) {
    reply(call, Status.UNREACHABLE, sites.mask(), Bytes.EMPTY, 0);
  }

  void failOverloaded(Call call, OverloadCause cause) {
    reply(call, Status.OVERLOADED, cause.encode(), Bytes.EMPTY, 0);
  }

  void fail(Call call, Status status) {
    reply(call, status, 0, Bytes.EMPTY, 0);
  }

  void reply(Call call, Status status, int affectedCount, byte[] record, int length) {
    boolean isDefinite = isDefinite(call, status, record);
    if (!finishCall(call, isDefinite ? status : Status.UNKNOWN)) {
      return;
    }
    if (isDefinite) {
      call.responder.respond(call.request.requestId(), status, affectedCount, record, length);
    } else {
      call.responder.respond(call.request.requestId(), Status.UNKNOWN, 0, Bytes.EMPTY, 0);
    }
  }

  /**
   * Returns true if {@code status} is final: a success, or a failure after which no attempt of
   * {@code call} can still commit (T3).
   */
  static boolean isDefinite(Call call, Status status, byte[] record) {
    return status == Status.OK
        || call.unresolvedAttempts == 0
        || (call.request instanceof WriteRequest write
            && (write.isRecordedAs(status)
                || (status == Status.CONDITION_FAILED && write.isObsoleteAt(record))));
  }

  private boolean finishCall(Call call, Status status) {
    if (call.state.isFinished()) {
      return false;
    }
    timer.finishCall(call, status);
    if (call.state == CallState.SUSPENDED) {
      call.state = CallState.FINISHED_WHILE_SUSPENDED;
    } else {
      releaseCall(call);
    }
    schedule.remove(call);
    if (call.request instanceof WriteRequest write && write.siteCount() > 1) {
      siteWatchers.remove(call);
    }
    if (call.forwardWindow != null) {
      call.forwardWindow.finishCall(call, status, timer.getNanos());
    }
    if (call.forwarding != null) {
      callsByForwardId.remove(call.forwarding.requestId);
    }
    Set<Call> watchers = call.watchingKey ? watchersByKey.get(call.getKey()) : null;
    if (watchers != null && watchers.remove(call) && watchers.isEmpty()) {
      watchersByKey.remove(call.getKey());
    }
    return true;
  }

  private void releaseCall(Call call) {
    call.state = CallState.FINISHED;
    budget.release(call);
  }
}

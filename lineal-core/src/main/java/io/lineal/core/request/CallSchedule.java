package io.lineal.core.request;

import static java.util.Objects.requireNonNull;

import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Lists a leader's unanswered calls, and selects those that a tick must route. The first tick that
 * finds a call waiting for an event <b>parks</b> it until its timeout. Most calls end before that
 * tick, and cost only their two links (journal/leader-state-owners.md).
 */
final class CallSchedule {
  /**
   * A call in {@link CallState#AWAITING_NEW_MASTER} does not watch its key, so it is routed at this
   * interval to notice a change of its record.
   */
  private static final long MOVE_RECHECK_NANOS = Duration.ofMillis(500).toNanos();

  private static final long SLOT_NANOS = Duration.ofMillis(10).toNanos();

  private final ReplicaRuntime runtime;
  private final IntrusiveList<Call> activeCalls = new IntrusiveList<>();

  /** By {@link #computeSlot} of their {@link Call#wakeNanos}, so a tick visits only those due. */
  private final NavigableMap<Long, IntrusiveList<Call>> parkedCalls = new TreeMap<>();

  private final long originNanos;
  private int callCount;

  CallSchedule(ReplicaRuntime runtime) {
    this.runtime = runtime;
    this.originNanos = runtime.getDeadlineClockNanos();
  }

  boolean isEmpty() {
    return callCount == 0;
  }

  void add(Call call) {
    activeCalls.add(call);
    callCount++;
  }

  /** {@code call} must have been added. */
  void remove(Call call) {
    (call.parkedList == null ? activeCalls : call.parkedList).remove(call);
    call.parkedList = null;
    callCount--;
  }

  /** Returns a copy, with the parked calls first. */
  List<Call> listCalls() {
    return listCalls(parkedCalls.values());
  }

  private List<Call> listCalls(Collection<IntrusiveList<Call>> parkedLists) {
    List<Call> calls = new ArrayList<>();
    parkedLists.forEach(list -> list.copyTo(calls));
    activeCalls.copyTo(calls);
    return calls;
  }

  /** Makes the next tick examine {@code call}, whose state is about to change. */
  void unpark(Call call) {
    if (call.parkedList != null) {
      remove(call);
      add(call);
    }
  }

  /** Returns the calls that poll or have timed out, and parks the others. */
  List<Call> collectDueCalls() {
    long nowNanos = runtime.getDeadlineClockNanos();
    long monotonicNanos = runtime.getNanos();
    List<Call> dueCalls = new ArrayList<>();
    NavigableMap<Long, IntrusiveList<Call>> dueSlots =
        parkedCalls.headMap(computeSlot(nowNanos), true);
    for (Call call : listCalls(dueSlots.values())) {
      if (call.parkedList == null) {
        call.wakeNanos = nowNanos + computeWaitNanos(call, nowNanos, monotonicNanos);
        if (nowNanos - call.wakeNanos < 0) {
          park(call);
        }
      }
      if (nowNanos - call.wakeNanos >= 0) {
        unpark(call);
        dueCalls.add(call);
      }
    }
    dueSlots.values().removeIf(IntrusiveList::isEmpty);
    return dueCalls;
  }

  private void park(Call call) {
    activeCalls.remove(call);
    call.parkedList =
        parkedCalls.computeIfAbsent(computeSlot(call.wakeNanos), _ -> new IntrusiveList<>());
    call.parkedList.add(call);
  }

  private long computeSlot(long nanos) {
    return Math.floorDiv(nanos - originNanos, SLOT_NANOS);
  }

  private static long computeWaitNanos(Call call, long nowNanos, long monotonicNanos) {
    long timeoutNanos =
        switch (call.state) {
          case POLLING, FINISHED, FINISHED_WHILE_SUSPENDED -> 0;
          case AWAITING_REPLY -> requireNonNull(call.forwarding).retryNanos - monotonicNanos;
          case AWAITING_NEW_MASTER -> MOVE_RECHECK_NANOS;
          case SUSPENDED -> Long.MAX_VALUE;
        };
    return Math.min(timeoutNanos, call.request.deadlineNanos() - nowNanos);
  }
}

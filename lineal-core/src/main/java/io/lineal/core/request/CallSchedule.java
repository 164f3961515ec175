package io.lineal.core.request;

import static java.util.Objects.requireNonNull;

import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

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

  private final ReplicaRuntime runtime;
  private final IntrusiveList<Call> activeCalls = new IntrusiveList<>();
  private final IntrusiveList<Call> parkedCalls = new IntrusiveList<>();

  /** On the deadline clock. No parked call has an earlier {@link Call#wakeNanos}. */
  private long firstWakeNanos;

  CallSchedule(ReplicaRuntime runtime) {
    this.runtime = runtime;
  }

  boolean isEmpty() {
    return activeCalls.isEmpty() && parkedCalls.isEmpty();
  }

  void add(Call call) {
    activeCalls.add(call);
  }

  void remove(Call call) {
    (call.parked ? parkedCalls : activeCalls).remove(call);
    call.parked = false;
  }

  /** Returns a copy, with the older calls first. */
  List<Call> listCalls() {
    List<Call> calls = parkedCalls.toList();
    calls.addAll(activeCalls.toList());
    return calls;
  }

  /** Makes the next tick examine {@code call}, whose state is about to change. */
  void unpark(Call call) {
    if (call.parked) {
      remove(call);
      add(call);
    }
  }

  /** Returns the calls that poll or have timed out, and parks the others. */
  List<Call> collectDueCalls() {
    long nowNanos = runtime.getDeadlineClockNanos();
    long monotonicNanos = runtime.getNanos();
    List<Call> dueCalls = new ArrayList<>();
    List<Call> calls = nowNanos - firstWakeNanos >= 0 ? listCalls() : activeCalls.toList();
    for (Call call : calls) {
      if (!call.parked) {
        call.wakeNanos = nowNanos + computeWaitNanos(call, nowNanos, monotonicNanos);
      }
      remove(call);
    }
    for (Call call : calls) {
      if (nowNanos - call.wakeNanos >= 0) {
        add(call);
        dueCalls.add(call);
      } else {
        park(call);
      }
    }
    return dueCalls;
  }

  private void park(Call call) {
    if (parkedCalls.isEmpty() || call.wakeNanos - firstWakeNanos < 0) {
      firstWakeNanos = call.wakeNanos;
    }
    call.parked = true;
    parkedCalls.add(call);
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

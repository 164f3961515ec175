package io.lineal.core.request;

import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * O2: the calls that wait for capacity, where they can still be refused. Each client has a queue in
 * arrival order, and the clients take turns by bytes.
 *
 * <p>A burst or a stall only delays calls. A client is <b>overloading</b> once its calls keep
 * arriving behind a queue that advances, but grows. Its queue is then kept short, and the excess
 * refused (journal/admission.md).
 */
final class CallQueue {
  /** Is below the reply timeout of {@link Forwarder}, so a waiting write is not forwarded again. */
  static final long MAX_BURST_WAIT_NANOS = Duration.ofMillis(400).toNanos();

  static final long MAX_OVERLOAD_WAIT_NANOS = Duration.ofMillis(20).toNanos();

  /** An overload has ended after this time without a refusal. */
  static final long OVERLOAD_HOLD_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * A client's trend is judged in intervals of this length, or longer if none of its calls left.
   */
  private static final long INTERVAL_NANOS = Duration.ofMillis(150).toNanos();

  /** A stall or a burst makes one interval look like an overload, and the window's cut another. */
  private static final int GROWING_INTERVAL_COUNT = 3;

  private static final int CALM_INTERVAL_COUNT = 2;

  /** The queue of a closed loop has a constant length, and its calls need no refusal. */
  private static final int PASSED_COUNT_PER_EXCESS_CALL = 50;

  private static final int TURN_BYTES = 16 << 10;

  /**
   * One commit can free capacity for thousands of calls, which other requests must not wait for.
   */
  private static final int MAX_CALLS_PER_TASK = 64;

  /** What the queue needs from the leader's calls. */
  interface Calls {
    /** Returns the time on the deadline clock. */
    long readClock();

    void suspend(Call call, WaitCause cause);

    void resume(Call call);

    void defer(Runnable task);

    /** Ends a suspended call with {@link Status#OVERLOADED}. */
    void refuseSuspended(Call call, OverloadCause cause);
  }

  private record Waiter(Call call, long startNanos) {}

  private static final class Client {
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    long waitingBytes;
    long creditBytes = TURN_BYTES;
    long refusalNanos;
    boolean overloading;
    boolean inRotation;
    long intervalNanos;
    long intervalDirectCount;
    int intervalWaiterCount;
    int resumedCount;
    int refusedCount;

    /** The consecutive intervals in which the queue grew. */
    int growingIntervalCount;

    /** The consecutive intervals that refused under a tenth of the calls. */
    int calmIntervalCount;
  }

  private final Calls calls;
  private final WaitCause cause;
  private final OverloadCause overloadCause;
  private final long maxClientBytes;
  private final BooleanSupplier hasCapacity;
  private final Map<Object, Client> clients = new HashMap<>();
  private final ArrayDeque<Client> rotation = new ArrayDeque<>();
  private int waiterCount;

  /** The calls that have found the queue empty, and did not wait. */
  private long directCount;

  /** When the first call left since the queue was last empty. An earlier wait was for a stall. */
  private long advanceNanos;

  private long stageLatencyNanos;
  private boolean hasAdvanced;
  private boolean resuming;
  private boolean resumeScheduled;

  /** A client whose waiting calls hold {@code maxClientBytes} is overloading at once. */
  CallQueue(
      Calls calls,
      WaitCause cause,
      OverloadCause overloadCause,
      long maxClientBytes,
      BooleanSupplier hasCapacity) {
    this.calls = calls;
    this.cause = cause;
    this.overloadCause = overloadCause;
    this.maxClientBytes = maxClientBytes;
    this.hasCapacity = hasCapacity;
  }

  /** Returns true if {@code call} may proceed. Otherwise it is routed again or refused later. */
  boolean admitOrEnqueue(Call call) {
    if ((resuming || waiterCount == 0) && hasCapacity.getAsBoolean()) {
      directCount += resuming ? 0 : 1;
      return true;
    }
    long nowNanos = calls.readClock();
    Client client =
        clients.computeIfAbsent(call.getClient(), _ -> startInterval(new Client(), nowNanos));
    updateTrend(client, nowNanos);
    if (hasStandingQueue(client, nowNanos) || client.waitingBytes >= maxClientBytes) {
      client.overloading = true;
      client.calmIntervalCount = 0;
      client.refusalNanos = nowNanos;
    }
    refuseLateCalls(client, nowNanos);
    calls.suspend(call, cause);
    if (client.waitingBytes >= maxClientBytes) {
      client.refusedCount++;
      calls.refuseSuspended(call, overloadCause);
      return false;
    }
    hasAdvanced &= waiterCount > 0;
    client.waiters.add(new Waiter(call, nowNanos));
    client.waitingBytes += call.getMemoryBytes();
    waiterCount++;
    if (!client.inRotation) {
      client.inRotation = true;
      rotation.add(client);
    }
    return false;
  }

  /** Returns true if the queue has neither a call nor an overloading client. */
  boolean isIdle() {
    return clients.isEmpty();
  }

  /** Notes how long the call that ended last took, from when it left this queue. */
  void recordLatency(long latencyNanos) {
    stageLatencyNanos = latencyNanos;
  }

  /** Returns true if {@code call} will probably be refused if it is enqueued. */
  boolean isSaturatedFor(Call call) {
    Client client = resuming || waiterCount == 0 ? null : clients.get(call.getClient());
    return client != null
        && client.overloading
        && !client.waiters.isEmpty()
        && calls.readClock() - client.waiters.getFirst().startNanos() > MAX_OVERLOAD_WAIT_NANOS / 2;
  }

  /** Runs whenever the capacity may have grown, and at each tick. */
  void resumeCalls() {
    if (clients.isEmpty() || resuming || resumeScheduled) {
      return;
    }
    long nowNanos = calls.readClock();
    for (int count = rotation.size(); count > 0; count--) {
      Client client = rotation.removeFirst();
      rotation.add(client);
      refuseLateCalls(client, nowNanos);
    }
    resuming = true;
    for (int count = 0; waiterCount > 0 && hasCapacity.getAsBoolean(); count++) {
      if (count == MAX_CALLS_PER_TASK) {
        resumeLater();
        break;
      }
      if (!hasAdvanced) {
        hasAdvanced = true;
        advanceNanos = nowNanos;
      }
      calls.resume(removeNextCall());
    }
    resuming = false;
    rotation.removeIf(client -> client.waiters.isEmpty() && leaveRotation(client));
    clients.values().removeIf(client -> !client.inRotation && !isOverloading(client, nowNanos));
  }

  /** Runs {@link #resumeCalls} in a later task. */
  void resumeLater() {
    if (waiterCount > 0 && !resumeScheduled) {
      resumeScheduled = true;
      calls.defer(
          () -> {
            resumeScheduled = false;
            resumeCalls();
          });
    }
  }

  private static boolean leaveRotation(Client client) {
    client.inRotation = false;
    return true;
  }

  /** Selects by deficit round robin. */
  private Call removeNextCall() {
    Client client = rotation.getFirst();
    while (client.waiters.isEmpty() || client.creditBytes <= 0) {
      rotation.removeFirst();
      client.inRotation = !client.waiters.isEmpty();
      if (client.inRotation) {
        client.creditBytes += TURN_BYTES;
        rotation.add(client);
      }
      client = rotation.getFirst();
    }
    Call call = removeFirstCall(client);
    client.resumedCount++;
    client.creditBytes -= call.getMemoryBytes();
    return call;
  }

  private Call removeFirstCall(Client client) {
    Call call = client.waiters.removeFirst().call();
    client.waitingBytes -= call.getMemoryBytes();
    waiterCount--;
    return call;
  }

  /** Jitter alone causes a few refusals, which must not prolong an overload. */
  private void updateTrend(Client client, long nowNanos) {
    long passedCount = client.resumedCount + directCount - client.intervalDirectCount;
    if (nowNanos - client.intervalNanos < INTERVAL_NANOS || passedCount == 0) {
      return;
    }
    long excessCount = (long) waiterCount + client.refusedCount - client.intervalWaiterCount;
    boolean isGrowing = excessCount * PASSED_COUNT_PER_EXCESS_CALL > passedCount;
    client.growingIntervalCount = isGrowing ? client.growingIntervalCount + 1 : 0;
    client.calmIntervalCount =
        client.refusedCount * 9L < passedCount ? client.calmIntervalCount + 1 : 0;
    client.overloading &= client.calmIntervalCount < CALM_INTERVAL_COUNT;
    startInterval(client, nowNanos);
  }

  private Client startInterval(Client client, long nowNanos) {
    client.intervalNanos = nowNanos;
    client.intervalDirectCount = directCount;
    client.intervalWaiterCount = waiterCount;
    client.resumedCount = 0;
    client.refusedCount = 0;
    return client;
  }

  private boolean hasStandingQueue(Client client, long nowNanos) {
    return hasAdvanced
        && client.growingIntervalCount >= GROWING_INTERVAL_COUNT
        && !client.waiters.isEmpty()
        && nowNanos - advanceNanos > MAX_BURST_WAIT_NANOS
        && nowNanos - client.waiters.getFirst().startNanos() > MAX_BURST_WAIT_NANOS;
  }

  private static boolean isOverloading(Client client, long nowNanos) {
    client.overloading &= nowNanos - client.refusalNanos < OVERLOAD_HOLD_NANOS;
    return client.overloading;
  }

  private void refuseLateCalls(Client client, long nowNanos) {
    boolean overloading = isOverloading(client, nowNanos);
    while (!client.waiters.isEmpty() && isLate(client.waiters.getFirst(), overloading, nowNanos)) {
      client.refusalNanos = nowNanos;
      client.refusedCount++;
      calls.refuseSuspended(removeFirstCall(client), overloadCause);
    }
  }

  /** A call is also late if it would probably end at its deadline, with an unknown outcome. */
  private boolean isLate(Waiter waiter, boolean overloading, long nowNanos) {
    long waitNanos = nowNanos - waiter.startNanos();
    long latencyNanos = hasAdvanced ? Math.min(stageLatencyNanos, nowNanos - advanceNanos) : 0;
    return (overloading && waitNanos > MAX_OVERLOAD_WAIT_NANOS)
        || Math.max(waitNanos / 2, 2 * latencyNanos)
            > waiter.call().request.deadlineNanos() - nowNanos;
  }
}

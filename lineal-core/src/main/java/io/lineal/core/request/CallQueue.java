package io.lineal.core.request;

import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * O2: the calls that wait for capacity, in arrival order. A short shortage delays them, which slows
 * their clients. A long one refuses them, well before their deadline.
 */
final class CallQueue {
  /** Is below the reply timeout of {@link Forwarder}, so a waiting write is not forwarded again. */
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(400).toNanos();

  private final ReplicaRuntime runtime;
  private final PendingCalls calls;
  private final BooleanSupplier hasCapacity;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private boolean resuming;

  private record Waiter(Call call, long startNanos) {}

  CallQueue(ReplicaRuntime runtime, PendingCalls calls, BooleanSupplier hasCapacity) {
    this.runtime = runtime;
    this.calls = calls;
    this.hasCapacity = hasCapacity;
  }

  /** Returns true if {@code call} may proceed. Otherwise it is routed again or refused later. */
  boolean admitOrEnqueue(Call call) {
    if ((resuming || waiters.isEmpty()) && hasCapacity.getAsBoolean()) {
      return true;
    }
    calls.suspend(call, WaitCause.QUEUEING);
    waiters.add(new Waiter(call, runtime.getNanos()));
    return false;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Returns true if a call that is enqueued now will probably be refused. */
  boolean isSaturated() {
    return !resuming && hasWaited(MAX_WAIT_NANOS / 2);
  }

  /** Runs whenever the capacity may have grown, and at each tick. */
  void resumeCalls() {
    resuming = true;
    while (!waiters.isEmpty() && hasCapacity.getAsBoolean()) {
      calls.resume(waiters.removeFirst().call());
    }
    resuming = false;
    while (hasWaited(MAX_WAIT_NANOS)) {
      Call call = waiters.removeFirst().call();
      calls.endSuspension(call);
      calls.fail(call, Status.OVERLOADED);
    }
  }

  private boolean hasWaited(long nanos) {
    return !waiters.isEmpty() && runtime.hasReached(waiters.getFirst().startNanos() + nanos);
  }
}

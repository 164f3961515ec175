package io.lineal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ReplyFrame;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Passes the first attempt of a call straight to the {@link LocalNode}, without the I/O thread and
 * a socket (journal/frontend-read-path.md). Unless its reply ends the call first, the dispatcher
 * adopts the call, and retries it by the usual rules (T1 to T3).
 */
final class LocalAttempts {
  /** A call has no timer until its adoption, so its timeout must outlast a health check. */
  private static final long MIN_TIMEOUT_NANOS =
      MILLISECONDS.toNanos(2L * Connection.CHECK_INTERVAL_MILLIS);

  private static final int CHUNK_SIZE = 1024;

  private final LocalNode node;
  private final Executor ioThread;
  private final ConnectionSelector selector;
  private final Dispatcher dispatcher;
  private final Queue<Attempt> attempts = new MpscUnboundedAtomicArrayQueue<>(CHUNK_SIZE);

  LocalAttempts(
      LocalNode node, Executor ioThread, ConnectionSelector selector, Dispatcher dispatcher) {
    this.node = node;
    this.ioThread = ioThread;
    this.selector = selector;
    this.dispatcher = dispatcher;
  }

  /** Returns false if {@code call} must be sent on a connection. For any thread. */
  boolean tryStart(ClientCall<?> call) {
    if (!(call instanceof WriteCall || call instanceof ReadCall)
        || call.node != ClientCall.ROUTED
        || call.isStandbyAllowed()
        || selector.getLeader(call.partition) != node.getNodeId()) {
      return false;
    }
    long serverNanos = DeadlineClock.SYSTEM.getNanos();
    long nowNanos = System.nanoTime();
    if (call.deadlineNanos - nowNanos < MIN_TIMEOUT_NANOS) {
      return false;
    }
    ServerClock clock =
        new ServerClock(new ServerClock.Reading(serverNanos, nowNanos, nowNanos), null);
    dispatcher.assignWriteId(call);
    Frame request = call.startAttempt(call.computeServerDeadline(clock));
    Attempt attempt = new Attempt(call);
    attempts.add(attempt);
    node.submitRequest(request, attempt);
    return true;
  }

  /** Hands the unanswered calls to the dispatcher. Only for the I/O thread. */
  void adoptCalls() {
    for (Attempt attempt = attempts.poll(); attempt != null; attempt = attempts.poll()) {
      ClientCall<?> call = attempt.unownedCall.getAndSet(null);
      if (call != null) {
        attempt.requestId = dispatcher.adoptCall(call, node.getNodeId());
      }
    }
  }

  private final class Attempt implements Consumer<ReplyFrame> {
    /** The thread that takes the call owns its state from then on. */
    final AtomicReference<@Nullable ClientCall<?>> unownedCall;

    /** The ID of this attempt after the adoption. Only for the I/O thread. */
    long requestId;

    Attempt(ClientCall<?> call) {
      this.unownedCall = new AtomicReference<>(call);
    }

    @Override
    public void accept(ReplyFrame reply) {
      ClientCall<?> call = unownedCall.getAndSet(null);
      if (call != null) {
        dispatcher.handleLocalReply(call, reply);
      } else {
        relayReply(reply);
      }
    }

    private void relayReply(ReplyFrame reply) {
      try {
        ioThread.execute(
            () ->
                dispatcher.handleReply(
                    new ReplyFrame(
                        requestId, reply.status(), reply.affectedCount(), reply.record())));
      } catch (RejectedExecutionException e) {
        // The client has stopped, so the call has ended.
      }
    }
  }
}

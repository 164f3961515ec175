package io.lineal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.ChangePageFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.LoadFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.ScanPageFrame;
import io.lineal.protocol.wire.StatusFrame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs each call from its submission to its result: admission, attempts, backoff and deadline. Only
 * {@link #allocateRead}, {@link #submit}, {@link #submitAll}, {@link #assignWriteId}, {@link
 * #handleLocalReply}, {@link #refuseNewCalls} and {@link #isIdle} may be called off the I/O thread.
 */
final class Dispatcher {
  /** The resolution of deadlines and backoff, and the first backoff. */
  private static final int TICK_MILLIS = 4;

  private static final long TICK_NANOS = MILLISECONDS.toNanos(TICK_MILLIS);

  private static final int MAX_BACKOFF_DOUBLINGS = 4;
  private static final int SUBMISSION_CHUNK_SIZE = 1024;

  private static final int LENT_BUFFER_BYTES = 32 << 10;
  private static final int MAX_FREE_READ_COUNT = 4096;

  private final EventLoop eventLoop;
  private final ConnectionSelector selector;
  private final InFlightLimiter limiter;
  private final @Nullable LocalAttempts localAttempts;
  private final CallTable calls = new CallTable();
  private final byte[] borrowedRecordBuffer = new byte[LENT_BUFFER_BYTES];
  private final Deque<CallbackRead> freeReads = new ArrayDeque<>();
  private final HedgeBudget hedgeBudget = new HedgeBudget(System.nanoTime());
  private final WriteOrder writeOrder = new WriteOrder();
  private final WriteIdGenerator writeIds = new WriteIdGenerator();

  /** Calls from other threads. The limiter bounds its length. */
  private final Queue<ClientCall<?>> submissions =
      new MpscUnboundedAtomicArrayQueue<>(SUBMISSION_CHUNK_SIZE);

  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final Consumer<ClientCall<?>> callRemover = this::removeCall;
  private final Consumer<ClientCall<?>> localCallRemover = this::releaseAdmission;
  private final Runnable drainTask = this::runDrainTask;
  private @Nullable Future<?> tick;

  /** The due time for which {@link #tick} was set. */
  private long tickNanos;

  private volatile boolean closed;

  Dispatcher(EventLoop eventLoop, ConnectionSelector selector, ClientSettings settings) {
    this.eventLoop = eventLoop;
    this.selector = selector;
    this.limiter = new InFlightLimiter(settings.maxInFlightRequests(), settings.maxInFlightBytes());
    LocalNode localNode = settings.localNode();
    this.localAttempts =
        localNode == null ? null : new LocalAttempts(localNode, eventLoop, selector, this);
  }

  /** On the I/O thread, reuses the read that ended last, which is still in the CPU's cache. */
  CallbackRead allocateRead() {
    return eventLoop.inEventLoop() && !freeReads.isEmpty()
        ? freeReads.removeLast()
        : new CallbackRead();
  }

  <T> CompletableFuture<T> submit(ClientCall<T> call) {
    if (!tryAdmit(call) || (localAttempts != null && localAttempts.tryStart(call))) {
      return call;
    }
    if (eventLoop.inEventLoop()) {
      // T4: a write that another thread submitted earlier must not be overtaken.
      if (call instanceof WriteCall) {
        drainSubmissions();
      }
      startCall(call);
    } else {
      submissions.add(call);
      if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
        eventLoop.execute(drainTask);
      }
    }
    return call;
  }

  /** Starts {@code reads} in one task, so that those for one connection share a frame. */
  void submitAll(List<ReadCall> reads) {
    List<ReadCall> admitted = new ArrayList<>(reads.size());
    for (ReadCall read : reads) {
      if (tryAdmit(read)) {
        admitted.add(read);
      }
    }
    if (eventLoop.inEventLoop()) {
      admitted.forEach(this::startCall);
    } else if (!admitted.isEmpty()) {
      eventLoop.execute(() -> admitted.forEach(this::startCall));
    }
  }

  /** Returns false if {@code call} is refused, and has been completed with the cause. */
  private boolean tryAdmit(ClientCall<?> call) {
    // Admission precedes the check of closed, so a closing client waits for every accepted call.
    if (call.byteCount > limiter.getMaxBytes()) {
      call.completeExceptionally(
          new RefusedException(
              Status.TOO_LARGE,
              "the request has "
                  + call.byteCount
                  + " bytes; maxInFlightBytes is "
                  + limiter.getMaxBytes()));
    } else if (selector.refusesCall(call)) {
      call.completeExceptionally(RefusedException.forOverload(OverloadCause.CLIENT_THROTTLE));
    } else if (!limiter.tryAcquire(call.byteCount)) {
      selector.countRefusal(call);
      call.completeExceptionally(
          RefusedException.forOverload(
              OverloadCause.CLIENT_IN_FLIGHT,
              "the client is at maxInFlightRequests or maxInFlightBytes"));
    } else if (closed) {
      limiter.release(call.byteCount);
      call.completeExceptionally(RefusedException.forClosedClient());
    } else {
      return true;
    }
    return false;
  }

  void refuseNewCalls() {
    closed = true;
  }

  boolean isIdle() {
    return limiter.isIdle();
  }

  /** Consumes the next frame of {@code in} if it is the record of a borrowed read that fits. */
  boolean tryCompleteBorrowedRead(ByteBuf in) {
    int length = ReplyFrame.peekRecordLength(in);
    if (length < RecordFormat.HEADER_BYTES
        || length > borrowedRecordBuffer.length
        || !(calls.find(ReplyFrame.peekRequestId(in)) instanceof ReadCall read)
        || !read.isBorrowed()) {
      return false;
    }
    int affectedCount = ReplyFrame.peekAffectedCount(in);
    in.skipBytes(ReplyFrame.OVERHEAD_BYTES).readBytes(borrowedRecordBuffer, 0, length);
    VersionedRecord record = read.createRecord(borrowedRecordBuffer, length, affectedCount);
    removeCall(read);
    read.complete(record);
    record.release();
    if (read instanceof CallbackRead reusable && freeReads.size() < MAX_FREE_READ_COUNT) {
      freeReads.addLast(reusable);
    }
    return true;
  }

  void handleReply(Frame reply) {
    long requestId = getRequestId(reply);
    ClientCall<?> call = calls.find(requestId);
    if (call == null) {
      return;
    }
    if (call.acceptReply(reply)) {
      completeCall(call, reply, callRemover);
    } else if (requestId == call.requestId) {
      retryAfterReply(call);
    }
  }

  /** Handles the reply to the local attempt of {@code call}, which was not adopted. */
  void handleLocalReply(ClientCall<?> call, ReplyFrame reply) {
    if (call.acceptReply(reply)) {
      completeCall(call, reply, localCallRemover);
    } else {
      eventLoop.execute(
          () -> {
            registerCall(call);
            retryAfterReply(call);
          });
    }
  }

  void adoptLocalCalls() {
    if (localAttempts != null) {
      localAttempts.adoptCalls();
    }
  }

  /**
   * Takes over {@code call} as if its local attempt had been sent on the connection to {@code
   * node}. Returns the request ID of that attempt.
   */
  long adoptCall(ClientCall<?> call, int node) {
    registerCall(call);
    long requestId = call.requestId;
    Connection connection = selector.selectConnection(call);
    if (connection != null && connection.getNode() == node) {
      call.connection = connection;
    } else {
      sendBeforeDeadline(call, System.nanoTime());
    }
    return requestId;
  }

  void assignWriteId(ClientCall<?> call) {
    if (call instanceof WriteCall write) {
      write.assignId(writeIds);
    }
  }

  /** Sends, without backoff, each call that is waiting or whose route has changed. */
  void rerouteCalls() {
    adoptLocalCalls();
    long nowNanos = System.nanoTime();
    calls.forEach(call -> sendBeforeDeadline(call, nowNanos));
  }

  /** Gives up on the replies to the attempts that were sent on {@code connection}. */
  void abandonAttempts(Connection connection) {
    long nowNanos = System.nanoTime();
    calls.forEach(
        call -> {
          if (call.connection == connection) {
            call.connection = null;
            scheduleRetry(call, nowNanos);
          }
        });
  }

  /** Refuses the attempts on {@code connection} that its node of 0.2.1 cannot have decoded. */
  void refuseUnsupportedWrites(Connection connection) {
    List<ReplyFrame> refusals = new ArrayList<>();
    calls.forEach(
        call -> {
          if (call.connection == connection
              && call instanceof WriteCall write
              && write.needsCurrentFormatLevel()) {
            refusals.add(ReplyFrame.createRefusal(call.requestId, Status.NOT_FINALIZED));
          }
        });
    refusals.forEach(this::handleReply);
  }

  private void runDrainTask() {
    drainScheduled.set(false);
    drainSubmissions();
  }

  private void drainSubmissions() {
    for (ClientCall<?> call = submissions.poll(); call != null; call = submissions.poll()) {
      startCall(call);
    }
  }

  private void startCall(ClientCall<?> call) {
    assignWriteId(call);
    registerCall(call);
    sendAttempt(call);
    if (call.connection == null) {
      selector.countUnsentCall(call);
    } else if (call instanceof ReadCall read && read.allowsHedge()) {
      calls.setDueTime(read, hedgeBudget.addRead(read.startNanos));
      scheduleTick();
    }
  }

  /** Repeats {@code read}, whose attempt is late, at another replica. The first record wins. */
  private void sendHedge(ReadCall read, Connection late, long nowNanos) {
    calls.setDueTime(read, read.deadlineNanos);
    Connection other = selector.selectHedgeConnection(read, late);
    late.markLate();
    if (other != null && hedgeBudget.tryAcquireHedge(nowNanos)) {
      long attemptId = read.requestId;
      read.requestId = CallTable.getHedgeId(attemptId);
      other.sendAttempt(read);
      read.requestId = attemptId;
    }
  }

  private void registerCall(ClientCall<?> call) {
    calls.add(call);
    if (call instanceof WriteCall write) {
      writeOrder.add(write);
    }
    scheduleTick();
  }

  private void sendBeforeDeadline(ClientCall<?> call, long nowNanos) {
    if (nowNanos - call.deadlineNanos < 0) {
      sendAttempt(call);
    }
  }

  /** Never completes a call, so no callback runs inside a submission. */
  private void sendAttempt(ClientCall<?> call) {
    if (call.isBlocked()) {
      return;
    }
    Connection connection = selector.selectConnection(call);
    if (connection == null) {
      if (call.connection == null) {
        scheduleRetry(call, System.nanoTime());
      }
    } else if (connection != call.connection) {
      calls.advanceAttempt(call);
      call.connection = connection;
      connection.sendAttempt(call);
    }
  }

  private void retryAfterReply(ClientCall<?> call) {
    call.connection = null;
    scheduleRetry(call, System.nanoTime());
    call.retryCount++;
  }

  private void scheduleRetry(ClientCall<?> call, long nowNanos) {
    long delayMillis = (long) TICK_MILLIS << Math.min(call.retryCount, MAX_BACKOFF_DOUBLINGS);
    calls.setDueTime(call, nowNanos + MILLISECONDS.toNanos(delayMillis));
    scheduleTick();
  }

  /**
   * Schedules the tick for the earliest due call. The tick is not cancelled when that call ends, so
   * a client that gets its replies sets only one timer per timeout.
   */
  private void scheduleTick() {
    long dueNanos = calls.getEarliestDueNanos();
    if (calls.isEmpty() || (tick != null && tickNanos - dueNanos <= 0)) {
      return;
    }
    if (tick != null) {
      tick.cancel(/* mayInterruptIfRunning= */ false);
    }
    long delayNanos = Math.max(dueNanos - System.nanoTime(), TICK_NANOS);
    tickNanos = dueNanos;
    tick = eventLoop.schedule(this::runTick, delayNanos, NANOSECONDS);
  }

  private void runTick() {
    tick = null;
    long nowNanos = System.nanoTime();
    try {
      calls.forEachDue(nowNanos, call -> handleDueCall(call, nowNanos));
    } finally {
      scheduleTick();
    }
  }

  private void handleDueCall(ClientCall<?> call, long nowNanos) {
    if (nowNanos - call.deadlineNanos >= 0) {
      removeCall(call);
      call.completeExceptionally(call.createTimeoutFailure());
    } else if (call instanceof ReadCall read && read.connection != null && read.allowsHedge()) {
      sendHedge(read, read.connection, nowNanos);
    } else if (call instanceof WriteCall write && refusesDelayedWrite(write)) {
      removeCall(call);
      call.completeExceptionally(RefusedException.forOverload(OverloadCause.CLIENT_THROTTLE));
    } else {
      sendAttempt(call);
    }
  }

  /**
   * O9: a write that has waited for its predecessor (T4) may no longer have time for the queue of
   * its connection, where it would expire with an unknown outcome.
   */
  private boolean refusesDelayedWrite(WriteCall write) {
    return !write.hasUnresolvedAttempt() && selector.refusesCall(write);
  }

  private <T> void completeCall(ClientCall<T> call, Frame reply, Consumer<ClientCall<?>> remover) {
    T result;
    try {
      result = call.createResult(reply);
    } catch (LinealException failure) {
      remover.accept(call);
      call.completeExceptionally(nameUnreachableSites(failure, reply));
      return;
    }
    remover.accept(call);
    call.complete(result);
  }

  private LinealException nameUnreachableSites(LinealException failure, Frame reply) {
    return failure instanceof RefusedException
            && reply instanceof ReplyFrame frame
            && frame.status() == Status.UNREACHABLE
            && frame.affectedCount() != 0
        ? RefusedException.forUnreachableSites(
            frame.affectedCount(), selector.getTopology().siteNames())
        : failure;
  }

  private void releaseAdmission(ClientCall<?> call) {
    limiter.release(call.byteCount);
  }

  private void removeCall(ClientCall<?> call) {
    calls.remove(call);
    releaseAdmission(call);
    if (call instanceof WriteCall write) {
      WriteCall unblocked = writeOrder.remove(write);
      if (unblocked != null && refusesDelayedWrite(unblocked)) {
        scheduleRetry(unblocked, System.nanoTime()); // It must not end before its predecessor.
      } else if (unblocked != null) {
        sendBeforeDeadline(unblocked, System.nanoTime());
      }
    }
  }

  private static long getRequestId(Frame frame) {
    if (frame instanceof ReplyFrame reply) {
      return reply.requestId();
    } else if (frame instanceof ScanPageFrame page) {
      return page.requestId();
    } else if (frame instanceof LoadFrame load) {
      return load.requestId();
    } else if (frame instanceof ChangePageFrame page) {
      return page.requestId();
    } else if (frame instanceof StatusFrame status) {
      return status.requestId();
    }
    throw new MalformedFrameException(
        "the server sent an unexpected " + frame.getType() + " frame");
  }
}

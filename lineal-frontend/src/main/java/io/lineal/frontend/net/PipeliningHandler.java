package io.lineal.frontend.net;

import static java.util.Objects.requireNonNull;

import io.lineal.net.WorkCosts;
import io.lineal.protocol.Limits;
import io.lineal.security.AccessPolicy;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a bounded number of a connection's requests concurrently and replies in request order. It
 * starts none while the client does not read its replies, and reads ahead as {@link ReadAhead}
 * allows.
 *
 * @param <Q> a decoded request, which holds no reference-counted buffer
 * @param <R> a reply, before encoding
 */
public abstract class PipeliningHandler<Q, R> extends ProtocolHandler<Q, R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(PipeliningHandler.class);

  /** The refusal of a shorter reply would save little, and its request may have had an effect. */
  private static final int MAX_UNREFUSED_REPLY_BYTES = 1024;

  /**
   * The timeout of a request whose client resends it after a timeout of its own. The reply must
   * precede that, which is 2 s by default in Jedis.
   */
  public static final Duration PIPELINE_TIMEOUT = Duration.ofMillis(1800);

  /** A bulk load waits for a round trip to the insert site of most keys. */
  private static final int BULK_WINDOW_FACTOR = 4;

  private final class Exchange implements BiConsumer<R, @Nullable Throwable> {
    final ChannelHandlerContext context;
    final Q request;
    final Arrival arrival;
    final ResultBudget results;
    long chargedBytes;
    long sequence;

    /** The number of directly following requests that {@link #shedRequest} made identical. */
    long repeatCount;

    @Nullable ByteBuf reply;

    Exchange(ChannelHandlerContext context, Q request, Arrival arrival, long chargedBytes) {
      this.context = context;
      this.request = request;
      this.arrival = arrival;
      this.chargedBytes = chargedBytes;
      this.results = new ResultBudget(guard, chargedBytes);
    }

    @Override
    public void accept(R result, @Nullable Throwable failure) {
      handleOutcome(context, this, result, failure);
    }
  }

  private record Release(ConnectionGuard guard, long bytes) implements ChannelFutureListener {
    @Override
    public void operationComplete(ChannelFuture write) {
      guard.release(bytes);
    }
  }

  private final ConnectionGuard guard;
  private final ReadAhead readAhead;
  private final int windowSize;
  private final boolean readsRepliesLate;
  private final Deque<Exchange> waiting = new ArrayDeque<>();
  private final Queue<Exchange> running = new ArrayDeque<>();

  /** The encodings of large results, each of which needs a turn. */
  private final Queue<Runnable> encodings = new ArrayDeque<>(1);

  private final String protocol;
  private @Nullable ChannelHandlerContext handlerContext;
  private @Nullable ConnectionTurns turns;
  private long startedCount;
  private boolean finishing;
  private boolean draining;
  private long drainStartNanos;
  private boolean closed;
  private boolean advanceScheduled;
  private @Nullable Runnable advanceTask;
  private @Nullable EventLoop nextEventLoop;
  private boolean moving;

  /** {@code readsRepliesLate} is true if clients may write a whole pipeline before they read. */
  protected PipeliningHandler(
      String protocol, ConnectionGuard guard, int windowSize, boolean readsRepliesLate) {
    this.protocol = protocol;
    this.readAhead = new ReadAhead(guard, readsRepliesLate);
    this.guard = guard;
    this.windowSize = windowSize;
    this.readsRepliesLate = readsRepliesLate;
  }

  final boolean readsRepliesLate() {
    return readsRepliesLate;
  }

  protected final void resumePipeline() {
    scheduleAdvance(requireNonNull(handlerContext));
  }

  /** O8: counts the work of a request, beyond the bytes of its reply. */
  protected final void chargeWork(long costNanos) {
    getTurns().chargeWork(costNanos);
  }

  /** O8: makes the connection use the share of {@code policy}'s identity. For any thread. */
  public final void setIdentity(AccessPolicy policy) {
    getTurns().setIdentity(policy);
  }

  private ConnectionTurns getTurns() {
    return requireNonNull(turns);
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    handlerContext = context;
    turns = new ConnectionTurns(context.channel(), protocol, () -> runTurn(context));
  }

  /** Ends the connection after the requests that have started. No later one takes effect. */
  protected final void dropWaitingRequests() {
    finishing = true;
    guard.discardInput();
    guard.releaseInput();
    waiting.forEach(exchange -> guard.release(exchange.chargedBytes));
    waiting.clear();
  }

  /** Returns true if the connection has ended, so that no reply can reach the client. */
  protected final boolean isClosed() {
    return closed;
  }

  /** Moves the connection to {@code eventLoop} once it has no request in progress. */
  protected final void moveWhenIdle(EventLoop eventLoop) {
    nextEventLoop = eventLoop;
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, Q received) {
    if (finishing) {
      return;
    }
    boolean sheds = !waiting.isEmpty() && readAhead.shouldShedRequest();
    Q request = sheds ? shedRequest(received) : received;
    Arrival arrival = guard.getArrivals().completeRequest();
    if (sheds && request.equals(waiting.getLast().request)) {
      waiting.getLast().repeatCount++;
      guard.releaseInput();
      return;
    }
    if (!guard.chargeInput(estimateObjectBytes(request))) {
      request = refuseRequest(request, guard.describeBudget());
      guard.releaseInput();
      if (!waiting.isEmpty() && request.equals(waiting.getLast().request)) {
        waiting.getLast().repeatCount++;
        return;
      }
    }
    waiting.add(new Exchange(context, request, arrival, guard.claimInput()));
    if (isLast(request)) {
      finishing = true;
      guard.discardInput();
    }
    if (waiting.size() > windowSize && !readAhead.mayRead(context.channel())) {
      setReading(context, false);
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    advancePipeline(context);
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    readAhead.resetStall();
    scheduleAdvance(context);
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ConnectionGuard.Overload overload) {
      channelRead0(context, createOverloadRequest(overload.cause()));
      scheduleAdvance(context);
    } else if (event instanceof ChannelInputShutdownEvent) {
      finishing = true;
      scheduleAdvance(context);
    } else if (event instanceof ConnectionGuard.Drain) {
      handleDrain();
      recordReadTimeout();
      scheduleAdvance(context);
    }
  }

  /**
   * A client that awaits a whole pipeline sends all of it again if the connection ends before the
   * last reply. So a connection that has written, and has waiting requests, ends when it is next
   * idle, or once all that had arrived has had its timeout.
   */
  private void handleDrain() {
    boolean isFirst = !draining;
    if (isFirst) {
      draining = true;
      drainStartNanos = System.nanoTime();
    }
    if ((isFirst && (waiting.isEmpty() || !hasWrittenInPipeline()))
        || System.nanoTime() - drainStartNanos > Limits.DEFAULT_TIMEOUT.toNanos()) {
      dropWaitingRequests();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    running.addAll(waiting);
    for (Exchange exchange : running) {
      guard.release(exchange.chargedBytes);
      exchange.results.releaseAll();
      ReferenceCountUtil.release(exchange.reply);
    }
    waiting.clear();
    running.clear();
    encodings.clear();
    readAhead.resetStall();
    closed = true;
    getTurns().closeFlow();
    releaseCapacity();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {
      LOGGER.warn("Closing the connection from {}", context.channel().remoteAddress(), cause);
    }
    var _ = context.close();
  }

  /** Defers to the end of the event loop's batch, so that one flush covers many replies. */
  private void scheduleAdvance(ChannelHandlerContext context) {
    if (!advanceScheduled) {
      advanceScheduled = true;
      context.executor().execute(getAdvanceTask(context));
    }
  }

  private Runnable getAdvanceTask(ChannelHandlerContext context) {
    if (advanceTask == null) {
      advanceTask = () -> advancePipeline(context);
    }
    return advanceTask;
  }

  private void advancePipeline(ChannelHandlerContext context) {
    if (moving || (needsTurn(context) && getTurns().requestTurn())) {
      return;
    }
    runPipeline(context, /* hasTurn= */ false);
    if (awaitsTurn(context)) {
      getTurns().requestTurn();
    }
  }

  private boolean runTurn(ChannelHandlerContext context) {
    try {
      runPipeline(context, /* hasTurn= */ true);
      return awaitsTurn(context);
    } catch (RuntimeException | OutOfMemoryError failure) {
      exceptionCaught(context, failure);
      return false;
    }
  }

  private boolean needsTurn(ChannelHandlerContext context) {
    return !encodings.isEmpty() || canStartRequest(context);
  }

  private boolean awaitsTurn(ChannelHandlerContext context) {
    boolean needsTurn = !moving && needsTurn(context);
    if (!needsTurn) {
      releaseCapacity();
    }
    return needsTurn;
  }

  /** Replies that are ready need no turn. */
  private void runPipeline(ChannelHandlerContext context, boolean hasTurn) {
    advanceScheduled = true;
    boolean sent = false;
    do {
      sent |= sendReplies(context);
    } while (hasTurn && (encodeLargeResult() || startRequests(context)));
    advanceScheduled = false;
    if (sent) {
      guard.recordProgress();
      context.flush();
      if (running.isEmpty() && waiting.isEmpty() && !guard.getArrivals().hasBacklog()) {
        handleIdle();
        if (draining) {
          dropWaitingRequests();
        }
      }
    }
    if (!context.channel().isActive()) {
      return;
    }
    // Netty's epoll transport fails a channel that resumes reading after the end of its input.
    if (!((DuplexChannel) context.channel()).isInputShutdown()) {
      readAhead.updateState(
          context.channel(), !waiting.isEmpty(), isBulk(), getAdvanceTask(context));
      setReading(context, waiting.isEmpty() || readAhead.mayRead(context.channel()));
    }
    if (finishing && waiting.isEmpty() && running.isEmpty()) {
      Channels.finishConnection(context, guard);
    } else if (nextEventLoop != null && running.isEmpty() && guard.isIdle()) {
      moveConnection(context, nextEventLoop);
    }
  }

  private void setReading(ChannelHandlerContext context, boolean reading) {
    guard.getArrivals().setSuspended(!reading);
    context.channel().config().setAutoRead(reading);
  }

  /** Requests that arrive meanwhile wait, so no callback is bound to the previous thread. */
  private void moveConnection(ChannelHandlerContext context, EventLoop eventLoop) {
    nextEventLoop = null;
    moving = true;
    getTurns().closeFlow();
    guard.getArrivals().setSuspended(true);
    Channels.moveChannel(
        context.channel(),
        eventLoop,
        () -> {
          moving = false;
          advancePipeline(context);
        });
  }

  private boolean encodeLargeResult() {
    if (encodings.isEmpty() || !getTurns().hasTimeLeft()) {
      return false;
    }
    encodings.remove().run();
    return true;
  }

  private boolean canStartRequest(ChannelHandlerContext context) {
    Exchange next = waiting.peek();
    return next != null
        && hasWindowRoom()
        && context.channel().isWritable()
        && prepareRequest(next.request, next.arrival, waiting.size(), running.size());
  }

  private boolean startRequests(ChannelHandlerContext context) {
    boolean started = false;
    while (encodings.isEmpty() && getTurns().hasTimeLeft() && canStartRequest(context)) {
      Exchange exchange = removeWaitingExchange();
      exchange.sequence = ++startedCount;
      running.add(exchange);
      started = true;
      var _ =
          execute(exchange.request, exchange.sequence, exchange.arrival, exchange.results)
              .whenComplete(exchange);
    }
    return started;
  }

  private Exchange removeWaitingExchange() {
    Exchange head = waiting.element();
    if (head.repeatCount == 0) {
      return waiting.remove();
    }
    head.repeatCount--;
    return new Exchange(head.context, head.request, head.arrival, 0);
  }

  /** Replies are in order, so a request that can get none must close its connection. */
  private void handleOutcome(
      ChannelHandlerContext context, Exchange exchange, R reply, @Nullable Throwable failure) {
    if (failure != null) {
      exceptionCaught(context, failure);
    } else if (!context.executor().inEventLoop()) {
      context.executor().execute(() -> handleOutcome(context, exchange, reply, null));
    } else if (!closed && WorkCosts.isBulkTransfer(exchange.results.getReservedBytes())) {
      encodings.add(() -> deliverReplyOrClose(context, exchange, reply));
      scheduleAdvance(context);
    } else {
      deliverReplyOrClose(context, exchange, reply);
    }
  }

  private void deliverReplyOrClose(ChannelHandlerContext context, Exchange exchange, R reply) {
    if (context.channel().isActive()) {
      try {
        deliverReply(context, exchange, reply);
      } catch (RuntimeException | OutOfMemoryError encodingFailure) {
        exceptionCaught(context, encodingFailure);
      }
    }
  }

  /** While memory is scarce, a connection runs one request at a time. */
  private boolean hasWindowRoom() {
    return running.isEmpty()
        || (running.size() < (isBulk() ? BULK_WINDOW_FACTOR : 1) * windowSize
            && !guard.isBudgetLow()
            && mayStartRequest());
  }

  private void deliverReply(ChannelHandlerContext context, Exchange exchange, R reply) {
    ByteBuf encoded = encode(exchange.request, reply);
    exchange.results.releaseAll();
    boolean isExcess = !guard.charge(encoded.readableBytes()) && !context.channel().isWritable();
    R refusal =
        isExcess && encoded.readableBytes() > MAX_UNREFUSED_REPLY_BYTES
            ? refuseReply(exchange.request, reply, guard.describeBudget())
            : null;
    if (refusal != null) {
      guard.release(encoded.readableBytes());
      encoded.release();
      encoded = encode(exchange.request, refusal);
      guard.charge(encoded.readableBytes());
    }
    chargeWork(WorkCosts.computeTransferNanos(encoded.readableBytes()));
    exchange.reply = encoded;
    exchange.chargedBytes += encoded.readableBytes();
    if (windowSize == 1 && waiting.isEmpty() && !advanceScheduled) {
      // No other reply could share the write, and this one is still in the CPU's cache.
      advancePipeline(context);
    } else {
      scheduleAdvance(context);
    }
  }

  /**
   * Writes the replies that are next in order. Only the last has a promise, for all their bytes.
   */
  private boolean sendReplies(ChannelHandlerContext context) {
    boolean sent = isNextReplyReady();
    if (sent && readsRepliesLate) {
      guard.getArrivals().recordReply(running.element().arrival);
    }
    long batchBytes = 0;
    while (isNextReplyReady()) {
      Exchange head = running.remove();
      batchBytes += head.chargedBytes;
      if (isNextReplyReady()) {
        var _ = context.write(head.reply, context.voidPromise());
      } else {
        context.write(head.reply).addListener(new Release(guard, batchBytes));
      }
      handleReplySent(head.sequence, head.arrival);
    }
    return sent;
  }

  private boolean isNextReplyReady() {
    return !running.isEmpty() && running.element().reply != null;
  }
}

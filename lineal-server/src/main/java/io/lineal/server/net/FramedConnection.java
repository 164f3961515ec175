package io.lineal.server.net;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.lineal.net.FairScheduler;
import io.lineal.net.TimerAlignment;
import io.lineal.net.WorkCosts;
import io.lineal.protocol.wire.ErrorFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A connection that exchanges frames on one shard. It decodes straight from the read buffer, and
 * closes after a protocol violation or a period of silence.
 */
public abstract class FramedConnection extends ChannelInboundHandlerAdapter {
  /** The interval of {@link #handleTick}. */
  protected static final Duration TICK = Duration.ofMillis(500);

  /** A connection that awaits its turn with this much input leaves the rest in its socket. */
  private static final int MAX_QUEUED_INPUT_BYTES = 16 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(FramedConnection.class);

  /** A refused host connects again many times a second, for example while this node starts. */
  private static final RepeatFilter LOGGED_ERRORS =
      new RepeatFilter(Duration.ofSeconds(10), Ticker.systemTicker());

  protected final Shard shard;
  protected final FrameOutput output;

  private final long maxSilentTicks;
  private @Nullable Channel channel;
  private FairScheduler.@Nullable Flow flow;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  // Ticks are counted instead of time, so that a pause of this process is not the peer's silence.
  private int silentTicks;
  private boolean paused;
  private boolean resumeScheduled;
  private boolean closed;

  @SuppressWarnings("this-escape") // The output calls back only after it has a channel.
  protected FramedConnection(Shard shard, Duration silenceTimeout) {
    this.shard = shard;
    this.output = new FrameOutput(shard, this::handleWritten, this::handleBufferGrowth);
    this.maxSilentTicks = silenceTimeout.dividedBy(TICK);
  }

  /**
   * Consumes and handles the next frame of {@code in}. Returns false if that needs more input.
   *
   * @throws MalformedFrameException to close the connection with an error frame
   */
  protected abstract boolean consumeFrame(ByteBuf in);

  /** O8: returns this connection's share of the shard, in which {@code turn} consumes frames. */
  protected FairScheduler.Flow openFlow(BooleanSupplier turn) {
    return shard.peerScheduler.openFlow("", /* weight= */ 1, turn);
  }

  /** Counts work for this connection, beyond the {@link WorkCosts#FRAME_NANOS} of each frame. */
  protected final void chargeWork(long costNanos) {
    requireNonNull(flow).charge(costNanos);
  }

  /** Runs in {@link #adoptChannel}, before the first frame is consumed. */
  protected void handleAdopted() {}

  /** Runs every {@link #TICK}; {@code received} is true if bytes arrived since the last one. */
  protected void handleTick(boolean received) {}

  /** Runs when {@link #getBufferedBytes} grows by at most {@code bytes}. Must not close this. */
  protected void handleBufferGrowth(int bytes) {}

  /** Runs once, when either side has closed the connection. */
  protected void handleClosed(String cause) {}

  /** Returns the unsent output above which this connection stops reading. */
  protected long getPauseThresholdBytes() {
    return 256 << 10;
  }

  /** Takes over a channel of this shard, with the bytes that were already read from it. */
  public final void adoptChannel(Channel connectedChannel, ByteBuf unreadInput) {
    connectedChannel.pipeline().addLast(this);
    connectedChannel.config().setAutoRead(true);
    output.attach(connectedChannel);
    input = unreadInput;
    handleAdopted();
    requestTurn();
  }

  /** Gives up the channel without closing it, and returns the bytes that were not consumed. */
  protected final ByteBuf releaseChannel() {
    closed = true;
    requireNonNull(flow).close();
    getChannel().config().setAutoRead(false);
    getChannel().pipeline().remove(this);
    ByteBuf unreadInput = input;
    input = Unpooled.EMPTY_BUFFER;
    return unreadInput;
  }

  protected final Channel getChannel() {
    return requireNonNull(channel);
  }

  public final boolean isClosed() {
    return closed;
  }

  /** Returns the memory that the buffers of this connection hold. */
  public final long getBufferedBytes() {
    return input.capacity() + output.getUnsentBytes();
  }

  /** Tells the other side {@code cause}, if the socket has room for it, and closes. */
  public final void closeWithError(String cause) {
    if (!closed) {
      logError(cause);
      output.write(new ErrorFrame(cause));
      output.flush();
      close(cause);
    }
  }

  private void logError(String cause) {
    SocketAddress address = getChannel().remoteAddress();
    Object host = address instanceof InetSocketAddress socket ? socket.getHostString() : address;
    LOG.atLevel(LOGGED_ERRORS.acceptEvent(Arrays.asList(host, cause)) ? Level.INFO : Level.DEBUG)
        .log("Closing the connection with {}: {}", address, cause);
  }

  public final void close(String cause) {
    if (closed) {
      return;
    }
    closed = true;
    input.release();
    input = Unpooled.EMPTY_BUFFER;
    output.discard();
    if (channel != null) {
      requireNonNull(flow).close();
      var _ = channel.close();
    }
    handleClosed(cause);
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    flow = openFlow(this::runTurn);
    if (closed) {
      flow.close();
    }
    scheduleTick();
  }

  @Override
  public final void channelActive(ChannelHandlerContext context) {
    output.attach(context.channel());
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf received = (ByteBuf) message;
    if (closed) {
      received.release();
      return;
    }
    silentTicks = 0;
    input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, received);
    requestTurn();
    detachInput();
  }

  /** Copies the unconsumed input if it is in the buffer that the thread's sockets share. */
  private void detachInput() {
    if (input.refCnt() > 1) {
      ByteBuf shared = input;
      input = shared.alloc().directBuffer(shared.readableBytes()).writeBytes(shared);
      shared.release();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    // The last frame can state why the other side has closed.
    FairScheduler.Flow current = requireNonNull(flow);
    if (current.isQueued()) {
      current.runTurnNow();
    }
    close("closed by the other side");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    handleFailure(cause);
  }

  private void handleFailure(Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {
      LOG.error("The connection with {} failed", getChannel().remoteAddress(), cause);
    }
    close(cause.toString());
  }

  private void requestTurn() {
    FairScheduler.Flow current = requireNonNull(flow);
    current.requestTurn();
    if (current.isQueued()) {
      updateReading();
    }
  }

  /** Returns true if input remains for another turn. */
  private boolean runTurn() {
    shard.setInInputBatch(true);
    try {
      return consumeInput(requireNonNull(flow));
    } catch (MalformedFrameException e) {
      closeWithError(requireNonNull(e.getMessage()));
    } catch (RuntimeException | OutOfMemoryError e) {
      handleFailure(e);
    } finally {
      shard.setInInputBatch(false);
    }
    return false;
  }

  private boolean consumeInput(FairScheduler.Flow current) {
    while (input.isReadable() && !pauseIfOutputIsFull()) {
      if (!current.hasTimeLeft()) {
        silentTicks = 0;
        updateReading();
        return true;
      }
      current.charge(WorkCosts.FRAME_NANOS);
      if (!consumeFrame(input)) {
        detachInput();
        input.discardSomeReadBytes();
        handleBufferGrowth(input.capacity());
        break;
      }
    }
    if (!input.isReadable()) {
      input.release();
      input = Unpooled.EMPTY_BUFFER;
    }
    setReading(!paused);
    return false;
  }

  /** For a connection that awaits a turn. Each change costs a system call, so few get one. */
  private void updateReading() {
    if (input.readableBytes() > MAX_QUEUED_INPUT_BYTES) {
      setReading(false);
    }
  }

  private void setReading(boolean reading) {
    if (!closed && getChannel().config().isAutoRead() != reading) {
      getChannel().config().setAutoRead(reading);
    }
  }

  private boolean pauseIfOutputIsFull() {
    if (!paused && isOutputFull()) {
      output.flush();
      if (isOutputFull()) {
        pauseReading();
      }
    }
    return paused || closed;
  }

  private boolean isOutputFull() {
    return output.getUnsentBytes() > getPauseThresholdBytes();
  }

  private void handleWritten() {
    if (paused) {
      silentTicks = 0;
      scheduleResume();
    }
  }

  private void pauseReading() {
    paused = true;
    setReading(false);
  }

  private void scheduleResume() {
    if (!resumeScheduled) {
      resumeScheduled = true;
      shard.defer(this::resumeReading);
    }
  }

  private void resumeReading() {
    resumeScheduled = false;
    if (paused && !closed) {
      paused = false;
      requestTurn();
    }
  }

  private void runTick() {
    if (closed) {
      return;
    }
    if (silentTicks >= maxSilentTicks) {
      closeWithError("no progress for " + TICK.multipliedBy(maxSilentTicks).toMillis() + " ms");
      return;
    }
    handleTick(silentTicks == 0);
    silentTicks++;
    scheduleTick();
  }

  private void scheduleTick() {
    shard.runAfter(
        TimerAlignment.computeDelayNanos(System.nanoTime(), TICK.toNanos()), this::runTick);
  }
}

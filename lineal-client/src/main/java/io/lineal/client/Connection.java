package io.lineal.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.net.Dialer;
import io.lineal.net.HostPort;
import io.lineal.net.HostResolver;
import io.lineal.protocol.wire.ErrorFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.FrameAssembler;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.PingFrame;
import io.lineal.protocol.wire.PongFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.protocol.wire.TopologyRequestFrame;
import io.lineal.protocol.wire.WelcomeFrame;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection to one shard of one storage node. It reconnects by itself, detects a silent
 * server, and sends all frames of one event loop pass with one system call. The connection to shard
 * 0 also subscribes to the node's topology.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class Connection {
  /** The interval at which the owner calls {@link #checkHealth}. */
  static final int CHECK_INTERVAL_MILLIS = 50;

  static final int UNKNOWN_NODE = -1;

  // Silence is counted in checks, not time, so that a pause of this process is not mistaken for it.
  private static final int SILENT_CHECK_COUNT = 3;
  private static final int DEAD_CHECK_COUNT = 60;
  private static final int IDLE_REDIAL_CHECK_COUNT = 20;
  private static final int BUSY_REDIAL_CHECK_COUNT = 240;
  private static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(1000);

  /** From this age of the last ping on, the next one shares the system calls of a request. */
  private static final long EARLY_PING_INTERVAL_NANOS = PING_INTERVAL_NANOS * 3 / 4;

  private static final long IDLE_RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(250);
  private static final long MIN_RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final int INITIAL_OUTPUT_BYTES = 8192;

  /** No handshake shows a node's release, so only this error of 0.2.1 does. */
  private static final String UNSUPPORTED_WRITE_ERROR_PREFIX = "operation is ";

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** Receives the events of a connection, on the I/O thread. */
  interface Listener {
    /**
     * Throws {@link IllegalStateException} if the server is not the expected cluster, site and
     * node.
     */
    void checkWelcome(Connection connection, WelcomeFrame welcome);

    /** F9: returns the ID of the client's cluster, or 0 until a node has sent it. */
    long getClusterId();

    void onTopology(Connection connection, Topology topology);

    void onReply(Frame reply);

    /** Returns true if it consumed the next frame of {@code in}, which saves decoding it. */
    boolean tryConsumeReply(ByteBuf in);

    /** {@link Connection#isUsable} may have changed. */
    void onUsabilityChanged();

    /** The node runs 0.2.1, and has closed {@code connection} at a write that it cannot decode. */
    void onUnsupportedWrite(Connection connection);

    /** No attempt that was sent on {@code connection} will get a reply. */
    void onDisconnected(Connection connection);
  }

  final String address;
  private final Dialer dialer;
  private final int shard;
  private final Bootstrap bootstrap;
  private final ClientSecurity security;
  private final Listener listener;
  private final Runnable flushTask = this::flushOutput;
  private final QueueThrottle throttle = new QueueThrottle(System::nanoTime);

  private @Nullable Channel channel;
  private @Nullable ServerClock clock;
  private @Nullable ServerClock lastClock;
  private @Nullable RequestBuffer output;
  private long connectNanos = System.nanoTime() - IDLE_RECONNECT_DELAY_NANOS;
  private int node = UNKNOWN_NODE;
  private long pingNanos;
  private boolean earlyPingDue;
  private int quietCheckCount;
  private boolean siteUnreadable;
  private int unreadableCheckCount;
  private int unansweredAttemptCount;
  private boolean receivedSinceCheck;
  private boolean late;
  private String lastFailure = "no answer";

  /** The hello and the pings that await their answers. Only the I/O thread writes it. */
  private volatile int unansweredProbeCount;

  Connection(
      String address, int shard, Bootstrap bootstrap, ClientSecurity security, Listener listener) {
    this.address = address;
    this.dialer = new Dialer(HostResolver.SYSTEM, HostPort.parse(address));
    this.shard = shard;
    this.bootstrap = bootstrap;
    this.security = security;
    this.listener = listener;
  }

  /** Returns true if a request can be sent now. If there is no socket, starts to connect. */
  boolean prepareToSend() {
    if (channel == null) {
      connectAfterDelay(MIN_RECONNECT_DELAY_NANOS);
    }
    return isUsable();
  }

  /** Returns the ID of the node that has accepted this connection, or {@link #UNKNOWN_NODE}. */
  int getNode() {
    return node;
  }

  /** Notes that a read has reached the time of its hedge. The next input clears that. */
  void markLate() {
    late = true;
  }

  boolean isLate() {
    return late;
  }

  private boolean isUsable() {
    return clock != null
        && quietCheckCount < SILENT_CHECK_COUNT
        && channel != null
        && channel.isWritable();
  }

  /** Sends an attempt of {@code call}. {@link #prepareToSend} must have returned true. */
  void sendAttempt(ClientCall<?> call) {
    unansweredAttemptCount++;
    if (earlyPingDue) {
      sendPing(/* isProbe= */ false);
    }
    throttle.countRequest();
    long serverDeadlineNanos = call.computeServerDeadline(requireNonNull(clock));
    if (call instanceof ReadCall read) {
      getOutput().addRead(read, serverDeadlineNanos);
    } else {
      sendFrame(call.startAttempt(serverDeadlineNanos));
    }
  }

  /**
   * Reconnects, pings and detects silence. Pings are frequent only while this connection awaits a
   * reply, or they would grow with clients times shards (journal/scale-out.md).
   */
  void checkHealth(long nowNanos) {
    boolean received = receivedSinceCheck;
    receivedSinceCheck = false;
    throttle.checkOverload(nowNanos, received);
    unreadableCheckCount = siteUnreadable ? unreadableCheckCount + 1 : 0;
    if (channel == null) {
      connectAfterDelay(IDLE_RECONNECT_DELAY_NANOS);
    } else if (unreadableCheckCount
        >= (unansweredAttemptCount == 0 ? IDLE_REDIAL_CHECK_COUNT : BUSY_REDIAL_CHECK_COUNT)) {
      // F10: the node may be retired, and its name may now resolve to its replacement.
      closeWithFailure("no replica of the site is readable");
    } else if (unansweredProbeCount > 0 && !received) {
      quietCheckCount++;
      if (quietCheckCount == SILENT_CHECK_COUNT) {
        listener.onUsabilityChanged();
      } else if (quietCheckCount == DEAD_CHECK_COUNT) {
        closeWithFailure("no answer");
      }
    } else if (unansweredAttemptCount > 0 || nowNanos - pingNanos >= PING_INTERVAL_NANOS) {
      addUnansweredProbes(1);
      sendPing(/* isProbe= */ true);
    } else {
      earlyPingDue = nowNanos - pingNanos >= EARLY_PING_INTERVAL_NANOS;
    }
  }

  /**
   * Returns a lower bound on the time that frames queue before the server reads them. The server
   * reads in order, and pings go out one check apart. Silence adds nothing, because calls should
   * then wait for a failover. Any thread may call this.
   */
  long getBacklogNanos() {
    return MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS) * Math.max(0, unansweredProbeCount - 1);
  }

  /** Returns the longer of the backlog and an overload's delay. For any thread. */
  long getQueueDelayNanos() {
    return getQueueDelayNanos(this);
  }

  /**
   * Returns a delay that is comparable with that of {@code other}. The backlog advances in steps of
   * a check, which is too coarse beside an overloaded connection. For any thread.
   */
  long getQueueDelayNanos(Connection other) {
    boolean usesPrediction = isOverloaded() || other.isOverloaded();
    return Math.max(getBacklogNanos(), usesPrediction ? throttle.getPredictedDelayNanos() : 0);
  }

  /** For any thread. */
  boolean isOverloaded() {
    return throttle.isOverloaded();
  }

  /** O9: returns true if {@code call} would wait too long for the server. For any thread. */
  boolean refusesCall(ClientCall<?> call) {
    return throttle.refusesCall(getBacklogNanos(), call.deadlineNanos);
  }

  /** O9: counts a call that the client's limit has refused. For any thread. */
  void countRefusal() {
    throttle.countRefusal();
  }

  /** O9: a call that waits for room in the output is part of this connection's queue. */
  void countUnsentCall() {
    if (clock != null && channel != null && !channel.isWritable()) {
      throttle.countUnsentRequest();
    }
  }

  String describeFailure() {
    return address + " (" + lastFailure + ")";
  }

  void close() {
    if (channel != null) {
      channel.close();
    }
  }

  /** Closes this connection if {@code serving} has reached its address on another host. */
  void closeIfSupersededBy(Connection serving) {
    if (address.equals(serving.address)
        && channel != null
        && channel.isActive()
        && serving.channel != null
        && !channel.remoteAddress().equals(serving.channel.remoteAddress())) {
      close();
    }
  }

  private void connectAfterDelay(long delayNanos) {
    long nowNanos = System.nanoTime();
    if (nowNanos - connectNanos < delayNanos) {
      return;
    }
    connectNanos = nowNanos;
    pingNanos = nowNanos;
    unansweredProbeCount = 1;
    quietCheckCount = 0;
    ChannelFuture future =
        dialer.connect(
            bootstrap
                .clone()
                .handler(security.createHandler(dialer.getTarget(), new FrameHandler())));
    channel = future.channel();
    future.addListener(
        unused -> {
          if (!future.isSuccess()) {
            recordFailure(describeCause(future.cause()));
            channel = null;
          }
        });
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  private void addUnansweredProbes(int count) {
    unansweredProbeCount += count;
  }

  /** Only the pong of a probe is awaited by the detection of silence. */
  private void sendPing(boolean isProbe) {
    earlyPingDue = false;
    pingNanos = System.nanoTime();
    throttle.recordPing(pingNanos, isProbe);
    sendFrame(new PingFrame(pingNanos));
  }

  private void sendFrame(Frame frame) {
    getOutput().addFrame(frame);
  }

  private RequestBuffer getOutput() {
    if (output == null) {
      Channel current = requireNonNull(channel);
      output = new RequestBuffer(current.alloc().directBuffer(INITIAL_OUTPUT_BYTES));
      current.eventLoop().execute(flushTask);
    }
    return output;
  }

  private void flushOutput() {
    RequestBuffer frames = output;
    if (frames != null && channel != null) {
      if (throttle.needsPing()) {
        sendPing(/* isProbe= */ false);
      }
      output = null;
      channel.writeAndFlush(frames.finishEncoding(), channel.voidPromise());
    }
  }

  private void handleFrame(Frame frame) {
    if (frame instanceof PongFrame pong) {
      long nowNanos = System.nanoTime();
      if (throttle.recordPong(nowNanos)) {
        addUnansweredProbes(-1);
      }
      requireNonNull(clock)
          .addReading(new ServerClock.Reading(pong.serverNanos(), pong.token(), nowNanos));
    } else if (frame instanceof WelcomeFrame welcome) {
      listener.checkWelcome(this, welcome);
      node = welcome.node();
      // A connection to shard 0 is verified by its topology, which names the cluster.
      if (shard != 0) {
        dialer.markAddressVerified();
      }
      addUnansweredProbes(-1);
      clock =
          new ServerClock(
              new ServerClock.Reading(welcome.serverNanos(), connectNanos, System.nanoTime()),
              lastClock);
      lastClock = clock;
      listener.onUsabilityChanged();
    } else if (frame instanceof Topology topology) {
      listener.onTopology(this, topology);
      siteUnreadable = !topology.hasReadableReplica();
      if (!siteUnreadable) {
        dialer.markAddressVerified();
      }
    } else if (frame instanceof ErrorFrame error) {
      closeWithFailure(error.cause());
      if (error.cause().startsWith(UNSUPPORTED_WRITE_ERROR_PREFIX)) {
        listener.onUnsupportedWrite(this);
      }
    } else {
      unansweredAttemptCount--;
      listener.onReply(frame);
    }
  }

  private void closeWithFailure(String cause) {
    recordFailure(cause);
    close();
  }

  private void recordFailure(String cause) {
    lastFailure = cause;
    LOG.debug("Connection to {}, shard {}, failed: {}", address, shard, cause);
  }

  private static String describeCause(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause != null
        ? describeCause(cause)
        : requireNonNullElse(failure.getMessage(), "no answer");
  }

  /** Handles the events of one socket. */
  private final class FrameHandler extends ChannelInboundHandlerAdapter {
    private final FrameAssembler assembler =
        new FrameAssembler(PooledByteBufAllocator.DEFAULT, this::consumeFrames);

    @Override
    public void channelActive(ChannelHandlerContext context) {
      channel = context.channel();
      sendFrame(security.createHello(shard, listener.getClusterId()));
      if (shard == 0) {
        sendFrame(new TopologyRequestFrame());
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object received) {
      boolean wasSilent = quietCheckCount >= SILENT_CHECK_COUNT;
      quietCheckCount = 0;
      receivedSinceCheck = true;
      late = false;
      assembler.addInput((ByteBuf) received);
      if (wasSilent) {
        listener.onUsabilityChanged();
      }
    }

    private void consumeFrames(ByteBuf in) {
      while (channel != null && channel.isOpen()) {
        if (listener.tryConsumeReply(in)) {
          unansweredAttemptCount--;
        } else {
          Frame frame = Frames.read(in, Frames.MAX_LENGTH);
          if (frame == null) {
            return;
          }
          handleFrame(frame);
        }
      }
      in.skipBytes(in.readableBytes());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        throttle.clearUnsentRequests();
        listener.onUsabilityChanged();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      assembler.clear();
      node = UNKNOWN_NODE;
      siteUnreadable = false;
      channel = null;
      clock = null;
      throttle.reset();
      unansweredProbeCount = 0;
      unansweredAttemptCount = 0;
      if (output != null) {
        output.finishEncoding().release();
        output = null;
      }
      listener.onDisconnected(Connection.this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      recordFailure(describeCause(cause));
      context.close();
    }
  }
}

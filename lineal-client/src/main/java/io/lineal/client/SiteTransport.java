package io.lineal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import io.lineal.net.ThreadReceiveBuffer;
import io.lineal.net.TimerAlignment;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Topology;
import io.lineal.protocol.wire.WelcomeFrame;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Promise;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of a client's I/O thread, and the wiring of connections, selector and dispatcher.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks are never cancelled or awaited.
final class SiteTransport implements Connection.Listener {
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(2 << 20, 4 << 20);
  private static final int MIN_RECEIVE_BYTES = 4 << 10;

  /**
   * Enough to empty a socket. With Netty's default of one read, a busy I/O thread sends more
   * requests per pass than it receives replies, until all of them time out (journal/overload.md).
   */
  private static final int MAX_READS_PER_PASS = 64;

  final IoEventLoop eventLoop;
  final ConnectionSelector selector;
  final Dispatcher dispatcher;

  private final ClientSettings settings;
  private final Runnable checkTask = this::checkConnections;
  private final Promise<Boolean> terminated;
  private final CompletableFuture<Topology> connected = new GuardedFuture<>();
  private final CompletableFuture<Long> clusterId = new GuardedFuture<>();
  private volatile SessionToken emptyToken = SessionToken.createEmpty(0);
  private @Nullable WelcomeFrame identity;
  private boolean closing;

  SiteTransport(ClientSettings settings) {
    IoEventLoop sharedLoop = settings.eventLoop();
    this.settings = settings;
    this.eventLoop = sharedLoop != null ? sharedLoop : createEventLoop();
    boolean epoll = eventLoop.isIoType(EpollIoHandler.class);
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            // Unlike the default, it returns the buffer that was freed last, which is still cached.
            .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                settings.security().usesTls()
                    ? new AdaptiveRecvByteBufAllocator(
                            MIN_RECEIVE_BYTES,
                            MIN_RECEIVE_BYTES,
                            ThreadReceiveBuffer.CAPACITY_BYTES)
                        .maxMessagesPerRead(MAX_READS_PER_PASS)
                    : new ThreadReceiveBuffer(MAX_READS_PER_PASS));
    this.selector =
        new ConnectionSelector(
            (address, shard) ->
                new Connection(address, shard, bootstrap, settings.security(), this));
    this.dispatcher = new Dispatcher(eventLoop, selector, settings);
    this.terminated = eventLoop.newPromise();
  }

  /** Connects to the seeds. The result is the first topology. */
  CompletableFuture<Topology> start() {
    eventLoop.execute(IoThread::markCurrentThread);

    eventLoop.execute(checkTask);
    eventLoop.schedule(this::checkConnected, settings.connectTimeout().toMillis(), MILLISECONDS);
    return connected;
  }

  /** Returns a token whose cluster ID is 0 until a node has sent one. For any thread. */
  SessionToken getEmptyToken() {
    return emptyToken;
  }

  /** The result is 0 if no node sends a cluster ID within the timeout. */
  CompletableFuture<Long> getClusterIdAsync() {
    return clusterId.copy().completeOnTimeout(0L, settings.timeout().toMillis(), MILLISECONDS);
  }

  /** Refuses new calls, and stops the thread once all others have ended. */
  synchronized void close() {
    if (!closing) {
      closing = true;
      dispatcher.refuseNewCalls();
      eventLoop.execute(this::shutDownWhenIdle);
    }
  }

  void awaitTermination() {
    terminated.awaitUninterruptibly(2 * Limits.MAX_TIMEOUT.toSeconds(), SECONDS);
  }

  @Override
  public void checkWelcome(Connection connection, WelcomeFrame welcome) {
    if (identity == null) {
      identity = welcome;
    } else if (welcome.nameHash() != identity.nameHash() || welcome.site() != identity.site()) {
      throw new IllegalStateException("node " + welcome.node() + " is of another cluster or site");
    }
    if (!selector.isExpectedNode(connection.address, welcome.node())) {
      throw new IllegalStateException(
          "node " + welcome.node() + " answers at the address of another node");
    }
  }

  @Override
  public long getClusterId() {
    return emptyToken.getClusterId();
  }

  @Override
  public void onTopology(Connection connection, Topology topology) {
    if (topology.clusterId() != 0) {
      checkClusterId(topology.clusterId());
    }
    selector.updateView(connection, topology);
    dispatcher.rerouteCalls();
    connected.complete(topology);
  }

  /**
   * Adopts the first cluster ID that arrives, and throws for any other. A cluster that is created
   * again can have the same name and addresses (F9).
   */
  private void checkClusterId(long receivedId) {
    if (!clusterId.isDone()) {
      emptyToken = SessionToken.createEmpty(receivedId);
      clusterId.complete(receivedId);
    } else if (receivedId != emptyToken.getClusterId()) {
      throw new IllegalStateException("the node is of another cluster of the same name");
    }
  }

  @Override
  public boolean tryConsumeReply(ByteBuf in) {
    return dispatcher.tryCompleteBorrowedRead(in);
  }

  @Override
  public void onReply(Frame reply) {
    dispatcher.handleReply(reply);
  }

  @Override
  public void onUsabilityChanged() {
    dispatcher.rerouteCalls();
  }

  @Override
  public void onUnsupportedWrite(Connection connection) {
    dispatcher.refuseUnsupportedWrites(connection);
  }

  @Override
  public void onDisconnected(Connection connection) {
    if (!terminated.isDone()) {
      selector.removeView(connection);
      dispatcher.abandonAttempts(connection);
      dispatcher.rerouteCalls();
    }
  }

  private void checkConnections() {
    if (!terminated.isDone()) {
      long nowNanos = System.nanoTime();
      long periodNanos = MILLISECONDS.toNanos(Connection.CHECK_INTERVAL_MILLIS);
      eventLoop.schedule(
          checkTask, TimerAlignment.computeDelayNanos(nowNanos, periodNanos), NANOSECONDS);
      if (!selector.hasReadableReplica()) {
        // Every listed node may have moved or retired, and only the seeds' names would follow.
        settings.seeds().forEach(selector::subscribe);
      }
      for (Connection connection : selector.getConnections()) {
        connection.checkHealth(nowNanos);
      }
      dispatcher.adoptLocalCalls();
    }
  }

  private void checkConnected() {
    if (!connected.isDone()) {
      String failures =
          selector.getConnections().stream()
              .map(Connection::describeFailure)
              .collect(joining(", "));
      close();
      connected.completeExceptionally(
          new RefusedException(
              Status.UNREACHABLE,
              String.format(
                  Locale.ROOT,
                  "no storage node answered within %d ms: %s",
                  settings.connectTimeout().toMillis(),
                  failures)));
    }
  }

  private void shutDownWhenIdle() {
    if (!dispatcher.isIdle()) {
      eventLoop.schedule(this::shutDownWhenIdle, 1, MILLISECONDS);
      return;
    }
    selector.getConnections().forEach(Connection::close);
    if (settings.eventLoop() == null) {
      eventLoop.shutdownGracefully(0, 1, SECONDS);
    }
    terminated.setSuccess(true);
  }

  private static IoEventLoop createEventLoop() {
    IoHandlerFactory handlers =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    ThreadFactory threads = new DefaultThreadFactory("lineal-client", /* daemon= */ true);
    return new MultiThreadIoEventLoopGroup(1, threads, handlers).next();
  }
}

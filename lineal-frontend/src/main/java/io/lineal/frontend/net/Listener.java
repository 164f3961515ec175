package io.lineal.frontend.net;

import io.lineal.net.UnauthenticatedConnections;
import io.lineal.security.NodeTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One or more server sockets whose connections share one set of {@link ConnectionLimits}. */
public final class Listener implements AutoCloseable {
  /** Adds a protocol's handlers to a new connection. */
  @FunctionalInterface
  public interface Protocol {
    void addHandlers(ChannelPipeline pipeline, ConnectionGuard guard);

    /** Returns true if a connection beyond the limit may send one request, such as a probe. */
    default boolean servesOverflow() {
      return false;
    }

    /** Returns true if the handlers call {@link ConnectionGuard#recordAuthentication}. */
    default boolean requiresCredential() {
      return false;
    }
  }

  /** Connections above the limit get an error reply, and those above this margin get none. */
  private static final int REFUSAL_MARGIN = 64;

  /** A pass that accepts fewer connections tells the {@link ArrivalTracker} that none is left. */
  private static final int MAX_ACCEPT_COUNT = 16;

  private static final long IDLE_POLL_MILLIS = 20;

  /** A close resets the connection if a request is on its way, which can discard the last reply. */
  private static final Duration CLOSE_DELAY = Duration.ofMillis(500);

  /** Replaces that for a client that may send again before it reads, and resends after a reset. */
  private static final Duration LATE_READER_CLOSE_DELAY = Duration.ofSeconds(4);

  /** The end of a drain uses the short delay for all, so that the process can exit in time. */
  private static final Duration FINAL_DRAIN_PERIOD = Duration.ofSeconds(2);

  private final ConnectionLimits limits;
  private final @Nullable NodeTls tls;
  private final OverflowConnections overflow;
  private final UnauthenticatedConnections unauthenticated = new UnauthenticatedConnections();
  private final BufferUsage usage = new BufferUsage();
  private final ChannelGroup connections =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true);
  private final ChannelGroup serverChannels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

  /** Creates a listener whose connections use {@code tls}, or plaintext if it is null. */
  public Listener(ConnectionLimits limits, @Nullable NodeTls tls) {
    this.tls = tls;
    this.limits = limits;
    this.overflow = new OverflowConnections(Math.max(REFUSAL_MARGIN, limits.maxConnections() / 4));
  }

  /** Returns the port, which the system chooses if {@code address} has port 0. */
  public int bind(
      InetSocketAddress address,
      EventLoopGroup group,
      Class<? extends ServerChannel> channelClass,
      Protocol protocol)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(channelClass)
            // By default, epoll accepts one connection in a pass, which would hide a backlog.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_ACCEPT_COUNT))
            .handler(ArrivalTracker.createForServer())
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel, protocol);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    serverChannels.add(binding.channel());
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  private void accept(Channel channel, Protocol protocol) {
    connections.add(channel);
    int excessCount =
        closeUnauthenticatedConnections(
            connections.size() - overflow.getCount() - limits.maxConnections(), protocol);
    boolean overflows = excessCount > 0 && protocol.servesOverflow();
    if (overflows) {
      overflow.add(channel);
    } else if (excessCount > REFUSAL_MARGIN) {
      var _ = channel.close();
      return;
    }
    ArrivalTracker arrivals = ArrivalTracker.createForConnection(channel);
    channel.pipeline().addLast(arrivals);
    if (channel instanceof EpollSocketChannel socket) {
      channel.pipeline().addLast(new CutDetector(socket));
    }
    if (tls != null) {
      channel.pipeline().addLast(tls.createServerHandler(channel));
    }
    BufferUsage.Client client = usage.addConnection(getClientAddress(channel));
    channel.closeFuture().addListener(_ -> client.removeConnection());
    ConnectionGuard guard =
        new ConnectionGuard(
            arrivals,
            limits,
            client,
            () -> connections.size() >= limits.maxConnections(),
            overflows ? () -> overflow.tryAdmit(channel) : null);
    if (protocol.requiresCredential() && excessCount <= 0) {
      guard.awaitAuthentication(channel, unauthenticated);
    }
    channel.pipeline().addLast(guard);
    protocol.addHandlers(channel.pipeline(), guard);
    if (excessCount > 0 && !overflows) {
      channel
          .pipeline()
          .fireUserEventTriggered(new ConnectionGuard.Overload(guard.describeConnectionLimit()));
    }
  }

  /** A connection that has been reset already may have no address. */
  private static InetAddress getClientAddress(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        ? remote.getAddress()
        : InetAddress.getLoopbackAddress();
  }

  /**
   * Closes up to {@code excessCount} connections, and returns the remaining excess. A port with
   * overflow connections keeps a few, or concurrent probes would close each other.
   */
  private int closeUnauthenticatedConnections(int excessCount, Protocol protocol) {
    int keptCount = protocol.servesOverflow() ? REFUSAL_MARGIN : 0;
    int remainingCount = excessCount;
    while (remainingCount > 0 && unauthenticated.getCount() > keptCount) {
      Channel closed = unauthenticated.closeOldest();
      if (closed != null) {
        connections.remove(closed);
        remainingCount--;
      }
    }
    return remainingCount;
  }

  /**
   * Stops accepting, and ends each connection of {@code listeners} once it has no request in
   * progress. A multiplexed connection may never be idle, so after {@code gracePeriod} none starts
   * a further request. A request without a reply has then not been applied.
   */
  public static void drainConnections(
      List<Listener> listeners, Duration gracePeriod, Duration timeout)
      throws InterruptedException {
    listeners.forEach(listener -> listener.serverChannels.close().awaitUninterruptibly());
    long startNanos = System.nanoTime();
    while (listeners.stream().anyMatch(listener -> listener.getConnectionCount() > 0)
        && System.nanoTime() - startNanos < timeout.toNanos()) {
      boolean includesBusy = System.nanoTime() - startNanos > gracePeriod.toNanos();
      boolean isFinal =
          System.nanoTime() - startNanos > timeout.minus(FINAL_DRAIN_PERIOD).toNanos();
      for (Listener listener : listeners) {
        for (Channel channel : listener.connections) {
          channel.eventLoop().execute(() -> drainConnection(channel, includesBusy, isFinal));
        }
      }
      Thread.sleep(IDLE_POLL_MILLIS);
    }
  }

  private static void drainConnection(Channel channel, boolean includesBusy, boolean isFinal) {
    PipeliningHandler<?, ?> handler = channel.pipeline().get(PipeliningHandler.class);
    boolean awaitsReader = !isFinal && handler != null && handler.readsRepliesLate();
    ConnectionGuard guard = channel.pipeline().get(ConnectionGuard.class);
    if (guard == null || guard.isIdleFor(awaitsReader ? LATE_READER_CLOSE_DELAY : CLOSE_DELAY)) {
      var _ = channel.close();
    } else if (includesBusy || guard.isIdle()) {
      channel.pipeline().fireUserEventTriggered(new ConnectionGuard.Drain());
    }
  }

  public int getConnectionCount() {
    return connections.size();
  }

  /** Returns the part of {@link ConnectionLimits#sharedBytes} that is in use. */
  public long getBufferedBytes() {
    return usage.getTotalBytes();
  }

  @Override
  public void close() {
    serverChannels.close().awaitUninterruptibly();
    connections.close().awaitUninterruptibly();
  }
}

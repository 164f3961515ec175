package io.lineal.frontend.net;

import io.lineal.security.NodeTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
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
  }

  /** Connections above the limit get an error reply, and those above this margin get none. */
  private static final int REFUSAL_MARGIN = 64;

  private static final long IDLE_POLL_MILLIS = 20;

  private final ConnectionLimits limits;
  private final @Nullable NodeTls tls;
  private final OverflowConnections overflow;
  private final AtomicLong sharedUsage = new AtomicLong();
  private final ChannelGroup connections =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true);
  private final ChannelGroup serverChannels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

  /** Creates a listener whose connections use {@code tls}, or plaintext if it is null. */
  public Listener(ConnectionLimits limits, @Nullable NodeTls tls) {
    this.tls = tls;
    this.limits = limits;
    this.overflow = new OverflowConnections(Math.max(REFUSAL_MARGIN, limits.maxConnections() / 4));
  }

  public void bind(
      InetSocketAddress address,
      EventLoopGroup group,
      Class<? extends ServerChannel> channelClass,
      Protocol protocol)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(channelClass)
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
  }

  private void accept(Channel channel, Protocol protocol) {
    connections.add(channel);
    int excessCount = connections.size() - overflow.getCount() - limits.maxConnections();
    boolean overflows = excessCount > 0 && protocol.servesOverflow();
    if (overflows) {
      overflow.add(channel);
    } else if (excessCount > REFUSAL_MARGIN) {
      var _ = channel.close();
      return;
    }
    if (tls != null) {
      channel.pipeline().addLast(tls.createServerHandler());
    }
    ConnectionGuard guard =
        new ConnectionGuard(
            limits,
            sharedUsage,
            () -> connections.size() >= limits.maxConnections(),
            overflows ? () -> overflow.tryAdmit(channel) : null);
    channel.pipeline().addLast(guard);
    protocol.addHandlers(channel.pipeline(), guard);
    if (excessCount > 0 && !overflows) {
      channel
          .pipeline()
          .fireUserEventTriggered(new ConnectionGuard.Overload(guard.describeConnectionLimit()));
    }
  }

  /** Stops accepting, and closes each connection once it has no request in progress. */
  public void closeIdleConnections(Duration timeout) {
    serverChannels.close().awaitUninterruptibly();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      connections.forEach(channel -> channel.eventLoop().execute(() -> closeIfIdle(channel)));
    } while (!connections.newCloseFuture().awaitUninterruptibly(IDLE_POLL_MILLIS)
        && System.nanoTime() - deadlineNanos < 0);
  }

  private static void closeIfIdle(Channel channel) {
    ConnectionGuard guard = channel.pipeline().get(ConnectionGuard.class);
    if (guard == null || guard.isIdle()) {
      var _ = channel.close();
    }
  }

  public int getConnectionCount() {
    return connections.size();
  }

  /** Returns the part of {@link ConnectionLimits#sharedBytes} that is in use. */
  public long getBufferedBytes() {
    return sharedUsage.get();
  }

  @Override
  public void close() {
    serverChannels.close().awaitUninterruptibly();
    connections.close().awaitUninterruptibly();
  }
}

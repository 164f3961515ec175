package io.lineal.server.net;

import io.lineal.config.Address;
import io.lineal.net.UnauthenticatedConnections;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.security.NodeTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The native port of a storage node. */
public final class NativeListener implements AutoCloseable {

  /** Decides what serves an accepted connection. */
  @FunctionalInterface
  public interface Acceptor {
    /**
     * Returns the handler for the connection that sent {@code hello}.
     *
     * @throws MalformedFrameException to refuse the connection
     */
    FramedConnection createConnection(HelloFrame hello, Channel channel);
  }

  private final Channel serverChannel;

  private NativeListener(Channel serverChannel) {
    this.serverChannel = serverChannel;
  }

  /**
   * Listens on {@code address}. Handshakes run on {@code shard}. A null {@code tls} means
   * plaintext. Clients are refused at four fifths of {@code maxConnectionCount}, so that they
   * cannot keep other nodes out. Connections that are still in their handshake keep nobody out.
   */
  public static NativeListener bind(
      Address address,
      @Nullable NodeTls tls,
      Shard shard,
      int maxConnectionCount,
      Acceptor acceptor)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(shard)
            .channel(Sockets.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(new Initializer(tls, shard, maxConnectionCount, acceptor))
            .bind(address.resolveListenAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s: %s".formatted(address, binding.cause().getMessage()),
          binding.cause());
    }
    return new NativeListener(binding.channel());
  }

  @Override
  public void close() {
    serverChannel.close().awaitUninterruptibly();
  }

  private static final class Initializer extends ChannelInitializer<Channel> {
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final UnauthenticatedConnections unauthenticated = new UnauthenticatedConnections();
    private final @Nullable NodeTls tls;
    private final Shard shard;
    private final int maxConnectionCount;
    private final Acceptor acceptor;

    Initializer(@Nullable NodeTls tls, Shard shard, int maxConnectionCount, Acceptor acceptor) {
      this.tls = tls;
      this.shard = shard;
      this.maxConnectionCount = maxConnectionCount;
      this.acceptor = acceptor;
    }

    @Override
    protected void initChannel(Channel channel) {
      channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
      if (connectionCount.incrementAndGet() > maxConnectionCount
          && unauthenticated.closeOldest() == null) {
        var _ = channel.close();
        return;
      }
      unauthenticated.add(channel);
      Sockets.configureChannel(channel, tls != null);
      if (tls != null) {
        channel.pipeline().addLast(tls.createServerHandler(channel));
      }
      channel.pipeline().addLast(new Handshake(shard, this::admitConnection));
    }

    private FramedConnection admitConnection(HelloFrame hello, Channel channel) {
      int clientLimit = maxConnectionCount * 4 / 5;
      int admittedCount = connectionCount.get() - unauthenticated.getCount();
      if (hello.node() == HelloFrame.CLIENT && admittedCount >= clientLimit) {
        throw new MalformedFrameException(
            "the node is at its limit of " + clientLimit + " connections");
      }
      FramedConnection connection = acceptor.createConnection(hello, channel);
      unauthenticated.remove(channel);
      return connection;
    }
  }
}

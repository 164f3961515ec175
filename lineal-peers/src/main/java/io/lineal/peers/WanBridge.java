package io.lineal.peers;

import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.proxy.Socks5ProxyHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** Connects programs that do not speak SOCKS to the WAN proxy, through plain loopback ports. */
final class WanBridge implements AutoCloseable {
  private static final int THREAD_COUNT = 4;

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(THREAD_COUNT, EpollIoHandler.newFactory());
  private final ChannelGroup listeners = new DefaultChannelGroup(eventLoops.next());
  private final ClusterConfig config;

  interface SiteResolver {
    /** Returns the site of the program that connects from {@code clientPort}. */
    int resolveSite(int clientPort) throws IOException;
  }

  WanBridge(ClusterConfig config) {
    this.config = config;
  }

  /** Returns a new address whose connections reach {@code server} over the client's WAN link. */
  Address openRoute(SiteResolver resolver, StorageNodeConfig server) {
    Channel listener =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel client) throws IOException {
                    relayClient(
                        client, resolver.resolveSite(client.remoteAddress().getPort()), server);
                  }
                })
            .bind(server.host(), 0)
            .syncUninterruptibly()
            .channel();
    listeners.add(listener);
    return new Address(server.host(), ((InetSocketAddress) listener.localAddress()).getPort());
  }

  @Override
  public void close() {
    if (!listeners.isEmpty()) {
      listeners.close().awaitUninterruptibly();
    }
    eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void relayClient(Channel client, int site, StorageNodeConfig server) {
    String siteName = config.getSite(site).name();
    InetSocketAddress proxy = config.wanProxy().orElseThrow().toSocketAddress();
    var _ =
        EventLoops.createBootstrap(client.eventLoop())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel upstream) {
                    if (site != server.site()) {
                      upstream
                          .pipeline()
                          .addLast(new Socks5ProxyHandler(proxy, siteName, siteName));
                    }
                    upstream.pipeline().addLast(new Relay(client));
                    client.pipeline().addLast(new Relay(upstream));
                  }
                })
            .connect(server.getNativeAddress().toSocketAddress())
            .addListener(_ -> client.config().setAutoRead(true));
  }

  /** Copies one direction, and reads only while {@code target} can take more. */
  private static final class Relay extends ChannelInboundHandlerAdapter {
    private final Channel target;

    Relay(Channel target) {
      this.target = target;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      var _ = target.writeAndFlush(bytes);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      target.config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
      var _ = target.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}

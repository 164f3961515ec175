package io.lineal.server.net;

import io.lineal.net.ThreadReceiveBuffer;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** The socket implementation of this platform, and the options of every native connection. */
public final class Sockets {
  // Bounds what one connection can make a shard do before the others get their turn.
  private static final int MAX_READS_PER_PASS = 2;

  private Sockets() {}

  public static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Class<? extends SocketChannel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public static void configureChannel(Channel channel, boolean usesTls) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel
        .config()
        .setAllocator(PooledByteBufAllocator.DEFAULT)
        .setRecvByteBufAllocator(
            usesTls
                ? new AdaptiveRecvByteBufAllocator(
                        4 << 10, 16 << 10, ThreadReceiveBuffer.CAPACITY_BYTES)
                    .maxMessagesPerRead(MAX_READS_PER_PASS)
                : new ThreadReceiveBuffer(MAX_READS_PER_PASS));
  }
}

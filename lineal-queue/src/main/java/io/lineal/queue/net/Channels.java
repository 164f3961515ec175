package io.lineal.queue.net;

import io.lineal.net.ThreadReceiveBuffer;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** The queue's event loops and channels: epoll where it is available, as on a storage shard. */
public final class Channels {
  static final Class<? extends Channel> CLIENT_CLASS =
      Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  static final Class<? extends ServerChannel> SERVER_CLASS =
      Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private Channels() {}

  public static EventLoop createLoop(String threadName) {
    return new SingleThreadIoEventLoop(
        null,
        new DefaultThreadFactory(threadName, /* daemon= */ true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Closes the channels of {@code loop}, and waits for its thread. */
  public static void stopLoop(EventLoop loop) {
    loop.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** One pass of the loop reads at most 16 times {@code maxReadBytes} from {@code channel}. */
  static void configureChannel(Channel channel, int maxReadBytes, boolean usesTls) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel
        .config()
        .setAllocator(PooledByteBufAllocator.DEFAULT)
        .setRecvByteBufAllocator(
            usesTls
                ? new AdaptiveRecvByteBufAllocator(4 << 10, 32 << 10, maxReadBytes)
                    .maxMessagesPerRead(16)
                : new ThreadReceiveBuffer(16 * maxReadBytes / ThreadReceiveBuffer.CAPACITY_BYTES));
  }
}

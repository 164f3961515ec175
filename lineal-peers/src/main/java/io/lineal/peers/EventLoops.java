package io.lineal.peers;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/** The adapters' transport: epoll, as in Lineal's client. */
public final class EventLoops {
  private EventLoops() {}

  /** Starts a thread, which ends with {@link #stopEventLoop}. */
  public static EventLoop createEventLoop() {
    return new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
  }

  public static void stopEventLoop(EventLoop eventLoop) {
    eventLoop.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  public static Bootstrap createBootstrap(EventLoop eventLoop) {
    return new Bootstrap().group(eventLoop).channel(EpollSocketChannel.class);
  }
}

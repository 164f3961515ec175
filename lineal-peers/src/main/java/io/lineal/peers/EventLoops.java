package io.lineal.peers;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;

/** The adapters' transport: epoll, as in Lineal's client. */
public final class EventLoops {
  private EventLoops() {}

  /** Starts a thread, which ends when the event loop's parent is shut down. */
  public static EventLoop createEventLoop() {
    return new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
  }

  public static Bootstrap createBootstrap(EventLoop eventLoop) {
    return new Bootstrap().group(eventLoop).channel(EpollSocketChannel.class);
  }
}

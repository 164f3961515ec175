package io.lineal.frontend.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;

/** Ends a channel, or moves it to another event loop. */
final class Channels {
  private Channels() {}

  /**
   * Closing with unread input would reset the connection and could discard the last reply, so the
   * output is shut down first and the client closes.
   */
  static void finishConnection(ChannelHandlerContext context, ConnectionGuard guard) {
    DuplexChannel channel = (DuplexChannel) context.channel();
    ChannelFutureListener finisher =
        channel.isInputShutdown()
            ? ChannelFutureListener.CLOSE
            : _ -> {
              var _ = channel.shutdownOutput();
            };
    ChannelFuture flushed =
        context.pipeline().context(guard).writeAndFlush(context.alloc().buffer(0));
    SslHandler tls = context.pipeline().get(SslHandler.class);
    flushed.addListener(tls == null ? finisher : _ -> tls.closeOutbound().addListener(finisher));
  }

  /** Runs {@code onMoved} on {@code eventLoop}, unless the registration fails. */
  static void moveChannel(Channel channel, EventLoop eventLoop, Runnable onMoved) {
    EventLoop previous = channel.eventLoop();
    ChannelFutureListener resume =
        registration -> {
          if (registration.isSuccess()) {
            onMoved.run();
          }
        };
    // The registration follows every task that the last events have left on the previous thread.
    channel
        .deregister()
        .addListener(_ -> previous.execute(() -> eventLoop.register(channel).addListener(resume)));
  }
}

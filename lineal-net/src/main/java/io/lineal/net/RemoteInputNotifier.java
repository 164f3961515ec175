package io.lineal.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;

/** Reports each read from a connection of another host, which shows that the network works. */
public final class RemoteInputNotifier extends ChannelInboundHandlerAdapter {
  private final Runnable onInput;

  private RemoteInputNotifier(Runnable onInput) {
    this.onInput = onInput;
  }

  /**
   * Does nothing if the other end of {@code channel} has a loopback address, or that of this end.
   */
  public static void addToChannel(Channel channel, Runnable onInput) {
    if (channel.localAddress() instanceof InetSocketAddress local
        && channel.remoteAddress() instanceof InetSocketAddress remote
        && !local.getAddress().equals(remote.getAddress())
        && !remote.getAddress().isLoopbackAddress()) {
      channel.pipeline().addFirst(new RemoteInputNotifier(onInput));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    onInput.run();
    context.fireChannelReadComplete();
  }
}

package io.lineal.frontend.net;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A signature key that only the client has makes its kernel drop all of the server's segments. */
final class CutDetectorTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** The kernel reports its end of a connection as a failed read. */
  private static final class Closer extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }

  /** The client never reads, so 16 MB of replies close its window. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 100", "false, 0", "false, 16000000"})
  void endsAConnectionOnlyIfItIsCut(boolean isCut, int replyBytes) throws Exception {
    assumeTrue(Epoll.isAvailable());
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    try (Listener listener = new Listener(ConnectionLimits.DEFAULT, null)) {
      int port =
          listener.bind(
              new InetSocketAddress(LOOPBACK, 0),
              group,
              EpollServerSocketChannel.class,
              (pipeline, _) -> accepted.complete(pipeline.addLast(new Closer()).channel()));
      Channel client =
          new Bootstrap()
              .group(group)
              .channel(EpollSocketChannel.class)
              .option(ChannelOption.AUTO_READ, false)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(LOOPBACK, port)
              .sync()
              .channel();
      Channel server = accepted.get(1, MINUTES);
      if (isCut) {
        client.config().setOption(EpollChannelOption.TCP_MD5SIG, Map.of(LOOPBACK, new byte[] {1}));
      }
      if (replyBytes > 0) {
        var _ = server.writeAndFlush(Unpooled.wrappedBuffer(new byte[replyBytes]));
      }

      assertThat(server.closeFuture().await(isCut ? 20 : 5, SECONDS)).isEqualTo(isCut);
    } finally {
      var _ = group.shutdownGracefully();
    }
  }
}

package io.lineal.queue.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

final class CheckLoopsTest {
  @Test
  void closesAChannelOnlyAfterAWholePeriodWithoutInput() throws Exception {
    EventLoop loop = Channels.createLoop("test-io");
    Semaphore reads = new Semaphore(0);
    try (CheckLoops loops = new CheckLoops();
        ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(loop)
              .channel(Channels.CLIENT_CLASS)
              .handler(
                  new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                      reads.release();
                    }
                  })
              .connect(listener.getLocalSocketAddress())
              .sync()
              .channel();
      loop.submit(() -> loops.adoptChannel(channel)).sync();
      try (Socket peer = listener.accept()) {
        for (int period = 0; period < 3; period++) {
          peer.getOutputStream().write(1);
          assertThat(reads.tryAcquire(60, SECONDS)).isTrue();
          loops.closeSilentChannels();
        }

        loops.closeSilentChannels();

        assertThat(channel.closeFuture().await(60, SECONDS)).isTrue();
      }
    } finally {
      Channels.stopLoop(loop);
    }
  }
}

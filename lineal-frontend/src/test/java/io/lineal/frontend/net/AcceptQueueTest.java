package io.lineal.frontend.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.frontend.TestSocket;
import io.lineal.protocol.DeadlineClock;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Netty's transports differ in how many connections they accept in one pass. */
final class AcceptQueueTest {
  private static final int CONNECTION_COUNT = 100;

  private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectionIsChargedForItsWaitInTheAcceptQueue(boolean usesEpoll) throws IOException {
    Assumptions.assumeTrue(!usesEpoll || Epoll.isAvailable());
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            1, usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    CompletableFuture<?> resumption = new CompletableFuture<>();
    try (Listener listener = new Listener(ConnectionLimits.DEFAULT, null)) {
      InetSocketAddress address = findFreeAddress();
      listener.bind(
          address,
          group,
          usesEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class,
          this::addSlowHandler);
      CompletableFuture<?> pause = new CompletableFuture<>();
      group.execute(
          () -> {
            pause.complete(null);
            resumption.join();
          });
      pause.join();
      long pauseNanos = DeadlineClock.SYSTEM.getNanos();
      try {
        for (int index = 0; index < CONNECTION_COUNT; index++) {
          try (TestSocket socket = new TestSocket(address.getPort())) {
            socket.send("x");
          }
        }
      } finally {
        resumption.complete(null);
      }

      await().atMost(Duration.ofMinutes(1)).until(() -> arrivals.size() == CONNECTION_COUNT);
      assertThat(arrivals).allMatch(arrival -> arrival.earliestNanos() - pauseNanos < 0);
    } finally {
      var _ = group.shutdownGracefully();
    }
  }

  /** The event loop's clock ticks many times before the accept queue is empty. */
  private void addSlowHandler(ChannelPipeline pipeline, ConnectionGuard guard) {
    LockSupport.parkNanos(MILLISECONDS.toNanos(5));
    pipeline.addLast(
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            arrivals.add(guard.getArrivals().completeRequest());
          }
        });
  }

  private static InetSocketAddress findFreeAddress() throws IOException {
    try (ServerSocket reservation = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new InetSocketAddress(reservation.getInetAddress(), reservation.getLocalPort());
    }
  }
}

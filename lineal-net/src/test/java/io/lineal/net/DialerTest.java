package io.lineal.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class DialerTest {
  @Test
  void failureToCreateTheSocketIsReportedOnTheEventLoop() {
    EventLoop loop = new DefaultEventLoop();
    ChannelFactory<Channel> exhaustedFactory =
        () -> {
          throw new ChannelException("Too many open files");
        };
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channelFactory(exhaustedFactory)
            .handler(new ChannelInboundHandlerAdapter());
    CompletableFuture<Boolean> failedOnLoop = new CompletableFuture<>();

    new Dialer(HostResolver.SYSTEM, new HostPort("127.0.0.1", 1))
        .connect(bootstrap)
        .addListener(attempt -> failedOnLoop.complete(!attempt.isSuccess() && loop.inEventLoop()));

    assertThat(failedOnLoop).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(true);
    loop.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }
}

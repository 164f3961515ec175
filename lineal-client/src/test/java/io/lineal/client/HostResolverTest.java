package io.lineal.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.resolver.AddressResolver;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class HostResolverTest {
  private static final long TIMEOUT_SECONDS = 60;

  private final EventExecutor ioThread = new DefaultEventExecutor();

  @AfterEach
  void stopIoThread() {
    ioThread.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  @Test
  void slowLookupDoesNotDelayAnotherAddress() throws Exception {
    CompletableFuture<InetAddress> answer = new CompletableFuture<>();
    HostResolver resolver = new HostResolver(host -> answer.join());

    Future<InetSocketAddress> slow = startLookup(resolver, "slow");
    assertThat(startLookup(resolver, "127.0.0.2").get(TIMEOUT_SECONDS, SECONDS))
        .isEqualTo(new InetSocketAddress("127.0.0.2", 1));
    assertThat(slow).isNotDone();

    answer.complete(InetAddress.getLoopbackAddress());
    assertThat(slow.get(TIMEOUT_SECONDS, SECONDS).getAddress()).isEqualTo(answer.join());
  }

  @Test
  void reportsAnUnknownHost() {
    HostResolver resolver =
        new HostResolver(
            host -> {
              throw new UnknownHostException(host);
            });

    assertThatThrownBy(() -> startLookup(resolver, "absent").get(TIMEOUT_SECONDS, SECONDS))
        .hasCauseInstanceOf(UnknownHostException.class);
  }

  private Future<InetSocketAddress> startLookup(HostResolver resolver, String host) {
    AddressResolver<InetSocketAddress> addresses = resolver.getResolver(ioThread);
    Promise<InetSocketAddress> result = ioThread.newPromise();
    ioThread.execute(
        () -> {
          var unused = addresses.resolve(InetSocketAddress.createUnresolved(host, 1), result);
        });
    return result;
  }
}

package io.lineal.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

final class HostResolverTest {
  private static final long TIMEOUT_SECONDS = 60;
  private static final InetAddress FIRST =
      NetUtil.createInetAddressFromIpAddressString("127.0.0.2");
  private static final InetAddress SECOND =
      NetUtil.createInetAddressFromIpAddressString("127.0.0.3");

  /** An empty list stands for an unknown host. */
  private final AtomicReference<CompletableFuture<List<InetAddress>>> answer =
      new AtomicReference<>(new CompletableFuture<>());

  private final HostResolver resolver = new HostResolver(this::findAddresses);

  @Test
  void slowLookupDoesNotDelayAnotherAddress() throws Exception {
    var slow = resolver.resolveHost("slow");
    assertThat(resolver.resolveHost("127.0.0.2")).isCompletedWithValue(List.of(FIRST));
    assertThat(slow).isNotDone();

    answer.get().complete(List.of(FIRST, SECOND));
    assertThat(slow.get(TIMEOUT_SECONDS, SECONDS)).containsExactly(FIRST, SECOND);
  }

  @Test
  void reportsAnUnknownHost() {
    setAddresses();
    assertThatThrownBy(() -> resolveHost("absent")).hasCauseInstanceOf(UnknownHostException.class);
  }

  @Test
  void usesTheLastAddressesWhileLookupsFailOrHang() throws Exception {
    setAddresses(FIRST);
    assertThat(resolveHost("node")).containsExactly(FIRST);
    setAddresses();
    assertThat(resolveHost("node")).containsExactly(FIRST);
    answer.set(new CompletableFuture<>());
    assertThat(resolveHost("node")).containsExactly(FIRST);

    answer.get().complete(List.of(SECOND));
    await().until(() -> resolveHost("node").equals(List.of(SECOND)));
  }

  @Test
  void literalNeedsNoReverseLookup() throws Exception {
    assertThat(resolveHost("127.0.0.1").get(0).getHostName()).isEqualTo("127.0.0.1");
  }

  @Test
  void dialerTriesEachAddressAndKeepsAVerifiedOne() {
    setAddresses(FIRST, SECOND);
    Dialer dialer = new Dialer(resolver, new HostPort("node", 1));

    assertThat(dialer.resolveNextAddress().join().getAddress()).isEqualTo(FIRST);
    assertThat(dialer.resolveNextAddress().join().getAddress()).isEqualTo(SECOND);
    dialer.markAddressVerified();
    assertThat(dialer.resolveNextAddress().join().getAddress()).isEqualTo(SECOND);
    assertThat(dialer.resolveNextAddress().join().getAddress()).isEqualTo(FIRST);
  }

  private void setAddresses(InetAddress... addresses) {
    answer.set(CompletableFuture.completedFuture(List.of(addresses)));
  }

  private List<InetAddress> findAddresses(String host) throws UnknownHostException {
    List<InetAddress> addresses = answer.get().join();
    if (addresses.isEmpty()) {
      throw new UnknownHostException(host);
    }
    return addresses;
  }

  private List<InetAddress> resolveHost(String host) throws Exception {
    return resolver.resolveHost(host).get(TIMEOUT_SECONDS, SECONDS);
  }
}

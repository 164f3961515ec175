package io.lineal.cluster.wan;

import static io.lineal.cluster.wan.ProxyFixture.EAST;
import static io.lineal.cluster.wan.ProxyFixture.EAST_PORT;
import static io.lineal.cluster.wan.ProxyFixture.ROUND_TRIP;
import static io.lineal.cluster.wan.ProxyFixture.WEST;
import static io.lineal.cluster.wan.ProxyFixture.connectFromWest;
import static io.lineal.cluster.wan.ProxyFixture.readReplyCode;
import static io.lineal.cluster.wan.ProxyFixture.sendRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WanProxyTest {
  private static final int SILENCE_MILLIS = 300;

  private final WanControl control = new WanControl(ProxyFixture.PROXY);
  private ProxyFixture fixture;

  @BeforeEach
  void startProxy(@TempDir Path directory) throws IOException {
    fixture = new ProxyFixture(directory);
  }

  @AfterEach
  void stopProxy() throws IOException {
    fixture.close();
  }

  @Test
  void neverDeliversEarly() throws IOException {
    long connectNanos = System.nanoTime();
    try (Socket west = connectFromWest();
        Socket east = fixture.acceptAtEast()) {
      assertThat(getElapsed(connectNanos)).isGreaterThanOrEqualTo(ROUND_TRIP);
      for (int value = 0; value < 20; value++) {
        long sendNanos = System.nanoTime();
        assertDelivered(value % 2 == 0 ? west : east, value % 2 == 0 ? east : west, value);
        assertThat(getElapsed(sendNanos)).isGreaterThanOrEqualTo(ROUND_TRIP.dividedBy(2));
      }
    }
    await().until(() -> control.getForwardedBytes() == 20);
  }

  @Test
  void deliversEveryByteInOrderAcrossCutsAndDelayChanges() throws Exception {
    byte[] expected = createRandomBytes(48 << 20);
    try (Socket west = connectFromWest();
        Socket east = fixture.acceptAtEast()) {
      Future<?> sender = sendInBackground(west, expected);
      Future<byte[]> received = runInBackground(() -> east.getInputStream().readAllBytes());
      for (int round = 0; !received.isDone(); round++) {
        control.cutLink(WEST, EAST);
        control.setRoundTrip(WEST, EAST, Duration.ofMillis(round % 3 * 20L));
        control.heal();
        Thread.sleep(10);
      }
      sender.get();
      assertThat(Arrays.mismatch(received.get(), expected)).isEqualTo(-1);
    }
  }

  @Test
  void aStalledReceiverPushesBackOnTheSender() throws Exception {
    byte[] expected = createRandomBytes(8 * StreamBuffer.WINDOW_BYTES);
    try (Socket west = connectFromWest();
        Socket east = fixture.acceptAtEast()) {
      Future<?> sender = sendInBackground(west, expected);
      await().during(Duration.ofSeconds(1)).until(() -> !sender.isDone());
      assertThat(Arrays.mismatch(east.getInputStream().readAllBytes(), expected)).isEqualTo(-1);
    }
  }

  @Test
  void aOneWayCutHoldsDataAndTheCloseInThatDirectionOnly() throws IOException {
    try (Socket west = connectFromWest();
        Socket east = fixture.acceptAtEast()) {
      control.cutOneWay(WEST, EAST);
      west.getOutputStream().write(7);
      west.shutdownOutput();

      assertDelivered(east, west, 8);
      assertSilent(east);
      control.heal();
      assertThat(east.getInputStream().readAllBytes()).containsExactly(7);
    }
  }

  @Test
  void aNewConnectionHangsUntilTheSiteIsHealed() throws IOException {
    control.cutSite(EAST);
    try (Socket west = sendRequest("west", EAST_PORT)) {
      assertThat(west.getInputStream().readNBytes(4)).containsExactly(5, 2, 1, 0);
      assertSilent(west);
      control.heal();
      assertThat(west.getInputStream().readNBytes(10)).startsWith(5, SocksHandshake.SUCCEEDED);
    }
  }

  @Test
  void connectionsShareTheBandwidthCap() throws Exception {
    control.setBandwidth(WEST, EAST, 1 << 20);
    byte[] payload = createRandomBytes(1 << 18);
    try (Socket firstWest = connectFromWest();
        Socket firstEast = fixture.acceptAtEast();
        Socket secondWest = connectFromWest();
        Socket secondEast = fixture.acceptAtEast()) {
      long startNanos = System.nanoTime();
      var _ = List.of(sendInBackground(firstWest, payload), sendInBackground(secondWest, payload));

      assertThat(firstEast.getInputStream().readAllBytes()).isEqualTo(payload);
      assertThat(secondEast.getInputStream().readAllBytes()).isEqualTo(payload);
      assertThat(getElapsed(startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(500));
    }
  }

  @Test
  void linksSurviveARestart() throws IOException {
    control.cutOneWay(EAST, WEST);
    control.setBandwidth(WEST, EAST, 1234);
    control.setRoundTrip(WEST, EAST, Duration.ofMillis(10));

    fixture.restartProxy();

    assertThat(control.getLinks())
        .containsExactly(
            new LinkStatus(WEST, EAST, 5000, 1234, false, 0),
            new LinkStatus(EAST, WEST, 5000, 0, true, 0));
  }

  @Test
  void connectsOnlySitesToNodesOfOtherSites() throws IOException {
    try (ServerSocket outsider = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Socket toOutsider = sendRequest("west", outsider.getLocalPort());
        Socket fromUnknownSite = sendRequest("north", EAST_PORT);
        Socket withinSite = sendRequest("east", EAST_PORT)) {
      for (Socket socket : List.of(toOutsider, fromUnknownSite, withinSite)) {
        assertThat(readReplyCode(socket)).isEqualTo(SocksHandshake.NOT_ALLOWED);
      }
    }
  }

  @Test
  void ignoresMalformedInputOnBothPorts() throws IOException {
    List<LinkStatus> expected = control.getLinks();
    for (Address address :
        List.of(ProxyFixture.PROXY, WanProxy.getControlAddress(ProxyFixture.PROXY))) {
      for (String input : List.of("POST / HTTP/1.1\r\n\r\n{}", "null", "{\"format\": 1}", "")) {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
          socket.getOutputStream().write(input.getBytes(UTF_8));
        }
      }
    }

    assertThat(control.getLinks()).isEqualTo(expected);
    try (Socket west = connectFromWest();
        Socket east = fixture.acceptAtEast()) {
      assertDelivered(west, east, 1);
    }
  }

  private static void assertDelivered(Socket sender, Socket receiver, int value)
      throws IOException {
    sender.getOutputStream().write(value);
    assertThat(receiver.getInputStream().read()).isEqualTo(value);
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MILLIS);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(ProxyFixture.TIMEOUT_MILLIS);
  }

  private static Future<?> sendInBackground(Socket socket, byte[] bytes) {
    return runInBackground(
        () -> {
          socket.getOutputStream().write(bytes);
          socket.shutdownOutput();
          return bytes.length;
        });
  }

  private static <T> Future<T> runInBackground(Callable<T> action) {
    FutureTask<T> task = new FutureTask<>(action);
    Thread.startVirtualThread(task);
    return task;
  }

  private static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  private static Duration getElapsed(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}

package io.lineal.fuzz;

import static io.lineal.fuzz.Samples.encodeFrames;
import static io.lineal.fuzz.Samples.encodeText;
import static io.lineal.fuzz.Samples.formatHttpRequest;
import static io.lineal.fuzz.Samples.formatRedisArray;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.config.Address;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.ReadFrame;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends invalid input and holds slow connections on each port of a real node. The connections of
 * each test would together need more memory or file descriptors than the node has.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class SmallNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String LARGE_KEY = "large";
  private static final String LARGE_VALUE = "x".repeat(1_000_000);
  private static final int NATIVE_COUNT = 1200;
  private static final int FRONTEND_COUNT = 500;

  @AutoClose private final SmallNode node = new SmallNode();
  private final Address nativeAddress = node.getConfig().getNativeAddress();
  private final Address redisAddress = node.getConfig().getRespAddress();
  private final Address httpAddress = node.getConfig().getHttpAddress();
  @AutoClose private final LinealClient client = connectClient();

  SmallNodeTest() throws IOException {}

  @BeforeAll
  void writeLargeRecord() {
    waitUntilAsserted(() -> client.replace(LARGE_KEY, Map.of("value", LARGE_VALUE)));
  }

  /** Large replies on new connections show that the slots and budgets were released. */
  @AfterEach
  void checkEveryPort() throws IOException {
    assertThat(node.listFailures()).isEmpty();
    assertThat(node.isAlive()).isTrue();
    waitUntilAsserted(
        () -> {
          try (LinealClient newClient = connectClient()) {
            assertThat(newClient.get(LARGE_KEY).getBytes("value")).hasSize(LARGE_VALUE.length());
          }
          assertThat(exchangeBytes(redisAddress, encodeText("HGETALL large\r\n")).length())
              .isGreaterThan(LARGE_VALUE.length());
          assertThat(
                  exchangeBytes(
                          httpAddress, encodeText(formatHttpRequest("GET /v1/records/large", "")))
                      .length())
              .isGreaterThan(LARGE_VALUE.length());
        });
    assertThat(node.listFailures()).isEmpty();
  }

  @Test
  void survivesMoreIdleConnectionsThanFileDescriptors() throws IOException {
    int count = SmallNode.MAX_FILE_COUNT + 100;
    holdConnections(nativeAddress, count, encodeFrames(HelloFrame.forClient(0)));
    holdConnections(nativeAddress, count, new byte[0]);
    holdConnections(redisAddress, count, new byte[0]);
    holdConnections(httpAddress, count, new byte[0]);
  }

  @Test
  void survivesIncompleteNativeWrites() throws IOException {
    byte[] request =
        encodeFrames(HelloFrame.forClient(0), Samples.createWriteFrame(encodeText(LARGE_VALUE), 0));
    holdConnections(nativeAddress, NATIVE_COUNT, removeLastByte(request));
  }

  /** One shard has the record; the other relays the reads. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void survivesUnreadNativeReplies(int shard) throws IOException {
    Frame read =
        new ReadFrame(
            new ReadRequest(1, Key.of(LARGE_KEY), Samples.getDeadlineNanos(), ReadLevel.ANY, 0),
            null);
    holdConnections(
        nativeAddress, NATIVE_COUNT, encodeFrames(HelloFrame.forClient(shard), read, read, read));
  }

  @Test
  void survivesIncompleteRedisCommands() throws IOException {
    byte[] command = encodeText(formatRedisArray("HSET", "a", LARGE_VALUE, LARGE_VALUE));
    holdConnections(redisAddress, FRONTEND_COUNT, removeLastByte(command));
  }

  @Test
  void survivesUnreadRedisReplies() throws IOException {
    String manyWords = "EXISTS" + " a".repeat(30_000) + "\r\n";
    holdConnections(
        redisAddress, FRONTEND_COUNT, encodeText("HGETALL large\r\n".repeat(200) + manyWords));
  }

  @Test
  void survivesIncompleteHttpBodies() throws IOException {
    byte[] request = encodeText(formatHttpRequest("PUT /v1/records/a", LARGE_VALUE.repeat(2)));
    holdConnections(httpAddress, FRONTEND_COUNT, removeLastByte(request));
  }

  @Test
  void survivesIncompleteHttpHeaders() throws IOException {
    holdConnections(
        httpAddress, 2 * FRONTEND_COUNT, encodeText("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(5000)));
  }

  @Test
  void survivesUnreadHttpResponses() throws IOException {
    String body = "{\"keys\":[" + "\"large\",".repeat(7) + "\"large\"]}";
    holdConnections(
        httpAddress, FRONTEND_COUNT, encodeText(formatHttpRequest("POST /v1/multi-get", body)));
  }

  @Test
  void closesAHandshakeThatArrivesOneByteAtATime() throws IOException {
    byte[] hello = encodeFrames(HelloFrame.forClient(0, "x".repeat(4000)));
    try (Socket socket = openSocket(nativeAddress)) {
      InputStream input = socket.getInputStream();
      InputStream remaining = new ByteArrayInputStream(hello);
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(200))
          .until(
              () -> {
                boolean answered = input.available() > 0;
                if (!answered) {
                  socket.getOutputStream().write(remaining.read());
                }
                return answered;
              });
      assertThat(new String(input.readNBytes(input.available()), ISO_8859_1)).contains("HELLO");
    }
  }

  /** The node stops reading while its window is full, and the input ends meanwhile. */
  @Test
  void answersAWholePipelineAfterTheClientEndsItsOutput() throws IOException {
    String commands = "HSET pipeline a 1\r\n" + "PING\r\n".repeat(500);
    assertThat(exchangeBytes(redisAddress, encodeText(commands))).endsWith("+PONG\r\n".repeat(500));
  }

  @Test
  void survivesMutatedNativeRequests() {
    byte[] hello = encodeFrames(HelloFrame.forClient(0));
    List<byte[]> samples =
        Samples.listRequestFrames(Long.MAX_VALUE / 2).stream().map(Samples::encodeFrames).toList();
    new Fuzzer(samples)
        .runTarget(1000, input -> !exchangeBytes(nativeAddress, hello, input).contains("frame"));
  }

  @Test
  void survivesMutatedRedisCommands() {
    new Fuzzer(Samples.listRedisCommands())
        .runTarget(400, input -> !exchangeBytes(redisAddress, input).startsWith("-"));
  }

  @Test
  void survivesMutatedHttpRequests() {
    new Fuzzer(Samples.listHttpRequests())
        .runTarget(
            1000,
            input -> {
              String response = exchangeBytes(httpAddress, input);
              assertThat(response).doesNotContain("HTTP/1.1 500");
              return response.startsWith("HTTP/1.1 200");
            });
  }

  /** While the connections are open, an established client must still write and read. */
  private void holdConnections(Address address, int count, byte[] payload) throws IOException {
    try (SlowConnections connections = new SlowConnections()) {
      connections.openConnections(address.toSocketAddress(), count, payload);
      waitUntilAsserted(
          () -> {
            Map<String, String> fields = Map.of("value", UUID.randomUUID().toString());
            client.replace("probe", fields);
            assertThat(client.get("probe", ReadOptions.LATEST).toMap()).isEqualTo(fields);
          });
    }
  }

  private void waitUntilAsserted(ThrowingRunnable assertion) {
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .failFast("the node has exited", () -> !node.isAlive())
        .ignoreExceptions()
        .untilAsserted(assertion);
  }

  private LinealClient connectClient() {
    return LinealClient.builder()
        .seeds(List.of(nativeAddress.toString()))
        .connectTimeout(TIMEOUT)
        .connect();
  }

  /** Sends {@code parts}, ends the input, and returns what the node sends before it closes. */
  private static String exchangeBytes(Address address, byte[]... parts) throws IOException {
    try (Socket socket = openSocket(address)) {
      for (byte[] part : parts) {
        socket.getOutputStream().write(part);
      }
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    } catch (SocketException _) {
      // A node that closes with unread input resets the connection.
      return "";
    }
  }

  private static Socket openSocket(Address address) throws IOException {
    Socket socket = new Socket(address.host(), address.port());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  private static byte[] removeLastByte(byte[] bytes) {
    return Arrays.copyOf(bytes, bytes.length - 1);
  }
}

package io.lineal.frontend.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.Session;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests what an HTTP library would not send. */
final class HttpConnectionTest {
  @AutoClose private final TestNode node = new TestNode();

  private String exchangeText(String requests) throws IOException {
    try (TestSocket socket = new TestSocket(node.getConfig(0).httpPort())) {
      socket.send(requests);
      socket.shutdownOutput();
      return socket.readToEnd();
    }
  }

  private static String formatPut(String body) {
    return "PUT /v1/records/k HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    String get = "GET /v1/records/k HTTP/1.1\r\n\r\n";
    String oversized = "PUT /v1/records/k HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n";
    assertThat(
            exchangeText(
                get
                    + formatPut("{\"a\":\"1\"}")
                    + get
                    + formatPut("{\"a\":\"2\"}")
                    + get
                    + oversized))
        .containsSubsequence("404 Not Found", "\"a\":\"1\"", "\"a\":\"2\"", "HTTP/1.1 413");
  }

  @Test
  void absoluteTargetIsServedAndReplacesTheHostHeader() throws IOException {
    assertThat(exchangeText(formatPut("{\"a\":\"1\"}"))).contains("200 OK");

    assertThat(exchangeText("GET HTTP://localhost:1/v1/records/k?fields=a HTTP/1.1\r\n\r\n"))
        .contains("200 OK", "\"a\":\"1\"");
    assertThat(exchangeText("GET http://localhost HTTP/1.1\r\n\r\n")).contains("<!doctype html>");
    assertThat(exchangeText("GET http://other.invalid/ HTTP/1.1\r\nHost: localhost\r\n\r\n"))
        .contains("403 Forbidden");
  }

  @Test
  void refusalOfAnIncompleteHeadReturnsNoSessionToken() throws IOException {
    String token = node.getSite().createSession().getToken().encode();
    String tokenLine = "Lineal-Session: " + token + "\r\n";
    String padding = "a".repeat(17_000);

    assertThat(exchangeText("GET /?" + padding + " HTTP/1.1\r\n" + tokenLine + "\r\n"))
        .startsWith("HTTP/1.1 414 ")
        .doesNotContainIgnoringCase("Lineal-Session");
    assertThat(exchangeText("GET / HTTP/1.1\r\nCookie: " + padding + "\r\n" + tokenLine + "\r\n"))
        .startsWith("HTTP/1.1 431 ")
        .doesNotContainIgnoringCase("Lineal-Session");
    assertThat(exchangeText("GET / HTTP/1.1\r\n" + tokenLine.repeat(1000) + "\r\n"))
        .startsWith("HTTP/1.1 431 ")
        .doesNotContainIgnoringCase("Lineal-Session");
  }

  /** The bytes of the unpaired surrogate U+D8A0 in UTF-16BE are valid UTF-8 too. */
  @Test
  void readsABodyOnlyAsUtf8() throws IOException {
    String utf16 = "\0{\0\"\0a\0\"\0:\0\"\u00d8\u00a0\0x\0\"\0}";

    assertThat(exchangeText(formatPut(utf16))).startsWith("HTTP/1.1 400 ");
    assertThat(exchangeText(formatPut("\u00ef\u00bb\u00bf{\"a\":\"1\"}")))
        .startsWith("HTTP/1.1 200 ");
  }

  @Test
  void honoursTheTokenOfEverySessionHeader() throws IOException {
    Session session = node.getSite().createSession();
    String oldLine = "Lineal-Session: " + session.getToken().encode() + "\r\n";
    session.observeVersion(Key.of("k"), 7, session.getToken());
    String newLine = "Lineal-Session: " + session.getToken().encode() + "\r\n";

    assertThat(exchangeText("GET /v1/records/k HTTP/1.1\r\n" + oldLine + newLine + "\r\n"))
        .contains("version_not_found");
  }

  @Test
  void responseHasADateHeader() throws IOException {
    assertThat(exchangeText("GET /v1/records/k HTTP/1.1\r\n\r\n"))
        .containsPattern("\r\ndate: [A-Z][a-z]{2}, \\d\\d [A-Z][a-z]{2} 2\\d{3} [\\d:]{8} GMT\r\n");
  }

  @Test
  void losesNoRequestAroundTheMoveToAShard() throws IOException {
    for (int round = 0; round < 100; round++) {
      try (TestSocket socket = new TestSocket(node.getConfig(0).httpPort())) {
        for (int index = 0; index < HttpHandler.MOVE_REQUEST_COUNT - 1 + round % 3; index++) {
          exchangePut(socket);
        }
        String value = "\"a\":\"" + round + "\"";
        socket.send(formatPut("{" + value + "}"));
        socket.send("GET /v1/records/k HTTP/1.1\r\n\r\n");
        socket.shutdownOutput();
        assertThat(socket.readToEnd()).containsSubsequence("200 OK", "200 OK", value);
      }
    }
  }

  @Test
  void stalledShardDelaysItsConnectionsButNoProbe() throws IOException {
    CompletableFuture<?> stall = new CompletableFuture<>();
    try (TestSocket socket = new TestSocket(node.getConfig(0).httpPort())) {
      for (int index = 0; index < 2 * HttpHandler.MOVE_REQUEST_COUNT; index++) {
        exchangePut(socket);
      }
      CompletableFuture<?> stalled = new CompletableFuture<>();
      node.getShard()
          .execute(
              () -> {
                stalled.complete(null);
                stall.join();
              });
      stalled.join();
      socket.send(formatPut("{\"a\":\"late\"}"));

      assertThat(exchangeText("GET /health/live HTTP/1.1\r\n\r\n".repeat(50))).contains("200 OK");
      assertThat(node.getSite().get("k").getString("a")).isEqualTo("1");
      stall.complete(null);
      assertThat(socket.readLine()).isEqualTo("HTTP/1.1 200 OK");
    } finally {
      stall.complete(null);
    }
  }

  private static void exchangePut(TestSocket socket) throws IOException {
    socket.send(formatPut("{\"a\":\"1\"}"));
    String line = socket.readLine();
    assertThat(line).isEqualTo("HTTP/1.1 200 OK");
    while (!line.startsWith("{")) {
      line = socket.readLine();
    }
  }

  @Test
  void omitsTheBodyForHead() throws IOException {
    assertThat(exchangeText("HEAD /health/live HTTP/1.1\r\n\r\n"))
        .contains("content-length: 18")
        .endsWith("\r\n\r\n");
  }

  @Test
  void continuesAndReadsAChunkedBody() throws IOException {
    try (TestSocket socket = new TestSocket(node.getConfig(0).httpPort())) {
      socket.send(
          """
          PUT /v1/records/k HTTP/1.1\r
          Expect: 100-continue\r
          Connection: close\r
          Transfer-Encoding: chunked\r
          \r
          """);
      assertThat(socket.readLine()).isEqualTo("HTTP/1.1 100 Continue");
      socket.send("5\r\n{\"a\":\r\n4\r\n\"1\"}\r\n0\r\n\r\n");
      assertThat(socket.readToEnd()).contains("200 OK");
    }
    assertThat(node.getSite().get("k").getString("a")).isEqualTo("1");
  }

  @Test
  void appliesNothingOfATruncatedRequest() throws IOException {
    exchangeText("PUT /v1/records/k HTTP/1.1\r\nContent-Length: 9\r\n\r\n{}");
    assertThat(node.getSite().get("k").getVersion()).isZero();
  }

  @Test
  void namesTheCauseOfAMalformedRequest() throws IOException {
    assertThat(exchangeText("HGETALL\r\n\r\n")).contains("400 Bad Request", "invalid HTTP");
    assertThat(exchangeText("GET /" + "x".repeat(20_000) + " HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 414");
    assertThat(exchangeText("GET /v1/records/%zz HTTP/1.1\r\n\r\n"))
        .contains("400 Bad Request", "hex");
    assertThat(exchangeText("PUT / HTTP/1.1\r\nContent-Length: x\r\n\r\n"))
        .contains("400 Bad Request");
    assertThat(exchangeText(formatPut("{\"a\":\"\u00ff\"}")))
        .contains("400 Bad Request", "not valid UTF-8");
  }

  @ParameterizedTest
  @CsvSource({
    "localhost:80,          Accept: */*,                      200",
    "[::1]:80,              Accept: */*,                      200",
    "127.0.0.1:80,          Origin: http://127.0.0.1:80,      200",
    "127.0.0.1.example.com, Accept: */*,                      403",
    "localhost:80,          Origin: http://localhost:81,      403",
    "localhost:80,          Origin: null,                     403",
    "localhost:80,          Sec-Fetch-Site: cross-site,       403"
  })
  void refusesForeignHostsAndOrigins(String host, String header, int status) throws IOException {
    assertThat(
            exchangeText(
                "GET /health/live HTTP/1.1\r\nHost: " + host + "\r\n" + header + "\r\n\r\n"))
        .startsWith("HTTP/1.1 " + status);
  }
}

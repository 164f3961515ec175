package io.lineal.frontend.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.ReadOptions;
import io.lineal.client.SessionToken;
import io.lineal.config.Settings;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.net.ConnectionLimits;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The level at which a request reads, and the token that it returns. */
final class HttpReadLevelTest {
  private static final Key KEY = Key.of("k");
  private static final SessionToken EMPTY_TOKEN = SessionToken.createEmpty(42);

  enum TokenState {
    NONE,
    UNLISTED,
    LISTED,
    OVERFLOWED
  }

  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** The record is at version 2, and a token that lists it has version 1. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          latest | any    |           | NONE       | LATEST    | 0 | 2
          latest | any    |           | UNLISTED   | LATEST    | 0 | 2
          latest | any    |           | LISTED     | LATEST    | 1 | 2
          latest | any    |           | OVERFLOWED | LATEST    | 0 | 2
          latest | any    | any       | NONE       | ANY       | 0 | 0
          latest | any    | any       | LISTED     | ANY       | 1 | 1
          latest | any    | any       | OVERFLOWED | ANY       | 0 | 0
          latest | any    | monotonic | NONE       | MONOTONIC | 0 | 2
          latest | any    | monotonic | OVERFLOWED | LATEST    | 0 | 2
          latest | any    | latest    | LISTED     | LATEST    | 1 | 2
          any    | any    |           | UNLISTED   | ANY       | 0 | 2
          any    | any    |           | LISTED     | ANY       | 1 | 2
          any    | any    |           | OVERFLOWED | LATEST    | 0 | 2
          any    | latest |           | LISTED     | LATEST    | 1 | 2
          any    | latest | any       | NONE       | LATEST    | 0 | 0
          """)
  void selectsLevel(
      String defaultLevel,
      String requiredLevel,
      @Nullable String consistency,
      TokenState state,
      ReadLevel expectedLevel,
      long expectedMinVersion,
      long expectedListedVersion)
      throws Exception {
    Settings settings =
        Settings.DEFAULTS
            .withValue(Settings.DEFAULT_READ_LEVEL, defaultLevel)
            .withValue(Settings.REQUIRED_READ_LEVEL, requiredLevel);
    try (TestNode node = new TestNode(settings, ConnectionLimits.DEFAULT)) {
      node.getSite().update("k", Map.of("a", "1"));
      node.getSite().update("k", Map.of("a", "2"));
      String query = consistency == null ? "" : "?consistency=" + consistency;

      SessionToken token = readToken(createRequest(node, "/v1/records/k" + query, state));

      ReadOptions options = node.getSite().getLastReadOptions();
      assertThat(options.level()).isEqualTo(expectedLevel);
      assertThat(options.minVersion()).isEqualTo(expectedMinVersion);
      assertThat(token.getVersion(KEY)).isEqualTo(expectedListedVersion);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ANY, NONE, 200, false",
    "ANY, UNLISTED, 200, false",
    "MONOTONIC, NONE, 64, false",
    "MONOTONIC, NONE, 200, false",
    "LATEST, NONE, 200, false",
    "MONOTONIC, UNLISTED, 200, true"
  })
  void multiGetIsNotRaisedByItsOwnKeys(
      ReadLevel level, TokenState state, int keyCount, boolean expectsOverflow) throws Exception {
    try (TestNode node = new TestNode()) {
      List<String> keys = IntStream.range(0, keyCount).mapToObj(index -> "user:" + index).toList();
      keys.forEach(key -> node.getSite().update(key, Map.of("a", "1")));
      String body = keys.stream().collect(joining("\",\"", "{\"keys\":[\"", "\"]}"));

      SessionToken token =
          readToken(
              createRequest(node, "/v1/multi-get?consistency=" + level, state)
                  .POST(HttpRequest.BodyPublishers.ofString(body)));

      assertThat(node.getSite().getLastReadOptions().level()).isEqualTo(level);
      assertThat(token.isOverflowed()).isEqualTo(expectsOverflow);
      if (keyCount <= SessionToken.MAX_KEY_COUNT) {
        assertThat(keys).allMatch(key -> token.getVersion(Key.of(key)) == 1);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "b%2Cc | b;b,c",
        "a%2cb%2Cc | a;b;b,c",
        "a,b%2Cc | a;b;b,c",
        "a,b | a;b",
        "b%2Cd | b"
      })
  void encodedCommaIsASeparatorOrPartOfAName(String list, String expectedNames) throws Exception {
    try (TestNode node = new TestNode()) {
      node.getSite().update("k", Map.of("a", "1", "b", "2", "b,c", "3", "b,dd", "4"));
      for (HttpRequest.Builder request :
          List.of(
              createRequest(node, "/v1/records/k?fields=" + list, TokenState.NONE),
              createRequest(node, "/v1/multi-get?fields=" + list, TokenState.NONE)
                  .POST(HttpRequest.BodyPublishers.ofString("{\"keys\":[\"k\"]}")))) {
        String body = client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
        assertThat(new ObjectMapper().readTree(body).findValue("fields").fieldNames())
            .toIterable()
            .containsExactly(expectedNames.split(";", -1));
      }
    }
  }

  @Test
  void versionThatWasNeverCommittedIsAConflict() throws Exception {
    try (TestNode node = new TestNode()) {
      HttpRequest request =
          createRequest(node, "/v1/records/k?min_version=5", TokenState.NONE).build();
      assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(409);
    }
  }

  @Test
  void readWithUnderOneMillisecondLeftIsAnswered() throws Exception {
    try (TestNode node = new TestNode()) {
      node.getSite().update("k", Map.of("a", "1"));
      node.setLeader(0, 1);
      node.setLeader(1, 1);
      for (int attempt = 0; attempt < 20; attempt++) {
        for (ReadLevel level : ReadLevel.values()) {
          HttpRequest request =
              createRequest(
                      node, "/v1/records/k?timeout_ms=1&consistency=" + level, TokenState.NONE)
                  .build();
          assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
              .isIn(200, 503);
        }
      }
    }
  }

  private SessionToken readToken(HttpRequest.Builder request) throws Exception {
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return SessionToken.parse(response.headers().firstValue("Lineal-Session").orElseThrow());
  }

  private static HttpRequest.Builder createRequest(TestNode node, String path, TokenState state) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + node.getConfig(0).getHttpAddress() + path))
            .timeout(Duration.ofSeconds(20));
    SessionToken token = state == TokenState.LISTED ? EMPTY_TOKEN.withVersion(KEY, 1) : EMPTY_TOKEN;
    for (int index = 0; state == TokenState.OVERFLOWED && !token.isOverflowed(); index++) {
      token = token.withVersion(Key.of("other:" + index), 1);
    }
    return state == TokenState.NONE ? request : request.header("Lineal-Session", token.encode());
  }
}

package io.lineal.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.ReadResult;
import io.lineal.client.RefusedException;
import io.lineal.client.Session;
import io.lineal.client.SessionToken;
import io.lineal.client.Write;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import redis.clients.jedis.Jedis;

/** Reads with default settings, at three sites of real processes that are 60 to 85 ms apart. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ReadDefaultsTest {
  private static final int SITE_COUNT = 3;
  private static final int USER_COUNT = 50;
  private static final int CHANGES_PER_USER = 20;
  private static final int CHANGES_PER_VISIT = 7;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String SESSION_HEADER = "Lineal-Session";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  enum Protocol {
    JAVA,
    HTTP,
    REDIS
  }

  private final LocalCluster cluster =
      LocalCluster.start(
          ClusterOptions.forTemporaryDirectory()
              .withSiteCount(SITE_COUNT)
              .withStorageNodeCount(1)
              .withQueueNodeCount(1));

  private final List<LinealClient> clients =
      cluster.getConfig().sites().stream().map(SiteClients::connectClient).toList();

  @AutoClose
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  ReadDefaultsTest() throws IOException {}

  @AfterAll
  void removeCluster() throws IOException {
    clients.forEach(LinealClient::close);
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void anotherSiteNeverShowsTheOldPassword(Protocol protocol) throws Exception {
    List<Future<Integer>> users = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, USER_COUNT)
          .forEach(user -> users.add(threads.submit(() -> countStaleReads(protocol, user))));
    }
    int staleCount = 0;
    for (Future<Integer> user : users) {
      staleCount += user.get();
    }
    assertThat(staleCount).as("stale reads of %d", USER_COUNT * CHANGES_PER_USER).isZero();
  }

  /** The user travels, so some changes are local, some are forwarded, and some move the record. */
  private int countStaleReads(Protocol protocol, int user) throws Exception {
    String key = protocol + ":" + user;
    int staleCount = 0;
    for (int change = 0; change < CHANGES_PER_USER; change++) {
      int site = (user + change / CHANGES_PER_VISIT) % SITE_COUNT;
      int otherSite = (site + 1 + change % (SITE_COUNT - 1)) % SITE_COUNT;
      String password = "hash" + change;
      writePassword(protocol, site, key, password);
      staleCount += password.equals(readPassword(protocol, otherSite, key)) ? 0 : 1;
    }
    return staleCount;
  }

  @Test
  void getCommandReadsTheLatestVersion() throws IOException {
    clients.getFirst().write("command", Write.update(Map.of("password", "old")).withMasterSite(0));
    // The command must start before the change can arrive.
    cluster.getWan().setRoundTrip(0, 1, Duration.ofMillis(600));
    try {
      for (int change = 0; change < 3; change++) {
        clients.getFirst().update("command", Map.of("password", "hash" + change));
        CommandResult result =
            CommandResult.runCommand(
                "get", "command", "--address", getNode(1).getNativeAddress(), "--timeout", "10s");
        assertThat(result.assertSuccess().output()).contains("hash" + change);
      }
    } finally {
      cluster.getWan().setRoundTrip(0, 1, Duration.ofMillis(60));
    }
  }

  @Test
  void getCommandStatesItsLevelAndSelectsNamesWithCommas() {
    clients.getFirst().update("commas", Map.of("a", "1", "b,c", "2"));
    for (String list : List.of("b,c", "b\\,c")) {
      CommandResult result =
          CommandResult.runCommand(
              "get",
              "commas",
              "--address",
              getNode(0).getNativeAddress(),
              "--json",
              "--fields",
              list);
      assertThat(result.assertSuccess().output().replaceAll("\\s", ""))
          .contains("\"fields\":{\"b,c\":\"2\"}", "\"consistency\":\"latest\"");
    }
  }

  @Test
  void localReadsAreNotForwarded() throws Exception {
    List<Key> friends = createRemoteRecords("friend:", 200);
    LinealClient client = clients.getLast();
    Session session = client.createSession();
    session.get(friends.getFirst(), ReadOptions.LATEST);
    Session overflowed = client.createSession();
    overflowed.getAll(friends, ReadOptions.LATEST);
    assertThat(overflowed.getToken().isOverflowed()).isTrue();
    long forwardCount = countForwards();

    session.get(friends.getFirst(), ReadOptions.MONOTONIC);
    for (ReadOptions options : List.of(ReadOptions.ANY, ReadOptions.MONOTONIC)) {
      client.getAll(friends, options).forEach(ReadResult::getOrThrow);
      String token = sendMultiGet(friends, "?consistency=" + options.level());
      assertThat(SessionToken.parse(token).isOverflowed()).isFalse();
    }
    try (Jedis redis = connectRedis(SITE_COUNT - 1)) {
      redis.clientSetname("friends:any");
      for (Key key : friends) {
        assertThat(session.get(key, ReadOptions.ANY).isPresent()).isTrue();
        assertThat(overflowed.get(key, ReadOptions.ANY).isPresent()).isTrue();
        assertThat(redis.exists(key.toString())).isTrue();
        sendHttp(
            createRequest(SITE_COUNT - 1, "/v1/records/" + key + "?consistency=any")
                .header(SESSION_HEADER, overflowed.getToken().encode()));
      }
    }

    assertThat(countForwards()).isEqualTo(forwardCount);
    client.get(friends.getFirst().toString());
    assertThat(countForwards()).isGreaterThan(forwardCount);
  }

  @Test
  void siteThatIsCutOffRefusesTheOldPasswordAndServesLocalLevels() throws Exception {
    List<Key> keys = createRemoteRecords("cut:", 200);
    String key = keys.getFirst().toString();
    int site = SITE_COUNT - 1;
    Session session = clients.get(site).createSession();
    assertThat(session.get(key).getLevel()).isEqualTo(ReadLevel.LATEST);
    cluster.getWan().cutSite(site);
    try {
      clients.getFirst().update(key, Map.of("password", "new"));

      assertThatThrownBy(() -> readPassword(Protocol.JAVA, site, key))
          .isInstanceOf(RefusedException.class);
      assertThatThrownBy(() -> readPassword(Protocol.HTTP, site, key)).hasMessageContaining("503");
      assertThatThrownBy(() -> readPassword(Protocol.REDIS, site, key))
          .hasMessageStartingWith("REFUSED");
      assertThatThrownBy(() -> session.get(key)).isInstanceOf(RefusedException.class);
      assertThatThrownBy(() -> sendHttp(createSessionRead(site, key, session)))
          .hasMessageContaining("503");
      assertThat(
              sendHttp(createSessionRead(site, key + "?consistency=monotonic", session))
                  .headers()
                  .firstValue("Lineal-Consistency"))
          .contains("monotonic");
      for (int round = 0; round < 5; round++) {
        sendMultiGet(keys, "?consistency=any");
        sendMultiGet(keys, "?consistency=monotonic");
      }
    } finally {
      cluster.getWan().heal();
      cluster.waitUntilReady(TIMEOUT);
    }
  }

  /** Creates records that the first site masters, and waits until the last site has them. */
  private List<Key> createRemoteRecords(String prefix, int count) {
    List<Key> keys = IntStream.range(0, count).mapToObj(index -> Key.of(prefix + index)).toList();
    Write write = Write.update(Map.of("password", "old")).withMasterSite(0);
    keys.stream()
        .map(key -> clients.getFirst().writeAsync(key, write))
        .toList()
        .forEach(CompletableFuture::join);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                clients.getLast().getAll(keys, ReadOptions.ANY).stream()
                    .allMatch(read -> read.getOrThrow().isPresent()));
    return keys;
  }

  /** Returns the number of requests that the last site has sent to a master. */
  private long countForwards() throws Exception {
    JsonNode status = MAPPER.readTree(sendHttp(createRequest(SITE_COUNT - 1, "/v1/status")).body());
    return status.findValues("forwards").stream().mapToLong(JsonNode::asLong).sum();
  }

  private void writePassword(Protocol protocol, int site, String key, String password)
      throws Exception {
    switch (protocol) {
      case JAVA -> clients.get(site).update(key, Map.of("password", password));
      case HTTP ->
          sendHttp(
              createRequest(site, "/v1/records/" + key)
                  .PUT(HttpRequest.BodyPublishers.ofString("{\"password\":\"" + password + "\"}")));
      case REDIS -> {
        try (Jedis redis = connectRedis(site)) {
          redis.hset(key, "password", password);
        }
      }
    }
  }

  private @Nullable String readPassword(Protocol protocol, int site, String key) throws Exception {
    return switch (protocol) {
      case JAVA -> clients.get(site).get(key).getString("password");
      case HTTP ->
          MAPPER
              .readTree(sendHttp(createRequest(site, "/v1/records/" + key)).body())
              .at("/fields/password")
              .textValue();
      case REDIS -> {
        try (Jedis redis = connectRedis(site)) {
          yield redis.hget(key, "password");
        }
      }
    };
  }

  /** Asserts that the last site returns every record, and returns the token. */
  private String sendMultiGet(List<Key> keys, String query) throws Exception {
    String body =
        keys.stream().map(Key::toString).collect(joining("\",\"", "{\"keys\":[\"", "\"]}"));
    HttpResponse<String> response =
        sendHttp(
            createRequest(SITE_COUNT - 1, "/v1/multi-get" + query)
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    assertThat(MAPPER.readTree(response.body()).findValues("fields")).hasSameSizeAs(keys);
    return response.headers().firstValue(SESSION_HEADER).orElseThrow();
  }

  private HttpResponse<String> sendHttp(HttpRequest.Builder request) throws Exception {
    HttpResponse<String> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isIn(200, 404);
    return response;
  }

  private HttpRequest.Builder createRequest(int site, String path) {
    return HttpRequest.newBuilder(URI.create("http://" + getNode(site).getHttpAddress() + path))
        .timeout(TIMEOUT);
  }

  private HttpRequest.Builder createSessionRead(int site, String target, Session session) {
    return createRequest(site, "/v1/records/" + target)
        .header(SESSION_HEADER, session.getToken().encode());
  }

  private Jedis connectRedis(int site) {
    return new Jedis(getNode(site).host(), getNode(site).respPort(), (int) TIMEOUT.toMillis());
  }

  private StorageNodeConfig getNode(int site) {
    return cluster.getConfig().sites().get(site).storageNodes().getFirst();
  }
}
